package wire

import (
	"encoding/binary"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// BoundKind says where a claim ends.
type BoundKind uint8

// The kinds of Bound.
const (
	// BoundNone: there is no claim.
	BoundNone BoundKind = iota
	// BoundGateway: the claim ends at the gateway ID.
	BoundGateway
	// BoundEnd: the claim runs to the end of the line.
	BoundEnd
)

// Bound ends a gateway's claim that no acknowledged gateway lies between it and there.
type Bound struct {
	Kind BoundKind
	ID   skipplus.ID
}

// BoundAt returns the bound of a claim that ends at a gateway.
func BoundAt(id skipplus.ID) Bound { return Bound{Kind: BoundGateway, ID: id} }

// Shifted returns the bound with a number added to its id, which may wrap.
func (b Bound) Shifted(by skipplus.ID) Bound {
	if b.Kind == BoundGateway {
		b.ID += by
	}
	return b
}

// idNear moves an id as its difference from another, in as few bytes as that takes.
func (c *codec) idNear(id *skipplus.ID, base skipplus.ID) {
	if !c.reading {
		c.bytes = binary.AppendVarint(c.bytes, int64(*id-base))
		return
	}
	var padded [binary.MaxVarintLen64]byte
	copy(padded[:], c.bytes)
	difference, size := binary.Varint(padded[:])
	c.failed = c.failed || size <= 0
	*id, c.bytes = base+skipplus.ID(difference), c.bytes[min(max(size, 0), len(c.bytes)):]
}

// boundFrom moves the bound of the claim of the gateway with this id.
func (c *codec) boundFrom(b *Bound, owner skipplus.ID) {
	integer(c, &b.Kind, 1)
	switch b.Kind {
	case BoundGateway:
		c.idNear(&b.ID, owner)
	case BoundNone, BoundEnd:
		b.ID = 0
	default:
		c.failed = true
	}
}

// Claims follows each Sync to a neighbor, which so can speak for the sender once that is dead.
type Claims struct {
	// Bounds are left and right, less the sender's id.
	Bounds [2]Bound
	// Clear: no claim that points toward the receiver passes over the sender.
	Clear bool
	// Swept, if it is not Clear, is how far behind the sender no gateway has such a claim. It is less the sender's id.
	Swept Bound
	// Adjacent: the sender knows of no neighbor between the two. The fields below are only for such a receiver.
	Adjacent bool
	// Sealed: the receiver was once seen to claim the same gap. Settled: that has been calm for the whole hold-down.
	Sealed, Settled bool
	// Vigils are the stretches on each side that are watched but not claimed.
	Vigils [2][]Vigil
}

// Vigil is how long a stretch has been watched, with no survivor turning up in it.
type Vigil struct {
	// To is less the sender's id.
	To  Bound
	Age uint8
}

// VigilUnit is the unit of Vigil.Age, and OldestVigil the most that it can say.
const (
	VigilUnit   = 256 * time.Millisecond
	OldestVigil = 255 * VigilUnit
)

// InVigilUnits rounds an age down to what a Vigil can say.
func InVigilUnits(age time.Duration) uint8 { return uint8(min(max(age, 0), OldestVigil) / VigilUnit) }

func (m *Claims) fields(c *codec) {
	watching := [2]bool{len(m.Vigils[0]) > 0, len(m.Vigils[1]) > 0}
	swept := m.Swept.Kind != BoundNone
	if c.flags(&m.Adjacent, &m.Sealed, &m.Settled, &m.Clear, &swept, &watching[0], &watching[1]); swept {
		c.boundFrom(&m.Swept, 0)
	} else {
		m.Swept = Bound{}
	}
	for side := range m.Bounds {
		if c.boundFrom(&m.Bounds[side], 0); !watching[side] {
			m.Vigils[side] = nil
			continue
		}
		for i := range count(c, &m.Vigils[side]) {
			c.boundFrom(&m.Vigils[side][i].To, 0)
			integer(c, &m.Vigils[side][i].Age, 1)
		}
	}
}

// Grant hands the gateway To the part of a claim that lay beyond it, if it still
// runs under the number Boot. A Taken with the Nonce confirms it.
type Grant struct {
	To    skipplus.ID
	Bound Bound
	Boot  uint64
	Nonce uint32
}

func (m *Grant) fields(c *codec) {
	c.id(&m.To)
	integer(c, &m.Boot, BootBytes)
	integer(c, &m.Nonce, 4)
	c.boundFrom(&m.Bound, m.To)
}

// Arrived tells a witness that a gateway is joining, so that no obituary covers it any more.
type Arrived struct{ ID skipplus.ID }

func (m *Arrived) fields(c *codec) { c.id(&m.ID) }

// Obituary entrusts what is known of a dead gateway to one of its best living kin.
type Obituary struct {
	Pointer Pointer
	Boot    uint64
	Fate    Fate
	// Age is in seconds since the verdict or the goodbye.
	Age    uint16
	Bounds [2]Bound
	// View is its last, and Keepers are those outside that who hold the obituary too.
	View, Keepers []Pointer
}

func (m *Obituary) fields(c *codec) {
	c.pointer(&m.Pointer)
	integer(c, &m.Boot, BootBytes)
	integer(c, &m.Fate, 1)
	integer(c, &m.Age, 2)
	c.boundFrom(&m.Bounds[0], m.Pointer.ID)
	c.boundFrom(&m.Bounds[1], m.Pointer.ID)
	c.pointers(&m.View)
	c.pointers(&m.Keepers)
}

// Survivor travels toward a slow gateway that has lost its neighbors, and tells the flanks around it that it lives.
type Survivor struct{ Pointer Pointer }

func (m *Survivor) fields(c *codec) { c.pointer(&m.Pointer) }

// Goodbye announces a clean stop, and leaves the sender's claims to its neighbors.
type Goodbye struct {
	// Bounds are left and right, less the sender's id.
	Bounds [2]Bound
	// Power: the sender's power is failing.
	Power bool
}

func (m *Goodbye) fields(c *codec) {
	c.flags(&m.Power)
	c.boundFrom(&m.Bounds[0], 0)
	c.boundFrom(&m.Bounds[1], 0)
}
