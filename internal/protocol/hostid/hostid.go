// Package hostid holds the arithmetic of hosts' ids: which leaves a host serves, in which site, and
// in which order a leaf ranks its hosts.
//
// A host's id is fffffffe PPPP LL NN. It serves the ids that share the first LL bits, from 0 to 16, of PPPP.
// The lowest bit of NN is its site.
package hostid

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// Sites is how many there are.
	Sites = 2
	// PerSite is the most hosts of one site that serve a leaf. If more could, the leaf's ranking picks them.
	PerSite = 4

	longestPrefix = 16
)

// Reserved holds the ids of all hosts.
var Reserved = skipplus.Prefix(0xfffffffe<<32, 32)

// Valid reports whether a host may have this id.
func Valid(id skipplus.ID) bool {
	prefix, length := region(id)
	return Reserved.Contains(id) && length <= longestPrefix && prefix<<length == 0
}

func region(host skipplus.ID) (prefix skipplus.ID, length int) {
	return host >> 16 << 48, int(uint8(host >> 8))
}

// Serves reports whether a leaf lies in a host's region.
func Serves(host, leaf skipplus.ID) bool {
	prefix, length := region(host)
	return (prefix^leaf)>>(64-min(length, longestPrefix)) == 0
}

// SameRegion reports whether two hosts serve the same ids.
func SameRegion(a, b skipplus.ID) bool { return a>>8 == b>>8 }

// ShortBinding keep-alives in a row that come from a new address show a NAT that forgets too soon.
const ShortBinding = 3

// Site returns 0 or 1.
func Site(host skipplus.ID) int { return int(host % Sites) }

// Ranking is the hosts of one leaf. Its zero value has none.
type Ranking struct {
	hosts  [Sites][PerSite]skipplus.ID
	counts [Sites]int
}

// Rank picks and orders a leaf's hosts by a hash of both ids. A host that comes or goes so moves only its own leaves.
func Rank(leaf skipplus.ID, hosts []skipplus.ID) (r Ranking) {
	for _, host := range hosts {
		if Serves(host, leaf) {
			r.add(leaf, host)
		}
	}
	return r
}

func (r *Ranking) add(leaf, host skipplus.ID) {
	site := Site(host)
	ranked, place := &r.hosts[site], r.counts[site]
	for place > 0 && affinity(leaf, host) > affinity(leaf, ranked[place-1]) {
		place--
	}
	if place < PerSite {
		copy(ranked[place+1:], ranked[place:])
		ranked[place] = host
		r.counts[site] = min(r.counts[site]+1, PerSite)
	}
}

// In returns the hosts of one site, the best first.
func (r *Ranking) In(site int) []skipplus.ID { return r.hosts[site][:r.counts[site]] }

// All returns the hosts of both sites.
func (r *Ranking) All() []skipplus.ID { return slices.Concat(r.In(0), r.In(1)) }

// Has reports whether a host is one of the leaf's.
func (r *Ranking) Has(host skipplus.ID) bool { return slices.Contains(r.In(Site(host)), host) }

// First reports whether a host is the best of its site. The leaf is then that host's own.
func (r *Ranking) First(host skipplus.ID) bool {
	return r.counts[Site(host)] > 0 && r.hosts[Site(host)][0] == host
}

// FirstSite returns the site that is asked first about a leaf. All who ask agree on it, so that they share its calls.
func FirstSite(leaf skipplus.ID) int { return int(affinity(leaf, 0) % Sites) }

func affinity(leaf, host skipplus.ID) uint64 { return mix(mix(uint64(leaf)) ^ uint64(host)) }

func mix(word uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	word = (word ^ word>>32) * golden
	word = (word ^ word>>29) * golden
	return word ^ word>>32
}
