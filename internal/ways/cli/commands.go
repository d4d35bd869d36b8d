package cli

import "github.com/spf13/cobra"

func commands() []*cobra.Command {
	return []*cobra.Command{
		newAgentCommand(),
		newAuthorityCommand(),
		newEnrollCommand(),
		newRevokeCommand(),
		newTokenCommand(),
		newKeygenCommand(),
		newLookupCommand(),
		newLookupsCommand(),
		newRangeCommand(),
		newFindCommand(),
		newWhyCommand(),
		newWatchCommand(),
		newOutageCommand(),
		newForwardCommand(),
		newStatusCommand(),
		newAuditCommand(),
		newUpgradeCommand(),
	}
}
