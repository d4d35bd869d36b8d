//go:build linux

package main

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"
)

type status struct {
	pointer
	Bits      id        `json:"bits"`
	Joined    bool      `json:"joined"`
	Stable    bool      `json:"stable"`
	Neighbors []pointer `json:"neighbors"`
	Temporary int       `json:"temporary"`
	Budget    struct {
		Peak int `json:"peak"`
	} `json:"budget"`
	Warnings []warning `json:"warnings"`
}

type warning struct {
	Code string `json:"code"`
}

// findings are the differences between a fleet and SKIP+, a line for each gateway.
type findings struct {
	wrong     []string // A wrong or missing neighbor, or a wrong word about itself.
	unsettled []string // The right neighbors, but not joined, not stable or with temporary pointers.
	crowded   []string // More neighbors than 6·log2 n, as SKIP+ demands, but no warning.
}

// compare holds the statuses of the live gateways against the oracle.
func compare(live []pointer, statuses []status) findings {
	addresses, ids := map[id]string{}, make([]id, len(live))
	for i, p := range live {
		addresses[p.ID], ids[i] = p.Address, p.ID
	}
	oracle := skipPlus(ids, bitsOf)
	var f findings
	for i, s := range statuses {
		var want []pointer
		for _, neighbor := range oracle[ids[i]] {
			want = append(want, pointer{neighbor, addresses[neighbor]})
		}
		switch missing, extra := without(want, s.Neighbors), without(s.Neighbors, want); {
		case s.pointer != live[i] || uint64(s.Bits) != bitsOf(ids[i]):
			f.wrong = append(f.wrong, fmt.Sprintf("%v calls itself %v, with bits %v", live[i], s.pointer, s.Bits))
		case len(missing) > 0 || len(s.Neighbors) != len(want):
			f.wrong = append(f.wrong, fmt.Sprintf("%v lacks %v and should not have %v", s.ID, missing, extra))
		case !s.Joined || !s.Stable || s.Temporary > 0:
			f.unsettled = append(f.unsettled, fmt.Sprintf("%v: joined %t, stable %t, %d temporary", s.ID, s.Joined, s.Stable, s.Temporary))
		case float64(len(want)) > 6*math.Log2(float64(len(live))) && !slices.Contains(s.Warnings, warning{"high_degree"}):
			f.crowded = append(f.crowded, fmt.Sprintf("%v has %d neighbors and does not warn", s.ID, len(want)))
		}
	}
	return f
}

func without(these, those []pointer) []pointer {
	return slices.DeleteFunc(slices.Clone(these), func(p pointer) bool { return slices.Contains(those, p) })
}

// survey asks every live member for its status. One that does not answer shows as wrong.
func (f *fleet) survey() findings {
	agents := f.members()
	live, statuses := make([]pointer, len(agents)), make([]status, len(agents))
	each(agents, func(i int, a *agent) {
		live[i] = a.pointer
		if _, err := call(http.MethodGet, a.api, "/v1/status", nil, &statuses[i]); err != nil {
			statuses[i] = status{pointer: pointer{Address: err.Error()}}
		}
		if peak := statuses[i].Budget.Peak; peak > roundDatagrams && !isHost(a.ID) {
			f.saw("P5", "%v reports a round of %d datagrams", a.ID, peak)
		}
	})
	return compare(live, statuses)
}

const surveyGap = 500 * time.Millisecond

// awaitRepair surveys until the fleet is exact twice in a row, or its time is up.
func (f *fleet) awaitRepair(p *phase) {
	for p.Repaired = never; p.Repaired != never || f.now() < p.Faults.To+repairLimit(f.rec.Gateways); time.Sleep(surveyGap) {
		found := f.survey()
		switch amiss := slices.Concat(found.wrong, found.unsettled); {
		case len(amiss) > 0:
			p.Repaired, p.Setbacks = never, append(p.Setbacks, setback{f.now(), len(found.wrong), len(found.unsettled), amiss[0]})
		case p.Repaired != never:
			return
		default:
			p.Repaired = f.now()
		}
	}
}

// watchCalm demands that a repaired fleet keeps exactly its neighbors.
func (f *fleet) watchCalm(until time.Duration) {
	var found findings
	for ; f.now() < until; time.Sleep(surveyGap) {
		if found = f.survey(); len(found.wrong) > 0 {
			f.saw("P2", "left SKIP+ without a fault: %d gateways, such as %s", len(found.wrong), found.wrong[0])
		}
	}
	for _, line := range found.crowded {
		f.saw("P3", "%s", line)
	}
}
