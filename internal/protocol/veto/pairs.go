package veto

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// mostPairs have room for the inquests into a few dozen feeders.
const mostPairs = 64

// pair is two gateways that reach each other only through this one, and last proved so at a time.
//
// A default budget has room for the inquests into less than a feeder. So a center shares them out among many pairs, of which any will do.
type pair struct {
	ends [2]netip.AddrPort
	at   base.Time
}

// pairsAfforded is how many default budgets this gateway has. An end is taken to have one.
func (v *Inquests) pairsAfforded() int {
	return min(max(v.Self.Budget/base.DefaultBudget, 1), mostPairs)
}

// notePair follows a proof.
func (v *Inquests) notePair(near, far netip.AddrPort) {
	v.noteEnds(near, far)
	p := pair{[2]netip.AddrPort{near, far}, v.Self.Now}
	if i := v.findPair(p.ends); i >= 0 {
		v.proved[i] = p
	} else if most := v.pairsAfforded(); most > 1 && len(v.proved) < most {
		v.proved = append(v.proved, p)
	}
}

func (v *Inquests) findPair(ends [2]netip.AddrPort) int {
	return slices.IndexFunc(v.proved, func(p pair) bool { return p.ends == ends })
}

// dropLapsedPairs also drops junk.
func (v *Inquests) dropLapsedPairs() {
	v.proved = slices.DeleteFunc(v.proved, func(p pair) bool { return (v.Self.Now - p.at).Abs() > safety.VetoLasts })
}

// chooseEnds gives an inquest the two that try its subject. It keeps those for as long as they go on proving the tie.
func (v *Inquests) chooseEnds(q *inquest) {
	if v.findPair(q.ends) >= 0 {
		return
	}
	ends := v.ends
	if len(v.proved) > 0 {
		ends = v.proved[v.Self.Random.IntN(len(v.proved))].ends
	}
	if ends != q.ends {
		q.ends, q.endsAt = ends, [2]base.Time{base.LongAgo, base.LongAgo}
	}
}
