package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// Suspect reports whether queries should avoid a neighbor: sooner than it is doubted, as that costs little.
func (n *Neighbor) Suspect(now base.Time) bool {
	return n.Missing(now) || n.Unproved()
}

// Unproved reports whether it was stored without proof, and has never been heard.
func (n *Neighbor) Unproved() bool { return n.Boot == 0 && !n.Confirmed() }
