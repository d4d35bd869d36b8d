package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func printJSON(w io.Writer, value any) error { return json.NewEncoder(w).Encode(value) }

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// printable quotes text that could steer a terminal, and leaves all other text alone.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// printProfile writes a table row for the name, and for each port and tag.
func printProfile(table io.Writer, profile fernmoor.Profile) {
	if profile.Name != "" {
		fmt.Fprintf(table, "name\t%s\n", printable(profile.Name))
	}
	for _, service := range slices.Sorted(maps.Keys(profile.Ports)) {
		fmt.Fprintf(table, "port\t%s %d\n", printable(service), profile.Ports[service])
	}
	for _, tag := range profile.Tags {
		fmt.Fprintf(table, "tag\t%s\n", printable(tag))
	}
}

const cutOffText = "The agent's gateway is cut off from most of the fleet, so this holds only for its own side. " +
	"Or no site of hosts can be sure which leaves are off. See 'fernmoor status'."

var waitTexts = map[fernmoor.Wait]string{
	fernmoor.WaitAnswer:   "has not answered yet",
	fernmoor.WaitVerdict:  "is silent, and its neighbors have yet to find it or give it up",
	fernmoor.WaitCrossing: "may be behind a block in the network, and no word has come across yet",
	fernmoor.WaitLeaf:     "is a leaf that has not answered, and its hosts cannot deny it yet",
}

// remarks returns a line for each thing that a reader of an answer should know.
func remarks(caveats fernmoor.Caveats, advice answer.Advice) string {
	var lines strings.Builder
	if caveats.Partitioned {
		fmt.Fprintln(&lines, cutOffText)
	}
	for _, peer := range caveats.Silent {
		if peer.Address.IsValid() {
			fmt.Fprintf(&lines, "%s has gone silent at %s.\n", peer.ID, peer.Address)
		} else {
			fmt.Fprintf(&lines, "%s has gone silent.\n", peer.ID)
		}
	}
	for _, gateway := range caveats.Unconfirmed {
		fmt.Fprintf(&lines, "%s %s.\n", gateway.ID, cmp.Or(waitTexts[gateway.WaitsFor], "is not confirmed yet"))
	}
	if caveats.SilentMs > 0 {
		fmt.Fprintf(&lines, "It has been silent for at least %s.\n", (time.Duration(caveats.SilentMs) * time.Millisecond).Truncate(time.Second/10))
	}
	for i := 1; i < len(caveats.Conflict); i += 2 {
		shown, other := caveats.Conflict[i-1], caveats.Conflict[i]
		fmt.Fprintf(&lines, "Conflict: two gateways use the id %s, at %s and at %s. Either may be the copy.\n", shown.ID, addressText(shown.Address), addressText(other.Address))
	}
	for _, id := range caveats.Relayed {
		fmt.Fprintf(&lines, "%s is relayed: some gateways cannot reach it directly, so its address may not work from here.\n", id)
	}
	for _, id := range caveats.Translated {
		if !slices.Contains(caveats.Leaves, id) {
			fmt.Fprintf(&lines, "%s is translated: it is behind a router, where its other ports may be closed.\n", id)
		}
	}
	if len(caveats.Leaves) > 0 && len(caveats.Translated) > 0 {
		fmt.Fprintln(&lines, "A leaf behind NAT has no address.")
	}
	if advice.Hint != "" {
		fmt.Fprintln(&lines, advice.Hint)
	}
	if advice.Suggestion != "" {
		fmt.Fprintf(&lines, "For the gateways whose ids begin so: fernmoor range %s\n", advice.Suggestion)
	}
	return lines.String()
}

// withRemarks puts lines below an error's message.
func withRemarks(err error, lines string) error {
	if lines == "" {
		return err
	}
	return fmt.Errorf("%w\n%s", err, strings.TrimSuffix(lines, "\n"))
}
