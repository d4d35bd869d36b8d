package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// An echo is prompt within promptBy of the quickest, and has met a full queue from queuedBy. queuedEchoes in a row show that to be here.
	promptBy, queuedBy, queuedEchoes = queueDepth / 2, queueDepth * 3 / 4, 3
	// On a shared channel each prompt echo multiplies the ceiling by partRise, up to largestPart, and each other one by partFall.
	partRise, partFall, largestPart = 1.08, 0.9, 6000
	// sharedLookupRate is what lookups may use there, in bytes a second. It calls a feeder in a third of a second.
	sharedLookupRate = 2 * narrowestLink
	// Each try that failed to arrive adds missedPoints to a jam, which so mounts once over half do. Weather at both ends takes two in five.
	missedPoints = 0.8
	// sharedRate stands for a fast link that has proved shared. That is forgotten at one audit in sharedReviews, so after about a month.
	sharedRate, sharedReviews = MaxRate - 1, 1 << 18
	// An echo on an idle link counts for one part in scatterWeight. One that is steadyWithin the quickest halves the scatter.
	scatterWeight, steadyWithin = 16, 15 * time.Millisecond
	// These are shares of the neighbors.
	someSharing, manySharing = 0.2, 0.4
)

// Shared reports whether the link is fast and has jammed all the same, so that others must be using it too.
// Its ceiling then holds only repair. All on a channel have the same repair to do at once, but few have a request at any moment.
func (p *Pacer) Shared() bool { return p.Narrow() && p.mayBeShared() }

// mayBeShared leaves out a small fleet, whose links may be slow without having been measured.
func (p *Pacer) mayBeShared() bool { return !p.capacity.slow() && p.self.Listed > 2*feederSize }

// AmongChannels reports whether the jams around this gateway are those of shared channels.
func (p *Pacer) AmongChannels() bool {
	return p.Gauge().AmongJams() && p.jam.sharingPeers > someSharing
}

// ChannelFull reports whether the last echoes have all waited, on a link that this gateway could not fill.
func (p *Pacer) ChannelFull() bool { return p.jam.queued >= queuedEchoes && p.mayBeShared() }

// followChannel takes in a round trip. All on a channel see its one queue, so each finds its part with no word from the others.
func (p *Pacer) followChannel(took, quickest base.Time) {
	j := &p.jam
	if j.quickest = quickest; took > quickest && took < quickest+steadyWithin {
		j.scatter /= 2
	} else if p.Gauge().idle() {
		j.scatter += (min(max(took-quickest, 0), 2*queueDepth) - j.scatter) / scatterWeight
	}
	waited := took - quickest - 2*j.scatter
	prompt := waited < promptBy
	if prompt {
		j.queued = 0
	} else if waited > queuedBy {
		j.queued = min(j.queued, queuedEchoes) + 1
	}
	switch {
	case !p.Narrow() && p.takesAfterNeighbors():
		j.impose(p.self.Now, largestPart)
	case !p.Shared():
	case prompt && j.ceiling < largestPart:
		j.ceiling *= partRise
	case !prompt && j.queued > 1 && j.sharingPeers > someSharing && !p.Gauge().idle(): // or it is weather
		j.ceiling = max(min(j.ceiling, largestPart)*partFall, leastCeiling)
	}
}

// takesAfterNeighbors reports whether the ceilings of others are reason enough for one here, before anything is lost.
// They must be many, and this link steady, or ceilings would spread through all who are in weather.
func (p *Pacer) takesAfterNeighbors() bool {
	return p.jam.sharingPeers > manySharing && p.ChannelFull() && p.jam.scatter < steadyWithin
}

// hearTry counts the tries that a neighbor has sent in vain before this one. A channel that is offered
// several times its rate lets hardly an echo through, but a try has only half the way to go.
func (p *Pacer) hearTry(e *Edge, nonce uint32) {
	now, missed := p.self.Now, int(nonce&base.TryMask)
	if nonce&^base.TryMask == e.lastTry&^base.TryMask {
		missed -= int(e.lastTry&base.TryMask) + 1
	}
	if missed < -1 {
		p.jam.queued = 0 // it was overtaken, and a queue keeps its order
		return
	}
	if e.lastTry = nonce; p.Narrow() || !p.ChannelFull() {
		return
	}
	p.jam.echoed(now, missedPoints*float64(min(missed, jamTries)), true, load(&p.sent, now), load(&p.received, now))
	if p.Narrow() && p.self.Joined && p.capacity.measured > 0 {
		p.capacity.keep(sharedRate)
		p.capacity.gap = now - p.capacity.train.leftAt + p.self.Jitter(jamMemory/2) // a link that has narrowed looks the same
		p.self.Notice(base.Event{Kind: base.EventRateChanged})
	}
}

// reviewCeiling lets a ceiling fade, but not that of a link which is known to be shared. Without one, the probes of
// the next alarm would offer the channel five times its rate within a second, and have the living given up.
func (p *Pacer) reviewCeiling() {
	now, j, c := p.self.Now, &p.jam, &p.capacity
	switch j.age(now); {
	case c.slow() && j.ceiling > c.rate():
		j.ceiling = 0 // the rate alone paces it
	case c.slow() || c.measured != sharedRate:
		if p.Shared() { // before that fades
			p.sounding.dueAt = min(p.sounding.dueAt, now+jamMemory/2)
		}
	case p.self.Random.IntN(sharedReviews) == 0:
		c.keep(MaxRate)
		p.self.Notice(base.Event{Kind: base.EventRateChanged})
	case j.ceiling == 0 || j.ceiling > narrowestLink:
		j.impose(now, narrowestLink)
	}
}
