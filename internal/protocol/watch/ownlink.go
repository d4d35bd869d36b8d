package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// ownLink tells whether this gateway is in touch with its fleet, without which silence means nothing.
type ownLink struct {
	*Parts
	// heardAt is when another gateway was last heard, answeredAt when one last answered a question, and wokeAt when a stall last ended.
	heardAt, answeredAt, wokeAt base.Time
}

func (l *ownLink) whyCutOff() string {
	switch {
	case len(l.Table.Neighbors) == 0:
		return string(search.ReasonIsolated)
	case !l.Self.Joined:
		return string(search.ReasonNotJoined)
	case l.Self.Now >= l.deafAt():
		return ReasonDeaf
	case l.Self.Now >= l.muteAt():
		return ReasonUnheard
	}
	return ""
}

// deafAt allows for the time between the probes of an idle overlay, and for a fade.
// It is later than tenure's, since a wide watch takes minutes to fill again.
func (l *ownLink) deafAt() base.Time {
	return l.heardAt + base.AdjacentEvery + l.longestSilence()
}

func (l *ownLink) longestSilence() base.Time {
	return safety.LongestFade + 2*max(l.Pacer.RoundTrip(), l.Self.Round, l.Table.Quickest().EchoTakes())
}

// muteAt is when nobody will have answered for longer than a fade, since a suspect was first tried. Others may be heard all the same.
// A link that is full explains that, and starting afresh would only add to its load.
func (l *ownLink) muteAt() base.Time {
	since := base.Never
	for _, n := range l.Table.Neighbors {
		if triedAt := n.Challenge().FirstAt; n.Doubted() && n.Probing() && l.answeredAt < triedAt && !l.Detector.Own.LinkWorkedSince(triedAt) {
			since = min(since, triedAt+n.EchoTakes())
		}
	}
	if since == base.Never || l.Pacer.Flooded() {
		return base.Never
	}
	return since + l.longestSilence() + l.Self.Lag
}

// inQuestion reports whether the link is to be tested at a try of a question. Hearing others does not show that they hear this gateway.
func (l *ownLink) inQuestion(turn int, gap, askedAt base.Time) bool {
	return turn > 0 && l.Self.Now-l.heardAt > gap || turn == 1 && l.answeredAt < askedAt
}

// listen tests the link when it has been quiet for long, which it may be just because the adjacent neighbors are slow.
// It returns when to look again.
func (l *ownLink) listen() base.Time {
	if quietAt := l.heardAt + base.AdjacentEvery*5/4; l.Self.Now < quietAt {
		return quietAt
	}
	l.Detector.Probe(l.Table.Quickest())
	return l.deafAt()
}
