package join

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// apartness is word that a small fleet was founded without one gateway's seed.
// It goes two hops from that gateway, and so ends when the seed answers.
type apartness struct {
	// own and near are what the neighbors are told: that this is such a gateway, and that it knows one.
	own, near bool
	// heard: a neighbor has said it of itself in this run.
	heard bool
	// source is the last of those. Its word outlasts its run, or the others would meanwhile take the site for the whole fleet.
	source base.Checked[skipplus.ID]
}

// hear takes in a neighbor's word. One that is joining cannot yet tell that it no longer holds.
func (a *apartness) hear(n *overlay.Neighbor, m *wire.Standing) {
	n.Apart.Set(overlay.Apart{Own: m.Apart, Near: m.NearApart})
	switch {
	case m.Apart:
		a.heard = true
		a.source.Set(n.ID)
	case !n.Joining:
		a.forget(n.ID)
	}
}

func (a *apartness) forget(id skipplus.ID) {
	if id == a.source.Get() {
		a.source = base.Checked[skipplus.ID]{}
	}
}

// review tells the neighbors of any change. A founder speaks before it is acknowledged, since the others count as soon as they are.
func (a *apartness) review(j *Join) {
	f, knocks := &j.founding, &j.Contacts.Knocks
	if f.drift.intact() && f.drift.Turn >= wire.LastTurn {
		a.source = base.Checked[skipplus.ID]{} // the site has met its fleet, and the source may never return to say so
	}
	founder := !f.metFleet && j.Self.Now >= f.beganAt+safety.StrandedAfter
	member := j.Self.Joined && (!f.metFleet || a.heard || !knocks.Novice())
	own := !f.counted && (founder || member) && knocks.AnySeedSilent()
	near := !f.counted && (a.source.Held() || slices.ContainsFunc(j.Table.Neighbors, lacksASeed))
	if (own != a.own || near != a.near) && len(j.Table.Neighbors) < safety.SiteSize {
		j.Detector.TellAll(func(*overlay.Neighbor) bool { return true })
	}
	a.own, a.near = own, near
}

func lacksASeed(n *overlay.Neighbor) bool { return n.Apart.Get().Own }
