package register

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A leaf may lose power together with its host, as a member may with its neighbors. But a host has too many leaves for a sighting of each.
// So one unended sighting stands for all that had a lease, and raises the same doubts. A lease proves no run, so it raises nothing but doubts.

// maxEarlierLeases is for how many runs of a host it keeps the leaves that have not come since.
const maxEarlierLeases = 4

// Leases are the leaves that a host held at a moment, and that were not retired.
type Leases struct {
	Moment
	// Apart and OverBy are as in [Facts], and NextSave as in [Witnessed]. OverBy is zero for those of the run that saves them.
	Apart    bool
	OverBy   Moment
	NextSave time.Duration
	// IDs are in order.
	IDs []skipplus.ID
}

func (l Leases) sightingOf(id skipplus.ID) Sighting {
	return Sighting{id, l.Moment, Facts{Apart: l.Apart, OverBy: l.OverBy}}
}

func (l Leases) lacksSomeOf(other Leases) bool {
	return slices.ContainsFunc(other.IDs, func(id skipplus.ID) bool {
		_, found := slices.BinarySearch(l.IDs, id)
		return !found
	})
}

func (r *Retirements) leased() []skipplus.ID {
	if r.Leased == nil {
		return nil
	}
	return r.Leased()
}

// witnessedLeases returns this run's, and what is left of earlier runs'.
func (r *Retirements) witnessedLeases() (present Leases, earlier []Leases) {
	leased := r.leased()
	r.dropLeasedAgain(leased)
	for _, l := range r.earlierLeases {
		l.OverBy = r.overBy(l.sightingOf(0))
		earlier = append(earlier, l)
	}
	isRetired := func(id skipplus.ID) bool { return IsRetired(r.table.Get(id).Version) }
	if leased = slices.DeleteFunc(leased, isRetired); len(leased) > 0 {
		present = Leases{Moment: r.timeline.momentOf(r.Self.Now), Apart: r.lacksMajority(), IDs: leased}
	}
	return present, earlier
}

func (r *Retirements) recallLeases(earlier Witnessed) {
	all := slices.Concat([]Leases{earlier.Leases}, earlier.EarlierLeases)
	all = slices.DeleteFunc(all, func(l Leases) bool { return len(l.IDs) == 0 })
	r.setEarlierLeases(all[:min(len(all), maxEarlierLeases)])
}

// setEarlierLeases keeps a check beside them, since a lease that is junk would undo a retirement for good.
func (r *Retirements) setEarlierLeases(all []Leases) {
	r.earlierLeases, r.leasesCheck = all, checkOfLeases(all)
}

func checkOfLeases(all []Leases) (check base.Check) {
	type link struct {
		before   base.Check
		seen     Sighting
		nextSave time.Duration
	}
	for _, l := range all {
		for _, id := range l.IDs {
			check = base.CheckOf(link{check, l.sightingOf(id), l.NextSave})
		}
	}
	return check
}

// dropLeasedAgain leaves those to this run's own word.
func (r *Retirements) dropLeasedAgain(leased []skipplus.ID) {
	r.dropEarlierLeases(func(_ Leases, id skipplus.ID) bool {
		_, found := slices.BinarySearch(leased, id)
		return found
	})
}

// dropEarlierLeases also drops junk. It changes no list that a save may be writing.
func (r *Retirements) dropEarlierLeases(goes func(Leases, skipplus.ID) bool) {
	if r.leasesCheck != checkOfLeases(r.earlierLeases) {
		r.earlierLeases = nil
	}
	var left []Leases
	for _, l := range r.earlierLeases[:min(len(r.earlierLeases), maxEarlierLeases)] {
		ids := slices.DeleteFunc(slices.Clone(l.IDs), func(id skipplus.ID) bool { return goes(l, id) })
		if len(ids) > 0 {
			l.IDs = ids
			left = append(left, l)
		}
	}
	r.setEarlierLeases(left)
}

// listLeased undoes each retirement that such a lease may have outlasted, once any word about it has had time to come.
func (r *Retirements) listLeased() {
	if len(r.earlierLeases) == 0 {
		return
	}
	r.dropLeasedAgain(r.leased())
	r.dropEarlierLeases(func(l Leases, id skipplus.ID) bool {
		held := r.table.Get(id)
		return IsRetired(held.Version) && r.wasBackBefore(l.sightingOf(id), held)
	})
	if !r.Self.Joined || r.awaitsWords() {
		return
	}
	for _, l := range r.earlierLeases {
		for _, id := range l.IDs {
			held := r.table.Get(id)
			if IsRetired(held.Version) && r.mayHaveOutlasted(outlived{Sighting: l.sightingOf(id), nextSave: l.NextSave}, held) {
				r.listAgain(held)
			}
		}
	}
}

func (r *Retirements) mayHaveOutlasted(o outlived, retirement Entry) bool {
	made, _ := momentOf(retirement)
	beside := r.mayFollowBeside(sighting{Sighting: o.Sighting, at: -maxTicks}, retirement)
	beside = beside && !r.lacksMajority() && !r.beganAfterNextSave(made, o)
	return o.surelyAfter(made) || r.beforeNextSave(o, retirement) || r.unseenByMaker(o, retirement) || beside
}
