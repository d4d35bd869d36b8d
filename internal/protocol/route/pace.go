package route

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

const (
	// A neighbor heard within justHeard is not probed on another gateway's doubt.
	justHeard = 400 * time.Millisecond
)

// pace tells the slow from the silent, for this gateway's own link and for its neighbors.
type pace struct {
	self     *base.Self
	link     *pacer.Pacer
	detector *detector.Detector
}

// onPoorLink reports a link that is slow in both senses. One that only takes long has the bandwidth to open a range.
func (p pace) onPoorLink() bool {
	return !p.self.Thrifty() && p.link.RoundTrip() > base.SlowRoundTrip && (p.link.OnSlowLink() || p.link.Timeout(0) > 3*p.link.RoundTrip()/2 && !p.link.Lossy())
}

// strapped reports whether this gateway's link is slow and has no room to spare. It then keeps what it has for its own word.
func (p pace) strapped() bool {
	return p.link.RoundTrip() > base.SlowRoundTrip && (p.link.Flooded() || p.link.OnSlowLink() && p.link.Waiting(pacer.Queries) > p.link.Budget()/2)
}

// silent reports whether it is so long since a neighbor was heard that it may have died meanwhile.
func (p pace) silent(n *overlay.Neighbor) bool {
	return p.self.Now-n.HeardAt > justHeard && p.detector.Overdue(n)
}

// slow reports whether a neighbor answers, but takes much longer over it than this gateway's others.
func (p pace) slow(n *overlay.Neighbor) bool {
	return !n.Doubted() && n.EchoTakes() > base.SlowRoundTrip+p.link.RoundTrip()
}

// verdictIn is how long a neighbor has left at least, if it stays silent.
func (p pace) verdictIn(n *overlay.Neighbor) base.Time {
	if !n.Challenge.Open() {
		return base.MinSilence
	}
	return min(p.detector.VerdictAt(n)-p.self.Now, base.MinSilence)
}
