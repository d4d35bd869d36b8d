package report

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// massJoinShare: joins try P6 if there is one for every so many gateways.
const massJoinShare = 10

// NotTried gives the reason for each promise that the run could not have broken. That it held would say nothing.
func (r *Report) NotTried() map[string]string {
	asked := r.Lookups.Count+r.Ranges.Count > 0 || r.Watches != nil
	lastHeal, healed := r.lastFault(scenario.OpHeal)
	_, corrupted := r.lastFault(scenario.OpCorrupt)
	// Overload is over a request a second for each gateway, which is three times the field load.
	overloaded := slices.ContainsFunc(r.Timeline, func(s Second) bool { return s.Requests > r.Gateways })
	massJoins := r.Joins.Count*massJoinShare >= r.Gateways

	reasons := map[string]string{}
	need := func(met bool, reason string, promises ...string) {
		for _, promise := range promises {
			if !met && reasons[promise] == "" && r.ViolationCounts[promise] == 0 {
				reasons[promise] = reason
			}
		}
	}
	need(asked, "nothing was asked", "P1", "P3", "P4", "P8", "P9")
	need(len(r.Faults) > 0 || r.Joins.Count > 0, "there was no fault", "P2", "P8", "P9")
	need(r.repairedAfter(r.lastDisturbance()), "the run ended too soon", "P2")
	need(r.Lookups.HopsMax > 0, "no lookup took a hop", "P3")
	need(r.BytesSent > 0, "nothing was sent", "P5")
	need(massJoins || corrupted || overloaded || healed, "none of them happened", "P6")
	need(healed, "no partition was healed", "P7")
	need(r.repairedAfter(lastHeal), "the run ended too soon", "P7")
	return reasons
}

func (r *Report) lastFault(op scenario.Op) (second int, happened bool) {
	for _, fault := range r.Faults {
		if fault.Op == string(op) {
			second, happened = max(second, fault.TimeS), true
		}
	}
	return second, happened
}

// lastDisturbance is the second of the last fault, leaving out single stops and starts: those of a rollout go on to the end.
func (r *Report) lastDisturbance() (second int) {
	for _, fault := range r.Faults {
		restart := fault.Op == string(scenario.OpStop) || fault.Op == string(scenario.OpStart)
		if !restart || fault.Count > 1 {
			second = max(second, fault.TimeS)
		}
	}
	return second
}

// repairedAfter reports whether the overlay was seen to be exact after a second. If not, and no promise broke, the run ended before the deadline.
func (r *Report) repairedAfter(second int) bool {
	return slices.ContainsFunc(r.Timeline, func(s Second) bool { return s.TimeS > second && s.WrongTables == 0 }) ||
		slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.ToMS > 1000*float64(second+1) && p.RepairMS != nil })
}
