package pacer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Each echo takes a point off a jam, and so does each jamFading. Each try that was lost before a slow echo, up to jamTries, adds some.
	jamTries, jamFading = 4, 4 * time.Second
	// At jamPoints the ceiling is cut, and half of them come off.
	jamPoints = 14
	// jamLasts is how long a link counts as full after a cut.
	jamLasts = 3 * time.Second
	// The ceiling rises by jamRise with a prompt echo under a load near it, at most every riseGap. Untested, it doubles in jamMemory.
	jamRise, jamMemory = 0.12, 2 * time.Minute
	// longestMemory is more than that takes from the lowest.
	longestMemory = 6 * jamMemory
	riseGap       = 400 * time.Millisecond
	// While a queue stands, drainShare of the link is used. Echoes that are not paced take as much again.
	drainShare = 0.25
	// Ceilings lie between these, in bytes a second. A link that needs a higher one needs none.
	leastCeiling, freeCeiling = 1000, 32000
)

// jam holds a gateway to less and less while its tries are lost behind a queue. On a shared channel the others
// cause that loss, so it hardly follows this gateway's load, and no guess at a rate explains it.
// The ceiling outlasts the jam, since the channel is free only until all who share it have the same news again.
type jam struct {
	points float64
	// fragilePeers is the share of the last Syncs whose senders were fragile, and sharingPeers that whose senders had a ceiling on a fast link.
	fragilePeers, sharingPeers float64
	// squeezedAt is when one of those last said that it needs over a second to answer all its neighbors.
	squeezedAt base.Time
	// queued counts the echoes in a row that have met a full queue, and quickest is a round trip without any.
	queued   uint8
	quickest base.Time
	// scatter is how much longer they take on average while the link idles, by jitter, weather or their senders' links.
	scatter base.Time
	// ceiling is in bytes a second, or zero.
	ceiling           float64
	at, cutAt, roseAt base.Time
	blink             blink
}

// newJam is most of the way to a cut, since those who share a channel tend to start together.
func newJam(now base.Time) jam {
	return jam{points: jamPoints * 3 / 4, at: now, cutAt: base.LongAgo, squeezedAt: base.LongAgo, scatter: promptBy}
}

// age lets time pass, and drops junk.
func (j *jam) age(now base.Time) {
	if !slices.IsSorted([]base.Time{now - longestMemory, j.cutAt, j.roseAt, j.at, now}) {
		j.ceiling = 0
	}
	elapsed := (now - j.at).Abs().Seconds()
	j.points, j.at = min(j.points-elapsed/jamFading.Seconds(), jamPoints), now
	if !(j.points > 0) {
		j.points = 0
	}
	j.scatter, j.quickest = min(max(j.scatter, 0), 2*queueDepth), min(max(j.quickest, 0), MaxRoundTrip)
	j.ceiling *= 1 + elapsed*math.Ln2/jamMemory.Seconds()
	if !(j.ceiling >= leastCeiling && j.ceiling < freeCeiling) {
		j.ceiling = 0
	}
}

// echoed takes in an echo that came after lost tries worth so many points, under these loads.
func (j *jam) echoed(now base.Time, points float64, prompt bool, out, in float64) {
	j.age(now)
	j.points += points - 1
	// Late echoes with little loss, among neighbors that are not fragile, are weather.
	clears := prompt && out > testedShare*j.ceiling || !prompt && !j.amongFragile()
	switch {
	case j.points >= jamPoints && out > j.limit(quietLoad)/2 && out > in/2:
		// Most datagrams ask or answer, so what still arrives is about this gateway's part of the channel.
		j.ceiling = max(min(j.limit(out)/2, in), in/2, j.limit(2*quietLoad)/2, leastCeiling)
		j.points, j.cutAt, j.roseAt = jamPoints/2, now, now
	case j.points <= 0 && clears && (now-j.roseAt).Abs() >= riseGap:
		j.ceiling, j.roseAt = j.ceiling*(1+jamRise), now
	}
	j.age(now)
}

// drain cuts the ceiling to a part of what arrives, which is about the rate of a link whose queue stands.
func (j *jam) drain(now base.Time, in float64) {
	j.age(now)
	j.ceiling = j.limit(drainShare * min(max(in, narrowestLink), freeCeiling))
	j.points, j.cutAt, j.roseAt = jamPoints/2, now, now
}

// impose sets a ceiling on a link that is not full.
func (j *jam) impose(now base.Time, ceiling float64) {
	j.ceiling, j.cutAt, j.roseAt, j.at = ceiling, now-jamLasts, now, now
}

// hear notes whether a neighbor says that it is fragile.
func (j *jam) hear(now base.Time, m *wire.Sync) {
	countIn(&j.fragilePeers, m.Fragile)
	countIn(&j.sharingPeers, m.Fragile && m.Slowed && m.Cost == 0)
	if m.Fragile && base.Time(m.Slack)*wire.SlackUnit > time.Second {
		j.squeezedAt = now
	}
}

// countIn updates a share of the last few Syncs, and drops junk in it.
func countIn(share *float64, counts bool) {
	const weight = 1.0 / 16
	if !(*share >= 0 && *share <= 1) {
		*share = 0
	}
	if *share -= *share * weight; counts {
		*share += weight
	}
}

// amongFragile tells a jam, which a gateway's nearest neighbors are in too, from weather, which seldom jams any.
func (j *jam) amongFragile() bool { return j.fragilePeers > 0.25 }

// limit returns a rate, or the ceiling if that is lower.
func (j *jam) limit(rate float64) float64 {
	if j.ceiling >= leastCeiling {
		return min(rate, j.ceiling)
	}
	return rate
}

func (j *jam) full(now base.Time) bool { return j.ceiling > 0 && (now-j.cutAt).Abs() < jamLasts }

// ObserveEcho takes in the try of a challenge that anybody has echoed, its round trip if that can be told, and the quickest of late.
func (p *Pacer) ObserveEcho(c *base.Challenge, try uint8, roundTrip, quickest base.Time) {
	now := p.self.Now
	if roundTrip > 0 && now-roundTrip > p.queue.passedAt && roundTrip < p.queue.usual()+standingDelay {
		p.queue.passed(now - roundTrip)
		p.queue.timed(now, roundTrip, false)
	}
	// Tries lie about evenly between the first and the last.
	p.followChannel(cmp.Or(roundTrip, now-c.FirstAt-(c.LastAt-c.FirstAt)*base.Time(try)/base.Time(max(c.Tries, 2)-1)), quickest)
	took := cmp.Or(roundTrip, p.RoundTrip())
	prompt := took < quickest+promptBy
	since := func(at base.Time) bool { return c.FirstAt < at && at <= now }
	if since(p.jam.cutAt) || try > 0 && (since(p.capacity.train.leftAt+queueDepth) || prompt && since(p.fadedAt)) {
		return // its tries are accounted for
	}
	if blinked := p.jam.blink.explains(now, c, try, quickest); blinked && p.self.Joined && !p.Slowed() {
		return
	}
	in := load(&p.received, now)
	if took <= base.SlowRoundTrip || in >= freeCeiling {
		try = 0 // no queue took the others, or one on a link that is not narrow
	}
	p.jam.echoed(now, p.lossPoints()*float64(min(try, jamTries)), prompt, load(&p.sent, now), in)
}

// lossPoints is what a lost try adds to a jam. The points mount once a try in lossPoints+1 is lost.
func (p *Pacer) lossPoints() float64 {
	switch {
	case p.Narrow() && p.jam.amongFragile():
		return 3 // so weather is unlikely, and it is paced already
	case p.capacity.known() && !p.jam.amongFragile(): // a channel would have jammed its neighbors too
	case !p.self.Joined && p.retried >= weatherLoss && p.self.Listed > feederSize:
		return 5 // a whole channel may be starting, if the fleet is large enough for one
	case !p.self.Joined:
		return 2 // those who share a channel tend to start together
	}
	return 0.8 // more than weather takes
}
