package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// fault is a fault of the scenario, with when it took effect.
type fault struct {
	*scenario.Fault
	// seen is by the writers' clocks, and span allows for their error.
	seen, span span
	recorded   bool
	epoch      int
	// junk holds the corrupts that take effect with it: itself, or for a resume those that waited out the pause.
	junk []*scenario.Fault
}

// join is a record.Join, with its writer's clock error.
type join struct {
	record.Join
	clockError time.Duration
}

// sightings are the events that must be put in time order before they are used.
type sightings struct {
	joins map[int32][]join
	// watched holds what the client of each watch was told.
	watched map[int32][]told
	steps   []step
	// tables holds the sets of the steps of kind stepTable.
	tables [][]scenario.Pointer
}

func (s *sightings) add(next step) {
	next.sequence = uint32(len(s.steps))
	s.steps = append(s.steps, next)
}

// readFleetEvents takes in all of the record but its requests.
func (c *checker) readFleetEvents() (*sightings, error) {
	c.faults = make([]fault, len(c.scenario.Faults))
	for i := range c.faults {
		planned := &c.scenario.Faults[i]
		c.faults[i] = fault{Fault: planned, seen: instant(planned.At), span: instant(planned.At)}
	}
	seen := &sightings{joins: map[int32][]join{}, watched: map[int32][]told{}}
	if err := c.findObservers(); err != nil {
		return nil, err
	}
	for _, part := range c.parts {
		reader := partReader{checker: c, part: part, seen: seen}
		if err := cmp.Or(part.EachFleetEvent(reader.read), reader.err); err != nil {
			return nil, err
		}
	}
	c.settleUnrecordedFaults()
	return seen, nil
}

// partReader reads one part, and keeps the first sign that it is of another scenario.
type partReader struct {
	*checker
	part *record.Part
	seen *sightings
	err  error
}

func (r *partReader) mismatchf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("the record of %q is not of this scenario: %s", r.part.Writer, fmt.Sprintf(format, args...))
	}
}

func (r *partReader) place(id skipplus.ID) int32 {
	place, ok := r.places[id]
	if !ok {
		r.mismatchf("gateway %s is not in the fleet", id)
	}
	return place
}

func (r *partReader) read(event record.Event) {
	if r.ignores != nil && r.ignores(event) {
		return
	}
	switch e := event.(type) {
	case record.Fault:
		r.readFault(e)
	case record.Join:
		gateway := r.place(e.Gateway)
		r.seen.joins[gateway] = append(r.seen.joins[gateway], join{e, r.part.ClockError})
	case record.Watched:
		gateway := r.place(e.Gateway)
		r.seen.watched[gateway] = append(r.seen.watched[gateway], told{e, r.part.ClockError})
	case record.Neighbor:
		r.seen.add(step{at: e.At, gateway: r.place(e.Gateway), kind: stepNeighbor, change: e.Change, peer: e.Peer})
	case record.Table:
		r.seen.add(step{at: e.At, gateway: r.place(e.Gateway), kind: stepTable, number: int32(len(r.seen.tables))})
		r.seen.tables = append(r.seen.tables, e.Neighbors)
	case record.TableSize:
		r.report.Peak.StableNeighbors = max(r.report.Peak.StableNeighbors, e.Stable)
		r.seen.add(step{at: e.At, gateway: r.place(e.Gateway), kind: stepSize, number: int32(e.Stable + e.Temporary), holding: e.Temporary > 0})
	case record.Traffic:
		r.judgeTraffic(r.place(e.Gateway), e)
	}
}

func (r *partReader) readFault(e record.Fault) {
	if e.Index < 0 || e.Index >= len(r.faults) {
		r.mismatchf("it has fault %d, and the scenario has %d", e.Index+1, len(r.faults))
		return
	}
	f, seen := &r.faults[e.Index], span{e.Begin, max(e.Begin, e.End)}
	sure := seen.widened(r.part.ClockError)
	if f.recorded {
		seen = span{min(seen.from, f.seen.from), max(seen.to, f.seen.to)}
		sure = span{min(sure.from, f.span.from), max(sure.to, f.span.to)}
	}
	f.seen, f.span, f.recorded = seen, sure, true
}

// watchOf returns the time that a part covers. An attempt that ends at the very
// moment the part does was still watched.
func watchOf(part *record.Part) span {
	if part.Since <= 0 {
		return span{longAgo, part.Until + 1}
	}
	return span{part.Since, part.Until + 1}
}

// findObservers works out when each gateway was watched, and when the run ended.
func (c *checker) findObservers() error {
	c.lives = slices.Repeat([]life{{watchedOutFrom: forever}}, len(c.ids))
	c.end = c.scenario.Length
	latest := longAgo
	for _, part := range c.parts {
		reader, watched := partReader{checker: c, part: part}, part.Gateways
		if watched == nil {
			watched = c.ids
		}
		if len(watched) == 0 {
			continue
		}
		for _, id := range watched {
			if _, judged := c.places[id]; !judged && c.ignores != nil && c.ignores(record.Table{Gateway: id}) {
				continue // It is a leaf, and this is the members' checker.
			}
			l := &c.lives[reader.place(id)]
			if l.watched.add(watchOf(part)); part.Finished {
				l.watchedOutFrom = min(l.watchedOutFrom, watchOf(part).from)
			} else {
				l.named(span{part.Until, part.Until + unmarkedAtMost})
			}
		}
		if reader.err != nil {
			return reader.err
		}
		if latest = max(latest, part.Until); part.Finished {
			c.end = min(c.end, part.Until)
		} else {
			c.notef("the record of %q, with %d gateways, is cut short at %v", part.Writer, len(watched), max(part.Until, 0))
		}
	}
	c.end = max(min(c.end, latest), 0)
	c.noteBlindSpots()
	return nil
}

func (c *checker) noteBlindSpots() {
	if c.end < c.scenario.Length {
		c.notef("the run ended at %v of %v: nothing later is judged", c.end, c.scenario.Length)
	}
	unobserved := 0
	for i := range c.lives {
		if len(c.lives[i].watched) == 0 {
			unobserved++
		}
	}
	if unobserved > 0 {
		c.notef("%d gateways are in no record, and are not judged", unobserved)
	}
}

// settleUnrecordedFaults drops those that the run never got to, and those struck
// out by an empty Op. The others were up to a lost machine, and are taken as
// scheduled. It also sorts in any that an operator appended.
func (c *checker) settleUnrecordedFaults() {
	kept, assumed := c.faults[:0], 0
	for _, f := range c.faults {
		if f.Op == "" || !f.recorded && f.At >= c.end {
			continue
		}
		if kept = append(kept, f); !f.recorded {
			assumed++
		}
	}
	slices.SortStableFunc(kept, func(a, b fault) int { return cmp.Compare(a.At, b.At) })
	if c.faults = kept; assumed > 0 {
		c.notef("%d faults are in no record, and are taken to have happened on schedule", assumed)
	}
}
