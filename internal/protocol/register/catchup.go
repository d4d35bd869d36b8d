package register

import (
	"math"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A copy may be a backup's, and silence does not show that the fleet has no more: gateways of release 0.5.0 have no register, and an empty one sends nothing.
// So each run asks until its copy has been compared with another.

// catchUp is how far that has come.
type catchUp struct {
	// compared: this copy has had all that another had.
	compared bool
	// asked are those that need not be asked again. Amid older gateways several are, since any one may be as new to the register as this.
	asked [maxFar]netip.AddrPort
}

func (c *catchUp) note(address netip.AddrPort) {
	if !slices.Contains(c.asked[:], address) {
		copy(c.asked[1:], c.asked[:])
		c.asked[0] = address
	}
}

// Compared reports whether this copy has, in this run, had all that another gateway's had.
func (r *Retirements) Compared() bool { return r.catchUp.compared }

// CaughtUp reports whether nobody that has been heard is left to ask. Unless it is also [Retirements.Compared], one that has not been heard may have more.
func (r *Retirements) CaughtUp() bool {
	return r.caughtUp && (!r.pull.asking || !r.pull.source.IsValid()) && !r.nextToAsk().IsValid()
}

// noteComparison follows a message. The source is that of the pull which was under way before it.
func (r *Retirements) noteComparison(from, source netip.AddrPort, message wire.Message) {
	same := from == source && !r.pull.source.IsValid()
	if m, is := message.(*wire.Digest); is && m.Topic == retirementTopic {
		own := r.digest()
		same = m.Sum == own.Sum && m.Weight == own.Weight
	}
	if same {
		r.catchUp.compared = true
		r.catchUp.note(from)
	}
}

// nextToAsk returns an address that is not valid if there is nobody.
func (r *Retirements) nextToAsk() (address netip.AddrPort) {
	c, neighbors := &r.catchUp, r.Overlay.Neighbors
	if !r.Self.Joined || !r.inUse() || c.compared && (!r.gossip.amidOlder || c.asked[maxFar-1].IsValid()) {
		return address
	}
	if slices.ContainsFunc(neighbors, isOlder) {
		for _, far := range r.gossip.far {
			if far.IsValid() && !slices.Contains(c.asked[:], far) {
				return far
			}
		}
	}
	hasOne := func(n *overlay.Neighbor) bool { return n.Revision >= since && n.Confirmed() && !n.Doubted() }
	if i := slices.IndexFunc(neighbors, hasOne); i >= 0 && !c.compared {
		return neighbors[i].Address
	}
	return address
}

// askAround reports whether it has begun a pull.
func (r *Retirements) askAround() bool {
	if r.Fetching() {
		return false
	}
	source := r.nextToAsk()
	if source.IsValid() {
		r.catchUp.note(source)
		r.pull = pull{offer: offer{source: source, weight: math.MaxUint64}, asking: true}
	}
	return source.IsValid()
}
