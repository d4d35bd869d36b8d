package leafwatch

// Sight is what a gateway with no list of leaves knows of whether its fleet has any.
type Sight uint8

// The kinds.
const (
	// Clear: it has none, or else there is a list.
	Clear Sight = iota
	// Unjoined: no search has an answer yet anyway.
	Unjoined
	// Blind: it is finding out.
	Blind
	// HostsOff: it has had hosts, of which none is found. Any gateway that is missing may be a running leaf.
	HostsOff
)

// SetSight holds the watches back while the gateway is blind, and marks them while the hosts are off.
func (cs *Clients) SetSight(sight Sight) {
	if sight == cs.sight {
		return
	}
	cs.sight = sight
	for _, c := range cs.all {
		if cs.follower == nil {
			c.takeSight(sight)
			c.review(nil)
		}
	}
}

func (c *client) takeSight(sight Sight) { c.whole, c.marked = sight != Blind, sight == HostsOff }
