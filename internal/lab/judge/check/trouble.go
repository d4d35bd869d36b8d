package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// What P8 covers on a gateway's own link. The limits leave room for a field link under the fault.
const (
	longestFade      = 1500 * time.Millisecond
	longestRoundTrip = 3100 * time.Millisecond
	// steadyAfter is how long a round trip above the assumed one must have held.
	steadyAfter  = time.Minute
	heaviestLoss = 0.31
	// Up to ordinaryLoss, loss is no trouble: it excuses nothing, even beside a fade or a long round trip.
	ordinaryLoss = 0.15
	slowestKbit  = 64
)

const (
	// findableAfter is P4's time without faults.
	findableAfter = 30 * time.Second
	// joinAllowance is how long after it has a way in a gateway counts as acknowledged, whether or not it is.
	joinAllowance = 5 * time.Second
	// firstJoinAllowance is the same for an id that has never been acknowledged.
	firstJoinAllowance = 10 * time.Second
)

// trouble is all that names one gateway, and so may excuse requests from it or about it.
type trouble struct {
	// faults holds the times when a fault that names it struck or stood.
	faults []span
	// troubled is those in order. onsets keeps only what one crash and return would
	// cause, since that is as long as P9 lets a gateway hold up its feeder.
	troubled, onsets spans
	blocks           []*cut
	// shaken holds its moves and the ends of its outages, and badLink the times that P8 does not cover its link.
	shaken, badLink spans
	pauses          spans
	steals          []span
	// starvedSilences holds the times at which P9 lets it be waited for, since it fell silent while short of CPU.
	starvedSilences spans
	// fades holds the brief times at which its own link passed nothing. Each ends when a datagram sent after it can first arrive.
	fades []span
	// adrift holds the moments at which faults parted it from the bulk of its
	// overlay, and alone the times at which it had no way in to any other gateway.
	adrift, alone spans
}

func (t *trouble) named(when span) { t.faults = append(t.faults, when) }

func (t *trouble) impairedAt(at time.Duration) bool {
	return t.badLink.cover(instant(at)) || slices.ContainsFunc(t.blocks, func(k *cut) bool { return k.covers(instant(at)) })
}

// lately reaches back from a request over P4's time without faults.
func lately(during span, stretch scenario.Stretch) span {
	return span{during.from - stretch.Of(findableAfter) + 1, during.to}
}

// findBadLinks finds when the gateway's own link was a fault. One that is only slow is not.
func (t *trouble) findBadLinks(paths []scenario.Path) {
	steadyFrom := longAgo
	for i, path := range paths {
		if path.Own == paths[0].Own {
			path.Peer = paths[0].Peer // A degrade of others, however many, does not name this gateway.
		}
		held := span{path.Since, forever}
		if i+1 < len(paths) {
			held.to = paths[i+1].Since
		}
		if i > 0 && path.RoundTrip() > paths[i-1].RoundTrip() {
			steadyFrom = path.Since + steadyAfter
		}
		bad := held
		switch {
		case i > 0 && isFade(paths[i-1], path, held):
			if bad.to = longAgo; path.Own.Loss >= 1 {
				t.fades = append(t.fades, span{held.from, held.to + paths[i-1].Own.Delay})
			}
		case !covered(path):
		case path.RoundTrip() > scenario.AssumedRoundTrip:
			bad.to = min(held.to, steadyFrom)
		default:
			bad.to = longAgo
		}
		if bad.from < bad.to {
			t.badLink.add(bad)
			t.named(bad)
		}
		if path.Loss() > ordinaryLoss && held.from < held.to {
			t.named(held)
		}
	}
}

// findOutages tells the pauses that are outages from those that P8 covers: brief ones, with no other trouble about.
func (t *trouble) findOutages(paths []scenario.Path) {
	for _, pause := range t.pauses {
		about, brief := pause.widened(longestFade), pause.to-pause.from <= longestFade
		for i, path := range paths {
			stood := path.Since <= about.to && (i+1 == len(paths) || paths[i+1].Since >= about.from)
			brief = brief && (!stood || sound(path))
		}
		if !brief {
			t.shaken = append(t.shaken, instant(pause.to))
		}
	}
	t.shaken = merged(t.shaken)
}

// findSilences finds the fades that outlast a fade by running into a block between their gateway and all others.
func (c *checker) findSilences(gateway int32) {
	l := &c.lives[gateway]
	for _, k := range l.blocks {
		for _, fade := range l.fades {
			silence := span{fade.from, k.to}
			if k.from >= fade.from && k.from <= fade.to && silence.to-silence.from > longestFade && c.silences(k, gateway) {
				l.badLink = merged(append(l.badLink, silence))
			}
		}
	}
}

// silences reports whether a block stops all that a gateway sends, or all that is sent to it.
func (c *checker) silences(k *cut, gateway int32) bool {
	others := func(g *group) bool { return len(g.members)-oneIf(g.has(gateway)) == len(c.ids)-1 }
	return k.group.has(gateway) && others(k.receivers) || k.receivers.has(gateway) && others(k.group)
}

// sound reports whether a path has none of the troubles that P8 lists.
func sound(p scenario.Path) bool {
	return covered(p) && p.RoundTrip() <= scenario.AssumedRoundTrip && p.Loss() <= ordinaryLoss
}

// covered reports whether P8 holds on a path that has lasted. It allows for one trouble at a time.
func covered(p scenario.Path) bool {
	slow, lossy := p.RoundTrip() > scenario.AssumedRoundTrip, p.Loss() > ordinaryLoss
	narrow := p.Own.KbitPerSecond > 0 && p.Own.KbitPerSecond < slowestKbit
	return !narrow && (!slow || !lossy) && p.RoundTrip() <= longestRoundTrip && p.Loss() <= heaviestLoss
}

// isFade reports whether a path is a brief break in one that had no other trouble.
func isFade(before, fade scenario.Path, held span) bool {
	return sound(before) && fade.Since-before.Since >= longestFade && held.to-held.from <= longestFade
}

// finishLives works out what needs all of a gateway's troubles.
func (c *checker) finishLives() {
	var all []span
	for place := range c.lives {
		l := &c.lives[place]
		l.troubled = merged(l.faults)
		l.findOnsets()
		c.findStarvedSilences(l)
		c.findCounted(int32(place))
		if c.homes = append(c.homes, scenario.NoSlot); len(l.stays) == 1 && l.awake.cover(span{0, c.end}) && l.stays[0].to == forever {
			c.homes[place] = l.stays[0].slot
		}
		all, l.faults = append(all, l.troubled...), nil
	}
	c.troubled = merged(all)
}

// findOnsets takes the first two changes of each spell of trouble. A fault that stands is two changes.
func (t *trouble) findOnsets() {
	changes, last := 0, longAgo
	note := func(at span) {
		if at.from-last >= findableAfter {
			changes = 0
		}
		if changes, last = changes+1, at.to; changes <= 2 {
			t.onsets.add(at)
		}
	}
	for _, s := range t.troubled {
		if s.to-s.from <= unmarkedAtMost {
			note(s)
		} else {
			note(instant(s.from))
			note(instant(s.to))
		}
	}
}

// findCounted keeps slow joins from improving the measure.
func (c *checker) findCounted(gateway int32) {
	l := &c.lives[gateway]
	due := func(wayIn time.Duration) time.Duration {
		allowance := cmp.Or(c.scenario.JoinAllowance, joinAllowance)
		if l.newAt(wayIn) {
			allowance = max(allowance, firstJoinAllowance)
		}
		return wayIn + allowance
	}
	noWayIn := slices.Concat(l.alone, l.badLink)
	for _, k := range l.blocks {
		if c.walledOff(gateway, gateway, instant(k.sure.from)) {
			noWayIn = append(noWayIn, k.span)
		}
	}
	gaps, counted := merged(noWayIn), slices.Clone(l.acknowledged)
	for _, run := range l.awake {
		from := max(run.from, 0)
		for _, gap := range gaps {
			if gap.touches(run) {
				counted, from = append(counted, span{due(from), gap.from}), gap.to
			}
		}
		counted = append(counted, span{due(from), run.to})
	}
	l.counted = merged(counted)
}
