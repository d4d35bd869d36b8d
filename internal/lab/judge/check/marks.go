package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// P8's clause on heals: an origin that was cut off from three quarters of the fleet, and
// has marked an answer partitioned, denies none of them without that mark, through the heal too.

// exile is a partition that leaves one side with at most a quarter of the fleet.
type exile struct {
	*cut
	// inGroup says whether that side is the partition's group, or the rest.
	inGroup bool
}

func (e exile) holds(gateway int32) bool { return e.group.has(gateway) == e.inGroup }

// findExiles counts on the small side all who may have run during the cut, and on the large one only those who were findable as it began.
func (c *checker) findExiles() {
	for _, k := range c.partitions {
		for _, e := range []exile{{k, true}, {k, false}} {
			near, far := 0, 0
			for gateway := range int32(len(c.ids)) {
				if l := &c.lives[gateway]; e.holds(gateway) {
					near += oneIf(l.mayHaveRun(k.span))
				} else {
					far += oneIf(l.findable(instant(k.sure.from)))
				}
			}
			if near > 0 && far >= 3*near {
				c.exiles = append(c.exiles, e)
			}
		}
	}
}

// findMarks notes when the gateways of exiles had marked answers. It reads the requests only if there is an exile.
func (c *checker) findMarks(watched map[int32][]told) error {
	if c.findExiles(); len(c.exiles) == 0 {
		return nil
	}
	for origin, events := range watched {
		for _, e := range events {
			if e.Partitioned {
				c.noteMark(origin, e.At+c.parts[0].DeadlineSlack)
			}
		}
	}
	for _, part := range c.parts {
		err := part.EachRequest(func(r record.Request) {
			for _, a := range r.Attempts {
				if origin, inFleet := c.places[r.Origin]; inFleet && a.Partitioned {
					c.noteMark(origin, a.Answered+part.DeadlineSlack) // an answer that was given before it may reach its client later
				}
				if i := slices.IndexFunc(a.Lines, func(line record.Line) bool { return line.Partitioned }); i >= 0 {
					c.noteMark(c.places[r.Origin], a.Lines[i].At+part.DeadlineSlack)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for place := range c.lives {
		slices.Sort(c.lives[place].marks)
	}
	return nil
}

func (c *checker) noteMark(origin int32, at time.Duration) {
	if slices.ContainsFunc(c.exiles, func(e exile) bool { return e.holds(origin) }) {
		c.lives[origin].marks = append(c.lives[origin].marks, at)
	}
}

// markedWithin reports whether this run of a gateway had marked an answer from one time until just before another.
func (l *life) markedWithin(when span) bool {
	first, _ := slices.BinarySearch(l.marks, max(when.from, l.bootAt(when.to).from))
	return first < len(l.marks) && l.marks[first] < when.to
}

// owesMark reports whether the clause forbids an origin to deny a target without the mark.
func (c *checker) owesMark(origin, target int32, during span, stretch scenario.Stretch) bool {
	if len(c.lives[origin].marks) == 0 || !c.lives[target].findable(during) {
		return false
	}
	return slices.ContainsFunc(c.exiles, func(e exile) bool {
		bound := e.holds(origin) && !e.holds(target) && e.touches(lately(during, stretch)) && c.lives[origin].markedWithin(span{e.sure.from, during.to})
		return bound && !c.holdsGarbage(origin, during, stretch) && (e.sure.covers(instant(during.to)) || !c.lostSinceHeal(e, origin, target, during, stretch))
	})
}

// lostSinceHeal reports whether something besides the healed cut excuses the denial of a target.
func (c *checker) lostSinceHeal(healed exile, origin, target int32, during span, stretch scenario.Stretch) bool {
	recent := lately(during, stretch)
	cutAgain := slices.ContainsFunc(c.partitions, func(k *cut) bool {
		return k != healed.cut && k.touches(recent) && k.to > healed.to && k.parts(origin, target)
	})
	thisRun, to := c.lives[target].sinceBoot(recent, during.from), &c.lives[target]
	ownTrouble := to.shaken.touch(thisRun) || to.badLink.touch(thisRun) || to.adrift.touch(thisRun)
	return cutAgain || ownTrouble || !c.connected(origin, target, instant(during.to)) || c.walledOff(origin, target, span{max(recent.from, healed.to), recent.to})
}

// holdsGarbage reports whether planted garbage excuses an origin's overlay. It may have erased the cause for a mark.
func (c *checker) holdsGarbage(origin int32, during span, stretch scenario.Stretch) bool {
	return slices.ContainsFunc(c.upheavals, func(u upheaval) bool { return u.garbage && c.upsets(u, origin, during, stretch) })
}
