package cli

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/ways/access"
)

func newTokenCommand() *cobra.Command {
	var path, role, prefix, expires string
	command := &cobra.Command{
		Use:   "token NAME --callers FILE",
		Short: "Print a new API token, and add its holder to a file of callers",
		Long: "Print a new API token, and add its holder to the file that 'fernmoor agent --callers' reads.\n" +
			"That file has only a hash of the token. To withdraw it, delete its line.",
		Example: "  fernmoor token north-crew --callers callers.txt --prefix 0102000000000000/16 > north-crew.token",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			token, line, err := access.NewLine(args[0], access.Role(role), prefix, expires)
			if err != nil {
				return usageError(err)
			}
			keepFromOthers(cmd.OutOrStdout())
			return tell(cmd, addCaller(path, line), "%s", token)
		},
	}
	flags := command.Flags()
	flags.StringVar(&path, "callers", "", "the `FILE` to add to")
	flags.StringVar(&role, "role", string(access.Read), "`ROLE`: read, or operate to make changes too")
	flags.StringVar(&prefix, "prefix", "", "the only `ID/BITS` that it may ask about")
	flags.StringVar(&expires, "expires", "", "the `TIME` from which it is refused, such as 2030-01-31")
	_ = command.MarkFlagRequired("callers") // The flag exists.
	return command
}

func addCaller(path, line string) error {
	text, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if text != "" && !strings.HasSuffix(text, "\n") {
		line = "\n" + line
	}
	if _, err := access.Parse(text + line); err != nil {
		return invalid.Errorf("%s is left as it is, since with this caller added: %w", path, err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	_, err = file.WriteString(line)
	return errors.Join(err, file.Close())
}
