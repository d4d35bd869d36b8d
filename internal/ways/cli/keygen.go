package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
)

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "keygen",
		Short:   "Print a new fleet key, as the content of a key file",
		Example: "  fernmoor keygen > fleet.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			keepFromOthers(cmd.OutOrStdout())
			_, err := fmt.Fprintln(cmd.OutOrStdout(), fernmoor.FormatKey(fernmoor.NewKey()))
			return err
		},
	}
}

// keepFromOthers closes a file that the shell has just made readable by all. Its group may be the agent's, and keeps what it has.
func keepFromOthers(output io.Writer) {
	file, _ := output.(*os.File)
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		_ = file.Chmod(info.Mode() &^ 0o007) // If it cannot be done, the agent warns.
	}
}
