package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// refusals returns an error if any of the calls, once ended, was refused.
func (f fleet) refusals(calls []*Call) error {
	refused := slices.DeleteFunc(slices.Clone(f.finish(calls)), func(c *Call) bool { return c.Answer.Outcome != search.Retry })
	if len(refused) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d requests were refused for %v", len(refused), len(calls), calls[0].Timeout)
}

// eachRefusal returns an error for each of the calls that, once ended, was refused.
func (f fleet) eachRefusal(calls []*Call) (shown []error) {
	for _, c := range f.finish(calls) {
		if c.Answer.Outcome == search.Retry {
			shown = append(shown, fmt.Errorf("the call at %v was refused", c.Began))
		}
	}
	return shown
}

// scan has the origins list each of some feeders a few times a second, with all of a client's patience.
func (f fleet) scan(period time.Duration, origins, members []*Node, feederSize int) (calls []*Call) {
	const perSecond = 7
	for feeder := range slices.Chunk(members, feederSize) {
		model := *RangeCall(skipplus.Range{From: feeder[0].ID() - idSpacing/2, To: feeder[len(feeder)-1].ID() + idSpacing/2})
		model.Timeout = record.Patience
		calls = append(calls, f.schedule(period, perSecond, origins, model)...)
	}
	return calls
}

func TestAPauseBesideAStormDoesNotHoldUpTheDeadFeeders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		pauseBesideAStorm(newFleet(t, Settings{Seed: seed}, 140))
	}
}

func pauseBesideAStorm(f fleet, nodes []*Node) {
	const feederSize = 10
	f.must(f.Converge(nodes))
	dead, paused := nodes[10:40], nodes[40:50]
	f.RunFor(20 * time.Second)
	for _, n := range paused {
		n.Pause()
	}
	f.RunFor(3200 * time.Millisecond)
	for _, n := range dead {
		n.PowerCut()
	}
	f.RunFor(800 * time.Millisecond)
	for _, n := range paused {
		n.Resume()
	}
	f.must(f.refusals(f.scan(3*time.Second, nodes[55:75], dead, feederSize)))
}

func TestADeadFeederIsListedBesideJammedChannels(t *testing.T) {
	const channels, members = 4, 40
	t.Parallel()
	f, nodes := fleetOnChannels(t, channels, members)
	dead := nodes[members : 2*members]
	for _, n := range dead {
		n.PowerCut()
	}
	const bug = "k18-shared-channels-jam-after-a-storm"
	knownbug.Sometimes(t, bug, f.refusals(f.scan(3*time.Second, f.Up(), dead, members)))
	f.RunFor(time.Minute)
	later := f.scan(3*time.Second, f.Up(), dead, members)
	knownbug.AtMost(t, bug, knownbug.Rate{Most: len(later) / 2, Of: len(later)}, f.eachRefusal(later))
}
