package contact

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// A district returns over seconds. One that calls farther gateways as soon as a remembered peer misses a try makes half as many edges again,
// each with its proofs, views and news. That buys a third of a second where processors keep up, and costs a second where they do not.

// returnTakes is how long after its own start a returner that lags counts on its peers, apart from that lag.
const returnTakes = 2500 * time.Millisecond

func (c *Contacts) reviewPatience() {
	early := (c.self.Now - c.self.BeganAt).Abs() < returnTakes+2*c.self.Lag
	joining := func(n *overlay.Neighbor) bool { return n.Joining }
	patient := early && c.self.Lag > 0 && window{c}.entering() && slices.ContainsFunc(c.table.Neighbors, joining)
	if patient != c.patient {
		c.patient = patient
		c.reconsider()
	}
}

// countsOn reports whether a candidate keeps those waiting that it would displace.
func (c *Contacts) countsOn(k *candidate) bool { return !k.overdue() || c.patient && k.duty == held }

// PutsOff reports whether some gateways in range may go uncalled for the sake of a peer that has yet to answer.
// No wait for repair may begin meanwhile.
func (c *Contacts) PutsOff() bool {
	awaited := func(k *candidate) bool { return k.overdue() && c.countsOn(k) && c.table.Rule().Wants(k.ID, k.bits) }
	return c.patient && slices.ContainsFunc(c.candidates.active, awaited)
}
