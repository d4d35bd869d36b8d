package check

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// P2's bound, which grows with log² n from referenceFleet up.
const (
	repairAtReference = 90 * time.Second
	referenceFleet    = 1000
	// pointerBytes is an id, an IPv6 address and a port.
	pointerBytes = 26
)

// judgeRepair is P2, P6 and P7. A fleet must be repaired within P2's bound of
// any last fault. An earlier deadline that the scenario sets is a target.
func (c *checker) judgeRepair() {
	hubTerm := c.hubTerm()
	failed := make([]bool, len(c.epochs))
	for i := range c.epochs {
		failed[i] = c.judgeBound(&c.epochs[i], hubTerm)
	}
	for _, phase := range c.scenario.Phases {
		if by := phase.ConvergedBy; by != nil && *by <= c.end {
			index, _ := c.epochOf(phase)
			e := &c.epochs[index]
			if e.strays > 0 {
				c.notef("phase %q left the fleet without weak connectivity, so it is judged as %d overlays", phase.Name, len(e.sizes))
			}
			if _, flaw := c.flawAt(e, *by); flaw != "" && !failed[index] {
				failed[index] = true
				c.violatef(report.MissedTarget, report.Unrepaired, *by, "by the deadline of phase %q, %s", phase.Name, flaw)
			}
		}
	}
}

func (c *checker) judgeBound(e *epoch, hubTerm time.Duration) (failed bool) {
	largest := referenceFleet
	for _, size := range e.sizes {
		largest = max(largest, size)
	}
	growth := math.Log(float64(largest)) / math.Log(referenceFleet)
	bound := (scenario.Stretch(growth*growth) * max(e.stretch, 1)).Of(repairAtReference) + hubTerm
	deadline := e.quiet.from + bound
	if deadline > e.quiet.to {
		return false
	}
	promise, flaw := c.flawAt(e, deadline)
	if flaw == "" {
		return false
	}
	if e.impaired {
		if flaw = cmp.Or(e.bystanderFlaw, c.unacknowledgedAt(e, deadline, e.excused)); flaw == "" {
			c.report.Excuses[report.RepairBesideTrouble]++
			return false
		}
		flaw = "far from any block or bad link, " + flaw
	}
	c.violatef(promise, report.Unrepaired, deadline, "%v after the last fault, %s", bound, flaw)
	return true
}

// hubTerm is P2's allowance for a gateway that alone holds, or is known by, many others.
func (c *checker) hubTerm() time.Duration {
	held, known, most := make([]int, len(c.ids)), map[scenario.Slot]int{}, 0
	count := func(holder int32, slot scenario.Slot) {
		held[holder]++
		known[slot]++
		most = max(most, held[holder], known[slot])
	}
	for _, p := range c.scenario.Pointers {
		count(c.places[p.Holder], p.Slot)
	}
	for _, f := range c.faults {
		for _, p := range f.Pointers {
			count(c.places[f.ID], p.Slot)
		}
		for _, seed := range f.Seeds {
			count(c.places[f.ID], seed)
		}
	}
	return time.Duration(most*pointerBytes/c.budget.Bytes) * c.budget.Round
}

// epochOf returns the epoch that decides a phase, and when its last fault took
// effect. If lesser faults follow in the phase, it is the first to end exact.
func (c *checker) epochOf(phase scenario.Phase) (index int, lastFault time.Duration) {
	lastFault = phase.LastFault
	for _, f := range c.faults {
		if f.At <= phase.LastFault {
			index, lastFault = max(index, f.epoch), max(lastFault, f.seen.to)
		}
	}
	for c.epochs[index].exactFrom == forever && index+1 < len(c.epochs) && c.epochs[index+1].scheduled < phase.To {
		index++
	}
	return index, lastFault
}

// flawAt says what, if anything, was not repaired by a deadline, and which promise that falls under.
func (c *checker) flawAt(e *epoch, deadline time.Duration) (promise, flaw string) {
	if e.drainedAt <= deadline {
		return "P6", c.unacknowledgedAt(e, deadline, nil)
	}
	flaw = cmp.Or(e.flaw, fmt.Sprintf("it was exact from %v, and drained at %v", e.exactFrom, e.drainedAt))
	switch {
	case e.unhealed:
		return "P7", "a healed partition had not merged; " + flaw
	case c.overloaded(span{e.quiet.from, deadline}):
		return "P6", "the overloaded fleet was not repaired; " + flaw
	default:
		return "P2", "the fleet was not repaired; " + flaw
	}
}

// unacknowledgedAt is P6's rejoin: a repaired fleet has acknowledged all who have company.
func (c *checker) unacknowledgedAt(e *epoch, deadline time.Duration, excused []bool) (flaw string) {
	var waiting []int32
	during := span{e.quiet.from, min(deadline, e.quiet.to-1)}
	for gateway := range int32(len(c.ids)) {
		l := &c.lives[gateway]
		if (excused == nil || !excused[gateway]) && l.awake.cover(during) && e.sizeAround(gateway) > 1 && !l.acknowledged.cover(instant(during.to)) {
			waiting = append(waiting, gateway)
		}
	}
	if len(waiting) == 0 {
		return ""
	}
	return fmt.Sprintf("%d joins were not acknowledged, such as that of %s", len(waiting), c.ids[waiting[0]])
}
