//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const firstHost id = 0xfffffffe00000000

const (
	hostCount, sites = 4, 2

	usualKeepalive, longKeepalive = 25 * time.Second, 5 * time.Minute
	smallPlanMB                   = 50

	// leafDistrict has feeders of leaves alone.
	leafDistrict    id = 0x100 << 48
	leavesPerFeeder    = 10
	// One leaf in askingShare has clients.
	askingShare = 5
)

// The kinds of network that a leaf may be on.
const (
	behindNAT = "NAT"
	onAPN     = "APN"
)

func isHost(i id) bool { return i-firstHost < hostCount }

func siteOf(host id) int { return int(host % sites) }

// leafTerms are a leaf's network and settings. A member has the zero value.
type leafTerms struct {
	Network   string
	Keepalive time.Duration
	PlanMB    int
}

func (t leafTerms) isLeaf() bool { return t.Network != "" }

// addLeaves adds the hosts and the leaves. Two thirds of those lie between members, and the first feeder has none.
// One has a data plan, and a feeder to itself. If some are to be thrifty, a third have the long keep-alive.
func (p *plan) addLeaves(count int, thrifty bool, random *rand.Rand) {
	taken := func(i id) bool { return p.terms[i].isLeaf() || slices.Contains(p.line, i) }
	mixed := slices.DeleteFunc(slices.Clone(p.line), feederOf(p.line[0]).holds)
	p.terms = map[id]leafTerms{}
	for n := range count - 1 {
		i := leafDistrict | id(n/3/leavesPerFeeder+1)<<feederBits
		if n%3 != 0 {
			i = mixed[random.IntN(len(mixed))]
		}
		for taken(i) {
			i++
		}
		terms := leafTerms{Network: []string{behindNAT, onAPN}[n%2], Keepalive: usualKeepalive}
		if thrifty && n%3 == 0 {
			terms.Keepalive = longKeepalive
		}
		p.terms[i] = terms
	}
	p.leaves, p.metered = slices.Sorted(maps.Keys(p.terms)), leafDistrict
	p.terms[p.metered] = leafTerms{behindNAT, usualKeepalive, smallPlanMB}
	for n := range id(hostCount) {
		p.hosts = append(p.hosts, firstHost+n)
	}
	p.all = slices.Sorted(slices.Values(slices.Concat(p.line, p.leaves, p.hosts, []id{p.metered})))
	// A leaf's own requests keep its NAT from forgetting it, so most make none.
	p.askers = slices.Concat(p.line, p.hosts, shuffled(p.leaves, random)[:count/askingShare])
	p.popular = shuffled(p.all, random)
}

func (p *plan) hostsOf(site int) []id {
	return slices.DeleteFunc(slices.Clone(p.hosts), func(i id) bool { return siteOf(i) != site })
}

// fieldSlot is where a host or a leaf runs.
func (p *plan) fieldSlot(i id) int {
	if isHost(i) {
		return hostSlots + 1 + int(i-firstHost)
	}
	at, _ := slices.BinarySearch(p.all, i)
	return map[string]int{behindNAT: natSlots, onAPN: apnSlots}[p.terms[i].Network] + 1 + at
}

// roleOf returns the flags that make a gateway a host or a leaf, or none. A leaf's seeds are a host of each site.
func (f *fleet) roleOf(i id) []string {
	terms := f.fieldTerms[i]
	if isHost(i) {
		return []string{"--host"}
	} else if !terms.isLeaf() {
		return nil
	}
	role := []string{"--leaf", "--keepalive", terms.Keepalive.String()}
	for site := range sites {
		role = append(role, "--seed", slotAddress(hostSlots+1+site))
	}
	if terms.PlanMB > 0 {
		role = append(role, "--monthly-mb", fmt.Sprint(terms.PlanMB))
	}
	return role
}

// aged makes a question accept a leaf that was heard within a keep-alive and the manual's 5 s.
func aged(q question) question {
	return func(origin *agent, about id) (request, string) {
		r, path := q(origin, about)
		r.MaxAge = usualKeepalive + renewalTime
		return r, path + "&max_age=" + r.MaxAge.String()
	}
}
