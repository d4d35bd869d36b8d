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
	// Each try that failed to arrive adds missedPoints to a jam, which so mounts once two in five do. Weather takes one in four.
	missedPoints = 1.5
	// cutShows is how long the neighbors' tries take to show a cut.
	cutShows = 500 * time.Millisecond
)

// Shared reports whether the link is fast and has jammed all the same, so that others must be using it too.
// Its ceiling then holds only repair. All on a channel have the same repair to do at once, but few have a request at any moment.
func (p *Pacer) Shared() bool { return p.Narrow() && p.mayBeShared() }

// mayBeShared leaves out a small fleet, whose links may be slow without having been measured.
func (p *Pacer) mayBeShared() bool { return !p.capacity.slow() && p.self.Listed > 2*feederSize }

// channelFull reports whether the last echoes have all waited, on a link that this gateway could not fill.
func (p *Pacer) channelFull() bool { return p.jam.queued >= queuedEchoes && p.mayBeShared() }

// followChannel takes in a round trip. All on a channel see its one queue, so each finds its part with no word from the others.
func (p *Pacer) followChannel(took, quickest base.Time) {
	j, prompt := &p.jam, took < quickest+promptBy
	if j.quickest = quickest; prompt {
		j.queued = 0
	} else if took > quickest+queuedBy {
		j.queued = min(j.queued, queuedEchoes) + 1
	}
	switch {
	case !p.Shared():
	case prompt && j.ceiling < largestPart:
		j.ceiling *= partRise
	case !prompt && j.amongFragile(): // or it is weather
		j.ceiling = max(min(j.ceiling, largestPart)*partFall, leastCeiling)
	}
}

// hearTry counts the tries that a neighbor has sent in vain before this one. A channel that is offered
// several times its rate lets hardly an echo through, but a try has only half the way to go.
func (p *Pacer) hearTry(e *Edge, nonce uint32) {
	now, missed := p.self.Now, int(nonce&base.TryMask)
	if nonce&^base.TryMask == e.lastTry&^base.TryMask {
		missed = max(missed-int(e.lastTry&base.TryMask)-1, -1) // one that was overtaken is given back
	}
	if missed >= 0 {
		e.lastTry = nonce
	}
	if p.channelFull() && (!p.Narrow() || missed > 0 && now-p.jam.cutAt > cutShows) {
		p.jam.echoed(now, missedPoints*float64(min(missed, jamTries)), true, load(&p.sent, now), load(&p.received, now))
	}
}
