package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// Faults closer than burstGap form one burst, so that a storm costs one
	// look at the fleet and not one a gateway.
	burstGap = 250 * time.Millisecond
	// longestBurst keeps the oracle current under a steady stream of faults.
	longestBurst = time.Second
	// unmarkedAtMost is how long after its last mark a lost machine may have died.
	unmarkedAtMost = 2 * time.Second
)

// epoch is a burst of faults and the quiet that follows it.
type epoch struct {
	burst, quiet span
	// scheduled is when its first fault was due.
	scheduled time.Duration
	// calm marks a start that had converged, with no fault yet.
	calm bool

	// overlays gives each gateway's, or is nil if all that run belong in one.
	overlays []int32
	// sizes counts the gateways of each overlay.
	sizes map[int32]int
	// strays counts the overlays that no partition explains.
	strays int

	// exactFrom starts the exact SKIP+ that lasted to the epoch's end, and
	// drainedAt is its first moment with no temporary pointer. Forever is never.
	exactFrom, drainedAt time.Duration
	// flaw describes what was still wrong at the end, and unhealed says that a
	// healed partition's sides were still apart.
	flaw     string
	unhealed bool
	// bystanderFlaw is a flaw that no standing block or bad link explains, and impaired says that one stood.
	bystanderFlaw string
	impaired      bool
	// excused are those whom it names, and their neighbors.
	excused []bool
	// stretch is that of the slowest gateway that ran.
	stretch scenario.Stretch
}

// sizeAround returns the size of a gateway's overlay.
func (e *epoch) sizeAround(gateway int32) int {
	return e.sizes[e.overlayOf(gateway)]
}

func (e *epoch) overlayOf(gateway int32) int32 {
	if e.overlays != nil {
		return e.overlays[gateway]
	}
	return 0
}

func (e *epoch) separates(a, b int32) bool {
	return e.overlays != nil && e.overlays[a] != e.overlays[b] && e.overlays[a] != oracle.Absent && e.overlays[b] != oracle.Absent
}

// moments returns the faults in the order they began. Losing sight of a machine counts as one.
func (c *checker) moments() (moments []*fault) {
	for i := range c.faults {
		moments = append(moments, &c.faults[i])
	}
	for _, part := range c.parts {
		if !part.Finished && part.Until > 0 {
			lost := span{part.Until, part.Until + unmarkedAtMost}.widened(part.ClockError)
			moments = append(moments, &fault{Fault: &scenario.Fault{At: part.Until}, span: lost})
		}
	}
	slices.SortStableFunc(moments, func(a, b *fault) int { return cmp.Compare(a.span.from, b.span.from) })
	return moments
}

func (c *checker) findEpochs() {
	current := epoch{calm: !c.scenario.Cold}
	finish := func(next time.Duration) {
		current.quiet = span{min(current.burst.to, next), next}
		current.exactFrom, current.drainedAt = forever, forever
		c.epochs, c.epochStarts = append(c.epochs, current), append(c.epochStarts, current.burst.from)
	}
	for _, f := range c.moments() {
		if f.span.from > current.burst.to+burstGap || f.span.from >= current.burst.from+longestBurst {
			finish(f.span.from)
			current = epoch{burst: span{f.span.from, current.burst.to}, scheduled: f.At}
		}
		current.calm, current.burst.to = false, max(current.burst.to, f.span.to)
		f.epoch = len(c.epochs)
	}
	finish(max(c.end, current.burst.to))
}

// epochsOver returns the epochs whose overlays held at some moment of a span.
// During a burst, those before it and those after it both count.
func (c *checker) epochsOver(during span) []epoch {
	first := c.epochAt(during.from)
	if first > 0 && during.from < c.epochs[first].quiet.from {
		first--
	}
	return c.epochs[first : max(first, c.epochAt(during.to))+1]
}

func (c *checker) epochAt(at time.Duration) int {
	after, _ := slices.BinarySearchFunc(c.epochStarts, at, startsAfter)
	return max(after-1, 0)
}
