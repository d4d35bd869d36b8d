package detector

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// So many strangers are asked to dial back, and so many more must answer by relay than directly. It may have written to some of late.
	dialed, fewestDialedBack = 8, 4
	// checkEvery is the least time between checks, unless the last found a firewall.
	checkEvery = 2 * time.Minute
)

// Firewall finds out whether only replies reach this gateway. Its neighbors would never show that, since it
// writes to them too, yet the answers to its requests come from strangers. So when requests need repeating,
// it asks a few strangers, through a neighbor, to answer both that way and directly.
type Firewall struct {
	parts
	// retries is the count of requests that failed or were repeated, at the last audit.
	retries uint64
	// checkedAt is when the strangers were last asked.
	checkedAt base.Time
	// direct and relayed count the answers since then.
	direct, relayed uint8
}

// audit judges the last check, and starts another if there is cause.
func (f *Firewall) audit(helpers *Helpers, calm bool) {
	closed := int(f.relayed)-int(f.direct) >= fewestDialedBack && !f.pacer.Lossy()
	if closed {
		f.self.Warn(base.WarnRepliesOnly, netip.AddrPort{})
	}
	retries := f.self.Counters.GivenUp + f.self.Counters.Unheard
	failing := retries != f.retries && calm && (f.self.Now-f.checkedAt).Abs() >= checkEvery
	f.retries, f.direct, f.relayed = retries, 0, 0
	hints := f.table.Hints.Entries
	if !closed && !failing || len(hints) == 0 {
		return
	}
	f.checkedAt = f.self.Now
	for tries, asked := 0, 0; tries < 4*dialed && asked < dialed; tries++ {
		stranger := f.table.Hints.Pointer(hints[f.self.Random.IntN(len(hints))])
		if stranger.ID != f.self.ID && f.table.Neighbors.Find(stranger.ID) == nil {
			f.pacer.Post(pacer.Chores, helpers.RelayFor(stranger, true), f.port.Wrap(stranger.Address, &wire.Dial{}))
			asked++
		}
	}
}

// OnDial answers both ways, or counts an answer.
func (f *Firewall) OnDial(from *session.Sender, m *wire.Dial) {
	if !m.Back && !from.Via.IsValid() {
		return
	}
	// A test of the direct way would open the firewall, and no path is needed.
	f.port.DropPath(from.Address)
	switch {
	case !m.Back:
		f.pacer.Post(pacer.Chores, from.Address, &wire.Dial{Back: true})
		f.pacer.Post(pacer.Chores, from.Via, f.port.Wrap(from.Address, &wire.Dial{Back: true}))
	case from.Via.IsValid():
		f.relayed = min(f.relayed, dialed) + 1
	default:
		f.direct = min(f.direct, dialed) + 1
	}
}
