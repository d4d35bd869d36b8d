package veto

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

const (
	// reviewEvery is how often open disputes are looked at.
	reviewEvery = 250 * time.Millisecond
	// fewTold are handed a veto by the gateway that lodges it, whose link may be narrow. They pass it on.
	fewTold = 4
	// They take one part of the budget in budgetPart at most.
	budgetPart = 4
)

// Review follows the disputes, and lodges the vetoes that are due. Those go before all else, since the accusations may fill the link.
func (v *Vetoes) Review(share pacer.Share) {
	now := v.Self.Now
	v.hand()
	v.mayday()
	v.reviewLoad()
	if len(v.disputes) == 0 || !v.Pacer.MaySend(min(v.reviewedAt, now)+reviewEvery, share) {
		return
	}
	v.reviewedAt = now
	v.Self.RepairBy(now + reviewEvery)
	open := v.disputes[:0]
	for _, d := range v.disputes {
		if v.follow(&d) {
			open = append(open, d)
		}
	}
	v.disputes = open
	v.reviewSides()
	v.lodge()
}

// lodge sends the vetoes that the disputes call for, at once for a new one, and then as often as they must be renewed.
func (v *Vetoes) lodge() {
	var upheld []*dispute
	every := safety.VetoEvery
	for i := range v.disputes {
		if d := &v.disputes[i]; d.upheld && v.Self.Now-d.at < safety.Patience && v.hears(d, v.Table.Neighbors.Find(d.id)) {
			if upheld = append(upheld, d); !d.lodged {
				every = 2 * reviewEvery
			}
		}
	}
	if v.unpaced() {
		every = 3 * reviewEvery
	}
	// Vetoes must leave a small budget room for the repair that ends them.
	every = max(every, v.Pacer.Takes(fewTold*budgetPart))
	if len(upheld) == 0 || (v.Self.Now-v.lodgedAt).Abs() < every {
		return
	}
	v.lodgedAt = v.Self.Now
	v.Self.Random.Shuffle(len(upheld), func(i, j int) { upheld[i], upheld[j] = upheld[j], upheld[i] }) // all who complain are told in turn
	for _, d := range upheld {
		d.lodged = true
	}
	// Nobody who misses a near neighbor need be in sight, so a bridge names all that it hears.
	bridged := v.pairs(v.isBlocked) >= splitPairs
	sides := v.pairs(v.isHeard) >= splitPairs
	all := sides || v.Bridging() && (v.swamped() || v.weak() && len(upheld) >= splitPairs)
	told := v.toTell(upheld, all)
	ids := v.toName(upheld, all, sides && v.weak() && !v.swamped())
	if bridged && v.Table.BesideOlder() {
		v.Detector.Helpers.Wall.Raise()
	}
	v.untold, v.word = told, wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Bridged: bridged, Named: ids}
	// If it reaches them by relay, the link that is full is another's.
	relayed := v.count(func(n *overlay.Neighbor) bool { return v.Port.Relays(n.Address) })
	if v.swamped() && 2*relayed < len(upheld) {
		v.word.Lasts = wire.SpanOf(safety.LongestVeto) // it may not get to renew that in time
	}
	if v.unpaced() {
		v.Pacer.Hush(reviewEvery) // the next review hands it to a queue that has drained
		return
	}
	v.hand()
}

// toName returns the neighbors in dispute that are heard, or all that are. It has them probed for the next renewal.
// On a slow link the echoes would come after the verdicts, so those that nobody misses may be named untried.
func (v *Vetoes) toName(upheld []*dispute, all, untried bool) (ids []wire.Named) {
	for _, n := range v.Table.Neighbors {
		d, heardAt := v.disputeOver(n.ID), n.HeardAt()
		if !all && !slices.Contains(upheld, d) {
			continue
		}
		if v.refresh(n); d != nil {
			heardAt = max(heardAt, d.heardAt)
		}
		trusted := untried && d == nil && !n.Missing(v.Self.Now)
		if trusted {
			heardAt = max(heardAt, v.Self.Now-safety.VetoEvery)
		}
		if all && v.unpaced() && !n.PresumedDead() {
			trusted, heardAt = true, v.Self.Now // its tries are dropped here, and no verdict waits for this link
		}
		if len(ids) < maxNamed && (trusted || v.answers(n) || d != nil && v.hears(d, n)) {
			ids = append(ids, wire.Named{ID: n.ID, Ago: wire.SpanOf(v.Self.Now - heardAt)})
		}
	}
	return ids
}

// toTell returns a few gateways to hand a veto to: those that complain, and if there are two sides, those on the other too.
func (v *Vetoes) toTell(upheld []*dispute, bothSides bool) (told []netip.AddrPort) {
	most := fewTold
	if bothSides && v.Pacer.Takes(2*fewTold*budgetPart) < safety.VetoEvery {
		most = 2 * fewTold
	}
	tell := func(address netip.AddrPort) {
		if len(told) < most && base.Usable(address) && !slices.Contains(told, address) {
			told = append(told, address)
		}
	}
	for _, d := range upheld {
		n := v.Table.Neighbors.Find(d.id)
		if tell(d.by.Address); bothSides {
			tell(n.Address)
		}
	}
	// Those may be few, or gone. So others are told too who should hold one.
	for _, i := range v.Self.Random.Perm(len(v.Table.Neighbors)) {
		n := v.Table.Neighbors[i]
		if !n.PresumedDead() && v.weak() && (bothSides || n.ID != upheld[0].id && v.Table.Selects(n, v.Table.Neighbors.Find(upheld[0].id))) {
			tell(n.Address)
		}
	}
	return told
}

// hand sends the veto that was last lodged, as far as the gate has room. It waits behind nothing, since the accusations may fill the link.
func (v *Vetoes) hand() {
	for len(v.untold) > 0 && v.Pacer.MaySend(v.Self.Now, pacer.Echoes) {
		to := v.untold[0]
		if v.untold = v.untold[1:]; base.Usable(to) {
			v.Port.Begin()
			v.Port.Put(v.wordFor(to, &v.word))
			v.Pacer.Send(to, pacer.Echoes)
		}
	}
}

// unpaced reports whether this gateway has just become a bridge on a link that is full, and whose rate it has yet to learn.
// Its own queue then has room only for the smallest datagrams.
func (v *Vetoes) unpaced() bool {
	return v.swamped() && !v.Pacer.Slowed() && v.Bridging() && v.Self.Now < v.bridgingSince+safety.Verdict
}

// mayday has a gateway whose neighbors are nearly all silent ask the rest for a veto on its own id.
// That word crosses a slow link twice, where the answer to a call crosses it four times.
func (v *Vetoes) mayday() {
	if !v.Self.Joined || !v.Detector.Doubting() || 4*v.missing() < 3*len(v.Table.Neighbors) {
		return
	}
	var ways []*overlay.Neighbor
	for _, n := range v.Table.Neighbors {
		if !n.Doubted() {
			ways = append(ways, n)
		}
	}
	if len(ways) == 0 || len(ways) > fewTold {
		return
	}
	if (v.Self.Now - v.maydayAt).Abs() >= safety.VetoEvery/2 {
		v.maydayAt = v.Self.Now
		for _, way := range ways {
			v.post(way.Address, only(v.Self.ID))
		}
	}
	v.Self.RepairBy(v.maydayAt + safety.VetoEvery/2)
}

// onMayday takes a neighbor's own word that most others miss it.
func (v *Vetoes) onMayday(id skipplus.ID) {
	if d := v.begin(id); d != nil {
		d.at, d.upheld = v.Self.Now, true
	}
}

// missing counts the neighbors that have left a try unanswered.
func (v *Vetoes) missing() int {
	return v.count(func(n *overlay.Neighbor) bool { return n.Missing(v.Self.Now) })
}

func (v *Vetoes) count(passes func(*overlay.Neighbor) bool) (count int) {
	for _, n := range v.Table.Neighbors {
		if passes(n) {
			count++
		}
	}
	return count
}
