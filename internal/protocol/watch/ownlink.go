package watch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// ownLink tells whether this gateway is in touch with its fleet, without which silence means nothing.
type ownLink struct {
	*Parts
	// heardAt is when another gateway was last heard, answeredAt when one last answered a question, and wokeAt when a stall last ended.
	heardAt, answeredAt, wokeAt base.Time
	// testedAt is when searches last had to wait for a sign that the link works.
	testedAt base.Time
}

// shared reports whether gateways of this process could keep each other company with no link. If they are most of the fleet, they speak for it.
func (l *ownLink) shared() bool { return len(l.Housemates) > 0 && 2*len(l.Housemates) < l.Self.Listed }

func (l *ownLink) housemate(id skipplus.ID) bool {
	_, found := slices.BinarySearch(l.Housemates, id)
	return found
}

// carries reports whether a gateway's datagrams count as a sign of a working link. A housemate's do where there is nobody else to ask, and nobody is missed.
func (l *ownLink) carries(id skipplus.ID) bool {
	return id != l.Self.ID && (!l.shared() || !l.housemate(id) || l.outsider() == nil && !l.CutOff())
}

// outsider returns the neighbor beyond this process that is likely to answer first, if there is any.
func (l *ownLink) outsider() (best *overlay.Neighbor) {
	takes := func(n *overlay.Neighbor) base.Time {
		if n.Doubted() || n.Probing() {
			return base.Never
		}
		return n.EchoTakes()
	}
	for _, n := range l.Table.Neighbors {
		if !l.housemate(n.ID) && (best == nil || takes(n) < takes(best)) {
			best = n
		}
	}
	return best
}

// witness returns the neighbor whose echo tests the link.
func (l *ownLink) witness() *overlay.Neighbor {
	if l.shared() {
		if n := l.outsider(); n != nil {
			return n
		}
	}
	return l.Table.Quickest()
}

// workedAt is when a gateway beyond this process last showed that it hears this one.
func (l *ownLink) workedAt() base.Time {
	latest := l.answeredAt
	for _, n := range l.Table.Neighbors {
		if n.EchoedAt() > latest && l.carries(n.ID) {
			latest = n.EchoedAt()
		}
	}
	return latest
}

// workedSince reports whether the link has carried a try or a question that was sent after a time.
func (l *ownLink) workedSince(triedAt base.Time) bool {
	return l.answeredAt >= triedAt || l.Detector.Own.LinkWorkedSince(triedAt) && (!l.shared() || l.workedAt() >= triedAt)
}

// bearsOut reports whether the link has worked since the members came into doubt, and tests it if not.
// Housemates would otherwise bear out each other's verdicts on the whole fleet.
func (l *ownLink) bearsOut(members memberList) bool {
	if !l.shared() {
		return true
	}
	if workedAt := l.workedAt(); !slices.ContainsFunc(members, func(m *member) bool { return m.doubted() && m.doubtedAt > workedAt }) {
		return true
	}
	if l.testedAt <= l.heardAt {
		l.testedAt = l.Self.Now
		l.Detector.Probe(l.witness())
	}
	return false
}

func (l *ownLink) whyCutOff() string {
	switch {
	case len(l.Table.Neighbors) == 0:
		return string(search.ReasonIsolated)
	case !l.Self.Joined:
		return string(search.ReasonNotJoined)
	case l.Self.Now >= l.deafAt():
		return ReasonDeaf
	case l.Self.Now >= l.muteAt(), l.shared() && l.outsider() == nil && l.CutOff():
		return ReasonUnheard
	}
	return ""
}

// deafAt allows for the time between the probes of an idle overlay, and for a fade.
// It is later than tenure's, since a wide watch takes minutes to fill again. Silence during a stall shows nothing.
func (l *ownLink) deafAt() base.Time {
	return max(l.heardAt+base.AdjacentEvery, l.wokeAt) + l.longestSilence()
}

func (l *ownLink) longestSilence() base.Time {
	return safety.LongestFade + 2*max(l.Pacer.RoundTrip(), l.Self.Round, l.witness().EchoTakes())
}

// muteAt is when nobody will have answered for longer than a fade, since a suspect was first tried. Others may be heard all the same.
// A link that is full explains that, and starting afresh would only add to its load.
func (l *ownLink) muteAt() base.Time {
	since := base.Never
	for _, n := range l.Table.Neighbors {
		if triedAt := n.Challenge().FirstAt; n.Doubted() && n.Probing() && !l.workedSince(triedAt) {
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
	l.Detector.Probe(l.witness())
	return l.deafAt()
}
