package lives

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// never is later than any play ends.
const never = 1000 * time.Hour

// run is one boot of a box.
type run struct {
	box    *sim.Node
	number uint32
	// keepalive is zero for a member.
	keepalive time.Duration
	// addresses are all that an answer may give, and the last is the present one.
	addresses []netip.AddrPort
	// It began, was acknowledged and ended at these times, or never.
	began, joined, ended time.Duration
	// reason is what a down would say of its end.
	reason string
}

func (r *run) isLeaf() bool { return r.keepalive > 0 }

// place is one id, and the boxes that may have it.
type place struct {
	id                  skipplus.ID
	leaf, clone, member *sim.Node
	runs                []*run
	// changedAt is when a run last began, joined, moved or ended.
	changedAt time.Duration
	// decidedAt is when it was last retired, or that undone, or never. With unsure, that request was not confirmed.
	decidedAt       time.Duration
	retired, unsure bool
}

func (p *place) where(chosen func(*run) bool) []*run {
	return slices.DeleteFunc(slices.Clone(p.runs), func(r *run) bool { return !chosen(r) })
}

func (p *place) running() []*run { return p.where(func(r *run) bool { return r.ended == never }) }

// during returns the runs that may have answered at some time of a stretch. A member says goodbye for a moment.
func (p *place) during(from, to time.Duration) []*run {
	return p.where(func(r *run) bool { return r.began <= to && r.ended+time.Second >= from })
}

// joinedThrough reports whether some run was acknowledged for all of a stretch.
func (p *place) joinedThrough(from, to time.Duration) bool {
	return len(p.where(func(r *run) bool { return r.joined <= from && r.ended >= to })) > 0
}

func (p *place) numbered(number uint32) *run {
	for _, r := range p.runs {
		if r.number == number {
			return r
		}
	}
	return nil
}

// mayHaveEndedFor reports whether a run, or one that has ended since it began, did so for a reason.
func (p *place) mayHaveEndedFor(told *run, reason string, by time.Duration) bool {
	return reason == watch.ReasonSilent || len(p.where(func(r *run) bool {
		return r.reason == reason && r.ended <= by && r.ended >= told.began
	})) > 0
}

// leasesEnd returns by when every run that has ended is denied, by L3. A goodbye may have missed a site.
func (p *place) leasesEnd() (end time.Duration) {
	const slowest = 220 * time.Second
	for _, r := range p.runs {
		if r.isLeaf() && r.ended != never {
			end = max(end, r.ended+r.keepalive+slowest)
		}
	}
	return end
}
