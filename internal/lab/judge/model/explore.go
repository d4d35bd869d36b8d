// Package model checks, on a few gateways and in every order of events, that no acknowledged gateway is denied.
//
// It restates packages tenure and roster without a clock, and takes ranges from the real skipplus.Walk.
// A message that is lost is a step that is not taken. A wait may end at any moment that its assumption allows.
// Each clause of the design and each assumption can be taken away, to show that it is needed.
package model

import (
	"iter"
	"math/bits"
	"slices"
	"strings"
)

// Result is what a search has found.
type Result struct {
	States int
	// Answers says that in some state an absent id could be denied, and Joins that some joiner was acknowledged.
	// A search that shows neither proves nothing.
	Answers, Joins bool
	// Counterexample is a shortest run that ends in a false denial, or nil.
	Counterexample []string
}

// system is a state machine.
type system[S comparable] interface {
	// steps shows each state that can follow. The pointer is valid only during the call.
	steps(from *S, next func(*S, step))
	// judge notes what a state shows, and returns the false denial that it allows, if any.
	judge(s *S, result *Result) (denial step)
}

// step names an event. In its text, X and Y stand for two gateways.
type step struct {
	text string
	x, y int
}

func (s step) String() string {
	return strings.NewReplacer("X", string(rune('a'+s.x)), "Y", string(rune('a'+s.y))).Replace(s.text)
}

// explore visits every state, the nearest first, or stops at the first that allows a false denial.
func explore[S comparable](m system[S], start S) (result Result) {
	states, parents, seen := []S{start}, []int32{0}, map[S]struct{}{start: {}}
	for i := 0; i < len(states); i++ {
		if denial := m.judge(&states[i], &result); denial.text != "" {
			result.Counterexample = append(retrace(m, states, parents, i), denial.String())
			break
		}
		m.steps(&states[i], func(next *S, _ step) {
			if *next == states[i] {
				return
			}
			if _, known := seen[*next]; !known {
				seen[*next] = struct{}{}
				states, parents = append(states, *next), append(parents, int32(i))
			}
		})
	}
	result.States = len(states)
	return result
}

func retrace[S comparable](m system[S], states []S, parents []int32, at int) (run []string) {
	for ; at > 0; at = int(parents[at]) {
		var taken step
		m.steps(&states[parents[at]], func(next *S, by step) {
			if *next == states[at] {
				taken = by
			}
		})
		run = append(run, taken.String())
	}
	slices.Reverse(run)
	return run
}

// set holds gateways by their places in id order.
type set uint8

func only(g int) set { return 1 << g }

func (s set) has(g int) bool { return s&only(g) != 0 }

func (s set) len() int { return bits.OnesCount8(uint8(s)) }

func (s *set) put(g int, in bool) {
	if *s &^= only(g); in {
		*s |= only(g)
	}
}

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s != 0 && yield(bits.TrailingZeros8(uint8(s))) {
			s &= s - 1
		}
	}
}
