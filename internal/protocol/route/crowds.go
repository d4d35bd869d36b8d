package route

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Word of a crowd lasts crowdLasts, and is news again once it would last crowdRenewed longer, or the crowd has doubled.
	crowdLasts, crowdRenewed = 45 * time.Second, 30 * time.Second
	// Each gateway adds it to crowdTellings queries, which leaves out under 1% of a fleet.
	crowdTellings = 6
	// A range is made known from knownCollectors on. Fewer ranges cost their members little to turn away.
	knownCollectors = 3
	maxCrowds       = 8
)

// crowds are the ranges for which the whole fleet goes straight to collectors, or each origin would call on a member to learn of those.
// The word rides on queries, so it takes no datagram of its own. No answer rests on it.
type crowds []base.Checked[crowded]

type crowded struct {
	ids        skipplus.Range
	until      base.Time
	collectors uint8
	// tellings is how many more queries are to carry it.
	tellings uint8
}

func (c crowded) holds(now base.Time) bool { return now < c.until && c.until <= now+crowdLasts }

// CollectorsOf returns how many collectors a range is known to have, or zero.
func (r *Router) CollectorsOf(ids skipplus.Range) uint8 {
	for i := range r.crowds {
		if c := r.crowds[i].Get(); c.ids == ids && c.holds(r.Self.Now) {
			return c.collectors
		}
	}
	return 0
}

// NoteCrowd takes a member's word of how many collectors a range needs, which this gateway collects for several.
func (r *Router) NoteCrowd(ids skipplus.Range, collectors uint8) {
	if collectors >= knownCollectors {
		r.learnCrowd(ids, collectors, crowdLasts)
	}
}

// CountCrowd notes one more origin at this collector of a range, and makes their crowd known if it is large.
// Members that are dead or overrun cannot say so, and each origin would look them all up first.
func (r *Router) CountCrowd(ids skipplus.Range, origins *base.Rate) {
	now := r.Self.Now / rangeMemories
	origins.Add(now, float64(max(r.CollectorsOf(ids), 1))) // each of the others has as many
	r.NoteCrowd(ids, collectorsFor(origins, now))
}

// OnCrowd takes in another gateway's word of a crowd.
func (r *Router) OnCrowd(m *wire.Crowd) {
	r.learnCrowd(m.Range, m.Collectors, base.Time(m.Left)*wire.CrowdUnit)
}

func (r *Router) learnCrowd(ids skipplus.Range, collectors uint8, left base.Time) {
	now := r.Self.Now
	news := crowded{ids, now + min(left, crowdLasts), min(collectors, maxCollectors), crowdTellings}
	r.crowds = slices.DeleteFunc(r.crowds, func(kept base.Checked[crowded]) bool {
		c := kept.Get()
		return !c.holds(now) || c.ids == ids && (news.until >= c.until+crowdRenewed || news.collectors >= 2*c.collectors && news.until >= c.until)
	})
	if collectors == 0 || r.CollectorsOf(ids) > 0 {
		return
	}
	r.crowds = append(r.crowds, base.Checked[crowded]{})
	r.crowds[len(r.crowds)-1].Set(news)
	// The largest are kept, and among equals the earliest, or those would push each other out and come back as news.
	slices.SortStableFunc(r.crowds, func(a, b base.Checked[crowded]) int { return int(b.Get().collectors) - int(a.Get().collectors) })
	r.crowds = r.crowds[:min(len(r.crowds), maxCrowds)]
}

// tellCrowds adds the crowds that are news to the query that has just been queued.
func (r *Router) tellCrowds(lane pacer.Lane, to netip.AddrPort) {
	for i := range r.crowds {
		c := r.crowds[i].Get()
		if c.tellings == 0 || !c.holds(r.Self.Now) {
			continue
		}
		c.tellings--
		r.crowds[i].Set(c)
		left := uint8((c.until - r.Self.Now - 1) / wire.CrowdUnit) // rounded down, so that passing it round cannot keep it alive
		r.Pacer.Post(lane, to, &wire.Crowd{Range: c.ids, Collectors: c.collectors, Left: left})
	}
}
