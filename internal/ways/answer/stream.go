package answer

import (
	"net/netip"

	"fernmoor.example/fernmoor"
)

// StreamLine returns a line about one gateway.
func StreamLine(line fernmoor.Line) any {
	if line.State == fernmoor.StateUp {
		return struct {
			State   fernmoor.State  `json:"state"`
			Gateway fernmoor.Record `json:"gateway"`
			fernmoor.Caveats
		}{line.State, line.Gateway, line.Caveats}
	}
	return struct {
		State   fernmoor.State `json:"state"`
		ID      fernmoor.ID    `json:"id"`
		Address netip.AddrPort `json:"address,omitzero"`
		fernmoor.Caveats
	}{line.State, line.Gateway.ID, line.Gateway.Address, line.Caveats}
}

// Verdict returns the last line of a stream, given the prefix or the two ends that were typed. One that is empty had no other.
func Verdict(typed []string, last fernmoor.Line, empty bool, err error) any {
	verdict := struct {
		Outcome
		Next *fernmoor.ID `json:"next,omitempty"`
		fernmoor.Caveats
	}{Outcome: OutcomeOf(err, "complete"), Caveats: last.Caveats}
	if err != nil {
		verdict.Next = &last.Next
	} else if empty {
		verdict.Advice = ForAbsent(typed...)
	}
	return verdict
}
