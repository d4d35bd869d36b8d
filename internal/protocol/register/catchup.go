package register

import (
	"math"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A copy may be a backup's, and silence does not show that the fleet has no more, since an empty register sends nothing.
// So each run asks a neighbor, until its copy has been compared with another.

// Compared reports whether this copy has, in this run, had all that another gateway's had.
func (r *Retirements) Compared() bool { return r.compared }

// HasFleets is Compared, but not for an empty copy that was compared only among newcomers.
func (r *Retirements) HasFleets() bool { return r.hasFleets }

func (r *Retirements) amongNewcomers() bool { return r.AmongNewcomers != nil && r.AmongNewcomers() }

// CaughtUp reports whether it has joined, and has been compared or has nobody to ask.
func (r *Retirements) CaughtUp() bool {
	alone := len(r.Overlay.Neighbors) == 0
	return r.caughtUp && (r.compared || alone)
}

// noteComparison follows a message. The source is that of the pull which was under way before it.
func (r *Retirements) noteComparison(from, source netip.AddrPort, message wire.Message) {
	same := from == source && !r.pull.source.IsValid()
	m, is := message.(*wire.Digest)
	if is && m.Topic == retirementTopic {
		own := r.digest()
		same = m.Sum == own.Sum && m.Weight == own.Weight
	}
	r.compared = r.compared || same
	r.hasFleets = r.hasFleets || same && (len(r.table.pieces) > 0 || !r.amongNewcomers())
}

// askNeighbor reports whether it has begun a pull.
func (r *Retirements) askNeighbor() bool {
	answered := r.hasFleets || r.compared && r.amongNewcomers()
	if answered || r.Fetching() || !r.Self.Joined || !r.inUse() {
		return false
	}
	i := slices.IndexFunc(r.Overlay.Neighbors, func(n *overlay.Neighbor) bool { return n.Confirmed() && !n.Doubted() })
	if i >= 0 {
		r.pull = pull{offer: offer{source: r.Overlay.Neighbors[i].Address, weight: math.MaxUint64}, asking: true}
	}
	return i >= 0
}
