package merge

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Accompany tells a joiner what this gateway marks. That is no new call, or a rollout would keep the word alive.
func (m *Merge) Accompany(n *overlay.Neighbor) {
	if !n.Joining || !m.Self.Joined {
		return
	}
	for _, c := range m.outsiders {
		if c.Held() {
			m.Port.Put(m.wordOfOutsider(c.Get(), n))
		}
	}
	all, until := doubt{}, m.Self.Now
	add := func(d *doubt) {
		if m.weigh(d) == Marked {
			all.widen(wire.Fleet{IDs: d.word.IDs, More: d.wide})
			until = max(until, d.heardUntil.Get())
		}
	}
	add(&m.inherited)
	for i := range m.doubts {
		add(&m.doubts[i])
	}
	if len(all.word.IDs) > 0 {
		m.Port.Put(&wire.Unmerged{IDs: all.word.IDs, More: all.wide, Seconds: uint16((until - m.Self.Now) / time.Second)})
	}
}

// OnUnmerged takes that in.
func (m *Merge) OnUnmerged(from netip.AddrPort, word *wire.Unmerged) {
	if ids := word.IDs; word.Outside && len(ids) > 0 {
		m.hearOutsider(skipplus.Range{From: ids[0], To: ids[len(ids)-1]}, time.Duration(word.Seconds)*time.Second, from)
		return
	}
	d, now := &m.inherited, m.Self.Now
	if d.listed == nil || now >= d.heardUntil.Get() {
		*d = doubt{listed: func(id skipplus.ID) bool { return m.Roster.Saved().Known.Has(id) }, firstAt: now}
	}
	d.widen(wire.Fleet{IDs: word.IDs, More: word.More})
	d.heardUntil.Set(max(d.heardUntil.Get(), now+min(time.Duration(word.Seconds)*time.Second, safety.LongestCall)))
}
