package fleet

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Rejoined says that a player started after t=0, as when its machine has been restarted.
type Rejoined struct {
	// Its gateways started between Begin and End.
	Begin, End time.Duration
	// Gateways are those that the scenario had running at Begin.
	Gateways []scenario.Pointer
	Seeds    []scenario.Slot
}

// Rejoin takes the place of all steps before Play when t=0 has passed. It skips
// the faults and requests that were missed, and starts the gateways that should
// be running, on whatever their disks hold.
func (p *Player) Rejoin(ctx context.Context, start time.Time) error {
	if err := p.siftTrace(); err != nil {
		return err
	}
	begin := time.Since(start).Truncate(time.Microsecond) // As the record will have it.
	for p.applied < len(p.scenario.Faults) && p.scenario.Faults[p.applied].At < begin {
		p.advanceWorld()
	}
	if err := p.beginRecord(ctx, start, begin); err != nil {
		return err
	}
	seeds := p.seedsElsewhere()
	if err := p.launch(ctx, seeds); err != nil {
		return err
	}
	p.rejoined = &Rejoined{Begin: begin, End: p.recorder.now(), Seeds: seeds}
	for _, id := range slices.Sorted(maps.Keys(p.members)) {
		if slot, up := p.world.slots[id]; up {
			p.rejoined.Gateways = append(p.rejoined.Gateways, scenario.Pointer{ID: id, Slot: slot})
		}
	}
	// The merge needs these notes even if this machine is lost again.
	return p.notes().save(p.settings.RecordDir)
}

// seedsElsewhere picks what an operator would configure: a running gateway on each of a few other machines.
func (p *Player) seedsElsewhere() (seeds []scenario.Slot) {
	const wanted = 3
	machines := p.layout.Machines
	for step := 1; step < len(machines) && len(seeds) < wanted; step++ {
		ids := machines[(p.settings.Machine+step)%len(machines)].IDs()
		running := func(id skipplus.ID) bool { _, up := p.world.slots[id]; return up }
		if i := slices.IndexFunc(ids, running); i >= 0 {
			seeds = append(seeds, p.world.slots[ids[i]])
		}
	}
	return seeds
}
