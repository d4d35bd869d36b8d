package merge

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gateway that cannot check the fleet's revocations is given no key, and so is no member. But it runs, and says so under a certificate
// that the fleet trusts. Answers that leave it out are marked for as long as it goes on calling.

const (
	// maxOutsiders are kept apart. Any more share the one range that holds them all.
	maxOutsiders = 32
	// retellAfter is how much longer one must have come to last before the neighbors are told again.
	retellAfter = safety.NextCall / 3
)

// outsider is word of one such gateway, or of the rest.
type outsider struct {
	ids   skipplus.Range
	until base.Time
	// toldUntil is what until was when the neighbors were last told.
	toldUntil base.Time
}

func (o outsider) isRest() bool { return o.ids.From != o.ids.To }

// OnOutsider takes in such a gateway's own word.
func (m *Merge) OnOutsider(id skipplus.ID) {
	m.hearOutsider(skipplus.Only(id), safety.NextCall, netip.AddrPort{})
}

func (m *Merge) hearOutsider(ids skipplus.Range, lasts base.Time, from netip.AddrPort) {
	m.auditOutsiders()
	slot := m.slotFor(ids)
	o := slot.Get()
	if !slot.Held() {
		o = outsider{ids, base.LongAgo, base.LongAgo}
	} else if wider := (skipplus.Range{From: min(o.ids.From, ids.From), To: max(o.ids.To, ids.To)}); wider != o.ids {
		o.ids, o.toldUntil = wider, base.LongAgo
	}
	o.until = max(o.until, m.Self.Now+min(lasts, safety.NextCall))
	if o.until >= o.toldUntil+retellAfter {
		o.toldUntil = o.until
		m.toSome(from, func(*overlay.Neighbor) bool { return true }, func(n *overlay.Neighbor) {
			m.Pacer.Post(pacer.Notices, n.Address, m.wordOfOutsider(o, n))
		})
	}
	slot.Set(o)
}

// slotFor returns the entry that is to hold some ids. It may be new.
func (m *Merge) slotFor(ids skipplus.Range) *base.Checked[outsider] {
	index := func(test func(outsider) bool) int {
		return slices.IndexFunc(m.outsiders, func(c base.Checked[outsider]) bool { return test(c.Get()) })
	}
	i, full := index(func(o outsider) bool { return o.ids == ids }), len(m.outsiders) >= maxOutsiders
	if i < 0 && (full || ids.From != ids.To) {
		i = index(outsider.isRest)
	}
	if i < 0 && full {
		i = 0
	}
	if i < 0 {
		i, m.outsiders = len(m.outsiders), append(m.outsiders, base.Checked[outsider]{})
	}
	return &m.outsiders[i]
}

// wordOfOutsider takes the time of the way off the word, which could otherwise keep itself alive in a circle.
func (m *Merge) wordOfOutsider(o outsider, n *overlay.Neighbor) *wire.Unmerged {
	lasts := max(o.until-m.Self.Now-n.RoundTrip(), 0)
	return &wire.Unmerged{IDs: ends([]skipplus.ID{o.ids.From, o.ids.To}), More: o.isRest(), Outside: true, Seconds: uint16(lasts / time.Second)}
}

// leavesOutOutsider reports whether a list of a range may lack one.
func (m *Merge) leavesOutOutsider(ids skipplus.Range, inList func(skipplus.ID) bool) bool {
	return slices.ContainsFunc(m.outsiders, func(c base.Checked[outsider]) bool {
		o := c.Get()
		common := skipplus.Range{From: max(ids.From, o.ids.From), To: min(ids.To, o.ids.To)}
		return m.Self.Now < o.until && (common.From < common.To || common.From == common.To && !inList(common.From))
	})
}

func (m *Merge) auditOutsiders() {
	m.outsiders = slices.DeleteFunc(m.outsiders, func(c base.Checked[outsider]) bool { return !c.Held() || c.Get().until <= m.Self.Now })
	if len(m.outsiders) == 0 {
		m.outsiders = nil
	}
}
