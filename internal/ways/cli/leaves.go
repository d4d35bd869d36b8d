package cli

import (
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
)

// takeMaxAge gives a command that flag, which holds for all its requests.
func takeMaxAge(command *cobra.Command) {
	const usage = "find a leaf without calling it, if it has run within this `TIME`"
	typed, run := command.Flags().String("max-age", "0s", usage), command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		age, err := directory.ParseMaxAge(*typed)
		if err != nil {
			return usageError(err)
		}
		cmd.SetContext(directory.WithMaxAge(cmd.Context(), age))
		return run(cmd, args)
	}
}

// addressText allows for a leaf behind NAT, which has none.
func addressText(address netip.AddrPort) string {
	if !address.IsValid() {
		return "none"
	}
	return address.String()
}

// printRole takes the caveats of an answer about one gateway.
func printRole(table io.Writer, about fernmoor.Caveats) {
	if len(about.Leaves) > 0 {
		fmt.Fprintln(table, "role\tleaf")
	}
}

func printLeaf(table io.Writer, leaf *fernmoor.LeafStatus) {
	const megabyte = 1e6
	fmt.Fprintf(table, "leaf\ta keep-alive every %s; %.2f MB used in this run\n", durationOf(leaf.KeepaliveMs),
		float64(leaf.UsedBytes)/megabyte)
	if leaf.MonthlyBytes > 0 {
		fmt.Fprintf(table, "plan\t%.1f MB a month: %.1f for keep-alives, and the rest for a call from each "+
			"site every %s\n",
			float64(leaf.MonthlyBytes)/megabyte, float64(leaf.ReservedBytes)/megabyte, durationOf(leaf.CallEveryMs))
	}
	for _, host := range leaf.Hosts {
		fmt.Fprintf(table, "host\t%s at %s\n", host.ID, host.Address)
	}
}

func printHost(table io.Writer, host *fernmoor.HostStatus) {
	state := "not yet sure which leaves are off"
	if host.Listening {
		state = "listening"
	}
	fmt.Fprintf(table, "host\t%d leases; %s\n", host.Leases, state)
	printKeptOut(table, host.KeptOut)
}

func printKeptOut(table io.Writer, gateways []fernmoor.Peer) {
	for _, gateway := range gateways {
		fmt.Fprintf(table, "kept out\t%s, which calls from %s\n", gateway.ID, gateway.Address)
	}
}

func durationOf(milliseconds float64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
