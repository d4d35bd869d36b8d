// Package model checks the rule by which a gateway may be denied, on a few gateways and in every order of events.
//
// Its claims, grants, wills and arrivals are a second, timeless account of packages claims, witness and
// inquest. What an origin concludes from them is decided by the real package proof. Rules holds the
// safeguards and the assumptions, so that each can be taken away to show that it is needed.
package model

import (
	"fmt"
	"slices"
)

// Role is how a gateway starts, and what may happen to it.
type Role uint8

// The roles.
const (
	// Lasting gateways are acknowledged from the start, and never crash.
	Lasting Role = iota
	// Mortal ones are too, but may crash and restart.
	Mortal
	// Newcomers start at any time, and may then crash and restart.
	Newcomer
)

// Fleet is the gateways in id order, and the most faults of each kind in one run.
type Fleet struct {
	Roles             []Role
	Crashes, Restarts uint8
	// Losses counts the notices to witnesses that are lost, or come after the wait for them. Any number of grants may be.
	Losses uint8
}

// Rules says what is taken away. The zero value is the protocol with all its assumptions.
type Rules struct {
	// NoArrival: a joiner has no obituary amended.
	NoArrival bool
	// NoPublishing: it does not wait for shortened claims to reach the witnesses.
	NoPublishing bool
	// NoVerdictWait: it does not wait for those between it and its adjacent neighbor.
	NoVerdictWait bool
	// OneClaimDenies: an origin is content with a claim from one side.
	OneClaimDenies bool

	// OneSideAdmits: the wait for the second side runs out.
	OneSideAdmits bool
	// NearestOnly: an arrival finds the obituary of the nearest dead on each side, and no other.
	NearestOnly bool
	// SilentGranter: a granter that is no neighbor of the joiner may die, and nobody tell its witnesses in time.
	SilentGranter bool
	// HastyHoldDown: a hold-down may end before a living gateway inside the gap has been heard of.
	HastyHoldDown bool
}

// Result is what a search has found.
type Result struct {
	States int
	// Joins and Denies say that some joiner was acknowledged, and some absent id denied by claims. Without, a search proves nothing.
	Joins, Denies bool
	// Counterexample is a shortest run that ends in a false denial, or nil.
	Counterexample []string
}

// Check visits every state that a fleet can reach, or stops at the first in which an acknowledged, running gateway can be denied.
func Check(fleet Fleet, rules Rules) Result {
	m := &machine{Fleet: fleet, Rules: rules, size: gateway(len(fleet.Roles)), verdicts: map[[2]word]bool{}}
	states, parents := []state{m.start()}, []int32{0}
	seen := map[state]struct{}{states[0]: {}}
	var result Result
	for i := 0; i < len(states); i++ {
		s := states[i]
		if denial, found := m.judge(&s, &result); found {
			result.Counterexample = append(m.trace(states, parents, i), denial)
			break
		}
		m.steps(&s, func(next *state, _ step) {
			if _, known := seen[*next]; !known {
				seen[*next] = struct{}{}
				states, parents = append(states, *next), append(parents, int32(i))
			}
		})
	}
	result.States = len(states)
	return result
}

// step names a change of state.
type step struct {
	format   string
	who, how gateway
}

func (m *machine) trace(states []state, parents []int32, at int) (run []string) {
	for ; at > 0; at = int(parents[at]) {
		var taken step
		m.steps(&states[parents[at]], func(next *state, by step) {
			if *next == states[at] {
				taken = by
			}
		})
		run = append(run, fmt.Sprintf(taken.format, m.name(taken.who), m.name(taken.how)))
	}
	slices.Reverse(run)
	return run
}

func (m *machine) name(g gateway) string {
	if g < 0 || g >= m.size {
		return "the end"
	}
	return string('A' + rune(g))
}
