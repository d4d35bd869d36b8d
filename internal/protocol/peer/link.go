package peer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// delayWindow is how long the quickest round trip is remembered, at least.
const delayWindow = 10 * time.Second

// OwnLink is what the echoes of all peers together show of this gateway's own link.
type OwnLink struct {
	// Challenges that were sent from since to until have been echoed, with no long pause between them.
	since, until base.Time
	// droppedAt is when it was last full and losing datagrams.
	droppedAt base.Time
	// least holds the quickest round trip of the window that began at windowAt, and of the one before.
	least    [2]base.Time
	windowAt base.Time
}

// NewOwnLink returns a link that has yet to be proved.
func NewOwnLink(now base.Time) OwnLink {
	return OwnLink{since: now, until: now, droppedAt: base.LongAgo, windowAt: now}
}

// Echoed notes the echo of a try that was sent at this time. Tries over longestPause apart prove nothing of the time between.
func (l *OwnLink) Echoed(sentAt, longestPause base.Time) {
	if sentAt > l.until+longestPause {
		l.since = sentAt
	}
	l.until = max(l.until, sentAt)
}

// Dropped notes that the link is losing too much for silence to mean anything.
func (l *OwnLink) Dropped(now base.Time) { l.droppedAt = now }

// WorkedAfter reports whether anybody has echoed a try that was sent after this time.
func (l *OwnLink) WorkedAfter(at base.Time) bool { return l.until > at }

// Measured takes in a round trip.
func (l *OwnLink) Measured(now, roundTrip base.Time) {
	if now >= l.windowAt+delayWindow {
		l.least, l.windowAt = [2]base.Time{0, l.least[0]}, now
	}
	if l.least[0] == 0 || roundTrip < l.least[0] {
		l.least[0] = roundTrip
	}
}

// Delay is the quickest round trip of late, or zero. Slow peers do not add to it.
func (l *OwnLink) Delay() base.Time {
	if l.least[1] == 0 {
		return l.least[0]
	}
	return min(l.least[0], l.least[1])
}

// Audit pulls the times back into their range.
func (l *OwnLink) Audit(now base.Time) {
	l.droppedAt = min(l.droppedAt, now)
	l.since, l.until, l.windowAt = min(l.since, now), min(l.until, now), min(l.windowAt, now)
}

// ForgetJunk cannot wait for the audit, since every deadline is derived from the delay.
func (l *OwnLink) ForgetJunk(now base.Time) {
	if min(l.least[0], l.least[1]) < 0 || max(l.least[0], l.least[1]) > longestRoundTrip || l.until > now {
		*l = NewOwnLink(now)
	}
}
