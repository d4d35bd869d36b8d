package register_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/sim"
)

// Both sides have run since the cut began, so each could say how long after that its event came.
func TestAReturnBehindACutOutlastsARestart(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		far        int
		restarting func(cut) []*sim.Node
	}{
		"of_the_site":   {5, func(c cut) []*sim.Node { return c.far[1:] }},
		"of_the_center": {*gateways - 1, func(c cut) []*sim.Node { return c.near }},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				gone := f.Nodes()[0]
				gone.PowerCut()
				parts := f.cutOff(c.far)
				retired := reverse(parts.near[0], gone.ID())[0]
				f.RunFor(time.Minute)
				f.runBriefly(gone, time.Minute)
				f.restart(c.restarting(parts)...)
				parts.heal()
				f.RunFor(4 * healsWithin)
				var shown error
				if parts.near[0].Retirements().Get(gone.ID()) != undone(retired) {
					shown = errors.New("it ran after its retirement, and is still retired")
				}
				knownbug.Always(t, "n-restart-hides-a-return", shown)
			})
		})
	}
}
