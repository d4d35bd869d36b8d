package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		newAgentCommand(),
		newKeygenCommand(),
		newLookupCommand(),
		newLookupsCommand(),
		newRangeCommand(),
		newWatchCommand(),
		newOutageCommand(),
		newForwardCommand(),
		newStatusCommand(),
		newAuditCommand(),
		newUpgradeCommand(),
	}
}
