package cli

import (
	"os"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/ways/agent"
	"fernmoor.example/fernmoor/internal/ways/config"
)

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run a gateway",
		Long: "Run a gateway until it is interrupted.\n\n" +
			"Each flag can also be set in the environment (--key-file as FERNMOOR_KEY_FILE) or in the\n" +
			"config file (as key_file). A flag outranks the environment, which outranks the file.",
		Example: "  fernmoor agent --id 0102000000000007 --key-file fleet.key --data ./data --seed 10.1.0.1:7470",
		Args:    cobra.NoArgs,
	}
	settings := config.Declare(command.Flags())
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := settings.Resolve(os.Environ()); err != nil {
			return err
		}
		agent.FitProcess(settings)
		return agent.Run(cmd.Context(), settings, cmd.ErrOrStderr())
	}
	return command
}
