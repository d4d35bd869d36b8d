package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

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
		Example: "  fernmoor agent --credentials ./gateway --data ./data --seed 10.1.0.1:7470\n" +
			"  fernmoor agent --id 0102000000000007 --key-file fleet.key --data ./data --seed 10.1.0.1:7470",
		Args: cobra.NoArgs,
	}
	settings := config.Declare(command.Flags())
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := settings.Resolve(os.Environ()); err != nil {
			return err
		}
		agent.FitProcess(settings)
		return withCauseInEnvironment(agent.Run(cmd.Context(), settings, cmd.ErrOrStderr()), settings.API)
	}
	return command
}

// withCauseInEnvironment explains the failure to listen at an address that may have been exported for the other commands.
func withCauseInEnvironment(err error, api []string) error {
	var failure *net.OpError
	if errors.As(err, &failure) && failure.Op == "listen" && strings.HasPrefix(failure.Net, "tcp") && strings.Join(api, ",") == os.Getenv("FERNMOOR_API") {
		return fmt.Errorf("%w\nThe API's address is from FERNMOOR_API. To tell only the other commands which agent to ask, set FERNMOOR_AGENT instead", err)
	}
	return err
}
