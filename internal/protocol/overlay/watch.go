package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// Suspect reports whether queries should avoid a neighbor: sooner than it is doubted, as that costs little.
func (n *Neighbor) Suspect(now base.Time) bool {
	return n.Doubted || n.Boot == 0 && !n.Confirmed || n.Challenge.Tries > 1 || n.Challenge.Open() && now < n.ShunnedUntil
}

// EchoTakes is how long an echo of its own may take.
func (n *Neighbor) EchoTakes() base.Time { return n.RoundTrip + n.Slack }

// Watch is what failure detection knows of one neighbor. Only the detector and the Sync exchange write it.
type Watch struct {
	// HeardCounter is that of its newest datagram of any kind, while it is doubted.
	HeardCounter uint32
	Challenge    base.Challenge
	ProbeAt      base.Time
	AddedAt      base.Time
	HeardAt      base.Time
	RoundTrip    base.Time
	// Slack is how long it says that its budget may hold an echo back.
	Slack base.Time
	// FloodedAt is when it last said that its link was full, or was heard while it did not answer.
	FloodedAt base.Time
	// ShunnedUntil keeps queries from it while a probe is out, after a sign that it may be gone.
	ShunnedUntil base.Time
	// Unrest counts the probes since the edge was last in order, for backoff.
	Unrest uint8
	// Confirmed: it has echoed since this gateway last stalled.
	Confirmed bool
	Doubted   bool
	// PresumedDead: its place is being filled, though only a verdict removes it.
	PresumedDead bool
}

func (w *Watch) scramble(s base.Scrambler) {
	*w = Watch{
		HeardCounter: s.Uint32(), Challenge: s.Challenge(), ProbeAt: s.Time(), AddedAt: s.Time(), HeardAt: s.Time(),
		RoundTrip: s.Time(), Slack: s.Time(), FloodedAt: s.Time(), ShunnedUntil: s.Time(),
		Unrest: uint8(s.Uint32()), Confirmed: s.Flag(), Doubted: s.Flag(), PresumedDead: s.Flag(),
	}
}
