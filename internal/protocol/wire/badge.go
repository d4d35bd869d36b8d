package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Badge is what a leaf and a host with certificates show each other, after their chains, to have a key of their own.
type Badge struct {
	// Boot is the leaf's run, whichever of the two sends it.
	Boot uint64
	// Has is the tag of the receiver's badge that the sender has, or zero. If that is not its own, the receiver shows that.
	Has uint32
	// Holds has a bit for each piece of the receiver's chain that the sender has, which need not be shown again.
	Holds uint16
	// Public is the sender's key for X25519, which it has signed. Without one, the message only asks.
	Public, Signature []byte
	// Tried, unless zero, is the number of a certificate that the leaf does not use yet. That was issued at TriedIssued.
	Tried       uint64
	TriedIssued uint32
	// Ending are the revocations for which a host refuses the leaf, or would with that certificate. Or they end one that the leaf has met.
	Ending []Entry
	// Met, if there are any, are as in a Hold. The message then asks only whether those are revoked.
	Met []Acquaintance
}

// Acquaintance is as much of a certificate as shows whether it is revoked.
type Acquaintance struct {
	ID     skipplus.ID
	Number uint64
	Issued uint32
}

func (c *codec) acquaintances(all *[]Acquaintance) {
	for i := range count(c, all) {
		a := &(*all)[i]
		c.id(&a.ID)
		integer(c, &a.Number, 8)
		integer(c, &a.Issued, 4)
	}
}

func (m *Badge) fields(c *codec) {
	const publicBytes = 32
	integer(c, &m.Boot, BootBytes)
	integer(c, &m.Has, 4)
	integer(c, &m.Holds, 2)
	c.blob(&m.Public, publicBytes)
	c.blob(&m.Signature, maxSignatureBytes)
	for i := range count(c, &m.Ending) {
		e := &m.Ending[i]
		note := []byte(e.Note)
		c.id(&e.Key)
		c.varying(&e.Version)
		c.blob(&note, MaxNoteBytes)
		e.Note = Note(note)
	}
	c.varying(&m.Tried)
	optional(c, m.Tried != 0, &m.TriedIssued, 4, 0)
	c.acquaintances(&m.Met)
}
