package wire

import (
	"time"

	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Errand is a lookup or range of a leaf's own client, which a host makes in the leaf's place.
type Errand struct {
	Number  uint32
	IsRange bool
	// Detailed asks for a range's profiles.
	Detailed bool
	// Streamed asks for the living ahead of the answer.
	Streamed bool
	Range    skipplus.Range
	Limit    uint16
	// LeftMs is the time that is left. MaxAgeMs is how long ago a leaf may have run, and be found with no call.
	LeftMs   uint16
	MaxAgeMs uint32
}

func (m *Errand) fields(c *codec) {
	integer(c, &m.Number, 4)
	c.flags(&m.IsRange, &m.Detailed, &m.Streamed)
	c.rangeNear(&m.Range, 0)
	integer(c, &m.Limit, 2)
	integer(c, &m.LeftMs, 2)
	integer(c, &m.MaxAgeMs, 4)
}

// Outcome answers an Errand. A long page takes several, each of which is a whole answer for its own ids.
type Outcome struct {
	Number uint32
	// Definite is false for a refusal, which has a Reason.
	Definite, Partitioned bool
	// Partial ends nothing. It says that the request is under way, and may have some of the living.
	Partial bool
	// CutOff: the host is, so the other site may have a better answer.
	CutOff bool
	// It answers for a range's ids from From on. More: it ends before the range does, which goes on at Next.
	// Continued: another part of the same page begins there.
	More, Continued bool
	From, Next      skipplus.ID
	Gateways        []Gateway
	Reason          []byte
}

// Gateway is one that an Outcome has found.
type Gateway struct {
	Word
	// HeardMs is zero for a member, and for a leaf as in a Lease.
	HeardMs uint32
}

func (m *Outcome) fields(c *codec) {
	integer(c, &m.Number, 4)
	c.flags(&m.Definite, &m.Partitioned, &m.More, &m.Partial, &m.Continued, &m.CutOff)
	var before skipplus.ID
	for i := range count(c, &m.Gateways) {
		m.Gateways[i].fields(c, before)
		before = m.Gateways[i].ID
	}
	c.idNear(&m.From, 0)
	c.idNear(&m.Next, 0)
	c.profile(&m.Reason)
}

func (g *Gateway) fields(c *codec, before skipplus.ID) {
	c.idNear(&g.ID, before)
	leaf, twinned := g.HeardMs != 0, g.Twin.IsValid()
	if c.reading {
		*g = Gateway{Word: Word{Pointer: Pointer{ID: g.ID}}}
	}
	c.flags(&leaf, &twinned, &g.Given, &g.Marks.Relayed, &g.Marks.Translated)
	c.address(&g.Address)
	optional(c, leaf, &g.HeardMs, 4, 0)
	if twinned {
		c.address(&g.Twin)
	}
	if g.Given {
		c.profile(&g.Profile)
	}
}

// Fill gives an outcome as many of the first gateways as fit in room bytes, and at least one.
// If any is left out, the page ends before it.
func (m *Outcome) Fill(gateways []Gateway, room int) {
	var c codec
	var before skipplus.ID
	fitting := 0
	for ; fitting < len(gateways); fitting++ {
		gateways[fitting].fields(&c, before)
		before = gateways[fitting].ID
		if fitting > 0 && len(c.bytes) > room {
			m.More, m.Next = m.Definite, before
			break
		}
	}
	m.Gateways = slices.Clip(gateways[:fitting])
}

// MostParts is how many a page may have.
const MostParts = 16

// Parts cuts an outcome into those that have room bytes for their gateways. Only a page gets more than one.
func (m *Outcome) Parts(room int) (parts []Outcome) {
	for rest := *m; ; {
		part := rest
		part.Fill(rest.Gateways, room)
		rest.From, rest.Gateways = part.Next, rest.Gateways[len(part.Gateways):]
		part.Continued = m.Definite && len(rest.Gateways) > 0 && len(parts)+1 < MostParts
		if parts = append(parts, part); !part.Continued {
			return parts
		}
	}
}

// PartialWithin is how soon a host answers an Errand, if only to say that it is under way.
const PartialWithin = 450 * time.Millisecond
