package client

import (
	"context"
	"maps"
	"slices"

	"fernmoor.example/fernmoor/directory"
)

// goodbyes finds those that an agent has heard while the client's stream was broken. A new stream only leaves their gateways out.
type goodbyes struct {
	// listed has the boot number of each gateway that this stream has up. Missing are those of earlier streams that it has yet to name.
	listed, missing map[directory.ID]uint32
}

func (g *goodbyes) beginStream() {
	if g.listed == nil {
		g.listed, g.missing = map[directory.ID]uint32{}, map[directory.ID]uint32{}
	}
	maps.Copy(g.missing, g.listed)
	clear(g.listed)
}

// before returns the downs that belong before an event. An agent that has no record, or is slow to give it, leaves the gateways silent.
func (g *goodbyes) before(ctx context.Context, a *agent, event directory.Event) (downs []directory.Event) {
	switch id := event.Gateway.ID; {
	case event.Kind == directory.EventUp:
		g.listed[id] = event.Gateway.Boot
		delete(g.missing, id)
	case event.Kind == directory.EventDown:
		delete(g.listed, id)
		delete(g.missing, id)
	case event.Kind == directory.EventSynced && len(g.missing) > 0:
		for _, list := range []deathList{a.dark, a.retired} {
			for _, dark := range g.recorded(ctx, a, list) {
				if boot, missed := g.missing[dark.Gateway.ID]; missed && boot == dark.Gateway.Boot && dark.Reason != "silent" {
					downs = append(downs, directory.Event{
						Kind: directory.EventDown, Gateway: dark.Gateway, Reason: dark.Reason, Time: dark.Time, After: dark.After, Partitioned: event.Partitioned,
					})
				}
				delete(g.missing, dark.Gateway.ID)
			}
		}
		g.missing = map[directory.ID]uint32{}
	}
	return downs
}

// deathList reads an agent's dark or retired gateways.
type deathList func(context.Context, []directory.Range) ([]directory.Dark, error)

func (a *agent) dark(ctx context.Context, ranges []directory.Range) ([]directory.Dark, error) {
	outage, err := a.outage(ctx, ranges)
	return outage.Dark, err
}

func (g *goodbyes) recorded(ctx context.Context, a *agent, list deathList) []directory.Dark {
	if len(g.missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, grace+4*a.pulse.leastRoundTrip()) // That allows for the handshakes.
	defer cancel()
	var ranges []directory.Range
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(g.missing)), 1+len(g.missing)/directory.MaxWatchedRanges) {
		ranges = append(ranges, directory.Range{From: ids[0], To: ids[len(ids)-1]})
	}
	deaths, _ := list(ctx, ranges) // Any pages that have come are true.
	return deaths
}
