// Package systems holds one adapter for each directory in the comparison.
// Settings are each library's defaults, except where a comment says why not.
package systems

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"fernmoor.example/fernmoor/compare/trial"
)

// Kind is a system that can be measured.
type Kind struct {
	Name string
	// Nodes is the fleet's usual size: 1,000, or 500 where eight cores cannot hold that.
	Nodes int
	// New prepares a fleet. Its files go in dir.
	New func(nodes int, dir string) (trial.System, error)
}

// Kinds lists every system, in the order in which they run.
var Kinds = []Kind{
	{"kademlia", 500, newKademlia},
	{"discv5", 1000, newDiscv5(false)},
	{"discv5-tuned", 1000, newDiscv5(true)},
	{"memberlist-lan", 500, newGossip(memberlist.DefaultLANConfig)},
	{"memberlist-wan", 1000, newGossip(memberlist.DefaultWANConfig)},
	{"etcd", 1000, newEtcd(usualLeaseSeconds)},
	{"etcd-short-lease", 1000, newEtcd(shortestLeaseSeconds)},
	{"fernmoor", 1000, newFernmoor},
}

// dialerOf returns a TCP dialer that sends from a node's own address, so that faults apply to it.
func dialerOf(node int) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: trial.Address(node).Addr().AsSlice()}}
}

// keepTrying repeats a join until it works, for libraries that leave that to their caller.
func keepTrying(join func() error) {
	for join() != nil {
		time.Sleep(time.Second + rand.N(time.Second))
	}
}

func addrPortOf(ip net.IP, port int) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(address.Unmap(), uint16(port))
}
