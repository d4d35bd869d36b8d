package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
)

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "keygen",
		Short:   "Print a new fleet key, as the content of a key file",
		Example: "  (umask 077; fernmoor keygen > fleet.key)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), fernmoor.FormatKey(fernmoor.NewKey()))
			return err
		},
	}
}
