package cli

import (
	"errors"
	"io/fs"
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
			if err := refuseEmpty(cmd, "callers", "prefix", "expires"); err != nil {
				return err
			}
			token, line, err := access.NewLine(args[0], access.Role(role), prefix, expires)
			if err != nil {
				return usageError(err)
			}
			keepFromOthers(cmd.OutOrStdout())
			return addCaller(path, line, func() error { return tell(cmd, nil, "%s", token) })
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

// refuseEmpty is for flags that limit access, so that an unset variable in a script lifts no limit.
func refuseEmpty(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return invalid.Errorf("--%s is empty: give it a value", name)
		}
	}
	return nil
}

// addCaller takes the name only once the token is printed, so that a run that has failed can be repeated.
func addCaller(path, line string, printToken func() error) error {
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
	if len(text+line) > textfile.MaxBytes {
		return invalid.Errorf("%s is left as it is, since an agent reads no more than %d bytes: delete some lines", path, textfile.MaxBytes)
	}
	return textfile.Append(path, line, 0o640, printToken)
}
