package overlay

import (
	"slices"
	"time"
)

const (
	// vetoesSince is the first wire revision whose gateways lodge named vetoes.
	vetoesSince = 1
	// olderLingers outlasts the tenure that follows the loss of the last older neighbor.
	olderLingers = 30 * time.Second
)

// Older reports whether a neighbor runs release 0.5.0.
func (n *Neighbor) Older() bool { return n.Revision < vetoesSince && n.Boot != 0 }

// BesideOlder reports whether a neighbor does, or lately did. The waits that stood in for vetoes in that release then still apply.
func (t *Table) BesideOlder() bool {
	return (t.self.Now-t.olderAt).Abs() < olderLingers || slices.ContainsFunc(t.Neighbors, (*Neighbor).Older)
}
