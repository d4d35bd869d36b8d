package check

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// judgeLastAddresses is P1 for the gateways that an attempt names as silent or awaited: each has run at the address given.
func (j *requestJudge) judgeLastAddresses(r *record.Request, a *record.Attempt, f *finding) {
	judge := func(p scenario.Pointer) {
		if !f.wrong && !j.hasRunAt(p, f.during(a)) {
			j.wrongf("P1", r, a, f, "gave slot %d as the last address of %s, which never ran there", p.Slot, p.ID)
		}
	}
	for _, gateway := range a.Silent {
		judge(gateway)
	}
	for _, line := range a.Lines {
		if line.State != record.StateUp && line.Gateway.Slot != record.NoAddress {
			judge(line.Gateway)
		}
	}
}

// hasRunAt reports whether a gateway may have run at an address by the end of a span.
func (c *checker) hasRunAt(p scenario.Pointer, by span) bool {
	place, inFleet := c.places[p.ID]
	there := func(s stay) bool { return s.slot == p.Slot && s.from <= by.to }
	return inFleet && (c.atHome(place, p.Slot) || slices.ContainsFunc(c.lives[place].stays, there))
}
