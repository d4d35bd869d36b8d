package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Inquiry asks the gateway with id To for its Condition or, with Collect, for its Findings on the first page of Range.
// A host answers for a leaf.
type Inquiry struct {
	To      skipplus.ID
	Nonce   uint32
	Collect bool
	// Store asks it to save its retirements, and to say in its Condition which of Range it has saved.
	Store bool
	Range skipplus.Range
	// Recall asks only for its Recollection of the id About, whichever gateway it is.
	Recall bool
	About  skipplus.ID
}

func (m *Inquiry) fields(c *codec) {
	c.id(&m.To)
	integer(c, &m.Nonce, 4)
	c.flags(&m.Collect, &m.Store, &m.Recall)
	c.id(&m.Range.From)
	c.id(&m.Range.To)
	c.id(&m.About)
}

// Condition is how a gateway is doing, for an operator at another.
type Condition struct {
	Nonce          uint32
	Joined, Stable bool
	// SeedsSilent says that it has never counted its fleet, and most of its seeds have not answered.
	SeedsSilent bool
	Neighbors   uint16
	// Reachable is how many gateways it reaches, and Remembered how many it once did.
	Reachable, Remembered uint32
	Traits
	Findings Findings
	// Stored is the revocations on its disk.
	Stored   Copy
	Heritage Heritage
	// Retirements is those on its disk, of the range that an Inquiry with Store has named.
	Retirements Copy
	// LeafBoot, unless zero, says that a host gives this for a leaf, and names that one's run.
	LeafBoot uint64
	// KeptOut are some of the gateways that call a host as members, and cannot join.
	KeptOut []Pointer
	// Recollection is all that answers an Inquiry with Recall.
	Recollection Recollection
	// Boot is its sender's, which travels in the header.
	Boot uint64
}

// Traits is the part of a Condition that most gateways have in common.
type Traits struct {
	Version string
	// Keys are the fingerprints of those it accepts, the sealing key first.
	Keys     []uint32
	Troubles []Trouble
	// Signers are the tags of the authorities whose revocations it takes. There are none without a certificate.
	Signers []uint32
	Setup
}

// Setup is what a gateway has been given to run with. Release 0.6.1 does not tell of it.
type Setup struct {
	// Settings is a digest that only the driver understands, or zero.
	Settings uint32
	// Issuer and Serial are those of its certificate, if it has one. In a Group, each gateway has its own serial.
	Issuer, Serial string
}

func (c *codec) setup(m *Setup) {
	integer(c, &m.Settings, 4)
	c.label(&m.Issuer)
	c.label(&m.Serial)
}

// Heritage helps another gateway to tell whether its data folder is of this fleet.
type Heritage struct {
	// Tags name the keys and authorities that this one has had in it. There are none without a data folder.
	Tags []uint32
	// Unsure says that it may be seeing only a small part of the fleet.
	Unsure bool
}

// Copy sums up a copy of a register.
type Copy struct {
	Sum    uint32
	Weight uint64
}

// Trouble is a warning. Its code travels as text, so that a build can pass on one that it does not know.
type Trouble struct {
	Code string
	Peer netip.AddrPort
}

func (m *Condition) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	c.flags(&m.Joined, &m.Stable, &m.SeedsSilent)
	integer(c, &m.Neighbors, 2)
	integer(c, &m.Reachable, 4)
	integer(c, &m.Remembered, 4)
	c.traits(&m.Traits)
	c.findings(&m.Findings)
	for i := range m.Findings.Groups {
		c.words(&m.Findings.Groups[i].Signers)
	}
	c.words(&m.Signers)
	c.copy(&m.Stored)
	c.ids(&m.Findings.Unstable)
	c.words(&m.Heritage.Tags)
	c.flags(&m.Heritage.Unsure)
	c.copy(&m.Retirements)
	c.varying(&m.LeafBoot)
	c.pointers(&m.KeptOut)
	c.setup(&m.Setup)
	for i := range m.Findings.Groups {
		group := &m.Findings.Groups[i]
		c.setup(&group.Setup)
		for j := range count(c, &group.Serials) {
			c.label(&group.Serials[j])
		}
	}
	c.recollection(&m.Recollection)
}

func (c *codec) copy(of *Copy) {
	integer(c, &of.Sum, 4)
	c.varying(&of.Weight)
}

func (c *codec) words(words *[]uint32) {
	for i := range count(c, words) {
		integer(c, &(*words)[i], 4)
	}
}

func (c *codec) traits(m *Traits) {
	c.label(&m.Version)
	c.words(&m.Keys)
	for i := range count(c, &m.Troubles) {
		c.label(&m.Troubles[i].Code)
		c.address(&m.Troubles[i].Peer)
	}
}

// Findings is how the gateways of one page are doing.
type Findings struct {
	// Listed says that the page is complete. More says that the range goes on at Next, where Successor could collect.
	Listed, More bool
	// Partitioned says that the collector was cut off, so the page is only that of its side.
	Partitioned bool
	// HostsUnsure says that the mark is rather that of a leaf's denial, which any other collector would get too.
	HostsUnsure bool
	Next        skipplus.ID
	Successor   Pointer
	// Splits are gateways further on in the range, in id order. One that is not running has no address.
	Splits []Pointer
	Groups []Group
	// Unanswered were listed, and Silent were not.
	Unanswered, Silent []skipplus.ID
	// Unstable have answered that they are repairing.
	Unstable []skipplus.ID
}

// Group is gateways that are alike.
type Group struct {
	Traits
	IDs []skipplus.ID
	// Serials, unless there are none, go with the IDs.
	Serials []string
}

func (c *codec) findings(m *Findings) {
	c.flags(&m.Listed, &m.More, &m.Partitioned, &m.HostsUnsure)
	c.id(&m.Next)
	c.pointer(&m.Successor)
	for i := range count(c, &m.Splits) {
		c.pointer(&m.Splits[i])
	}
	for i := range count(c, &m.Groups) {
		c.traits(&m.Groups[i].Traits)
		c.ids(&m.Groups[i].IDs)
	}
	c.ids(&m.Unanswered)
	c.ids(&m.Silent)
}

// Detach returns a copy that outlasts the decoder's next message, and leaves the decoder to make new lists.
func (m *Condition) Detach() *Condition {
	kept := *m
	*m = Condition{}
	return &kept
}

// maxLabelBytes keeps a Condition within a datagram. A longer label is cut.
const maxLabelBytes = 64

// label moves a one-byte length and that much text.
func (c *codec) label(text *string) {
	bytes := []byte((*text)[:min(len(*text), maxLabelBytes)])
	count(c, &bytes)
	if c.raw(bytes); c.reading {
		*text = string(bytes)
	}
}

// KeyFingerprint names a key without giving it away, so that operators can compare gateways.
func KeyFingerprint(key Key) uint32 {
	sum := sha256.Sum256(append([]byte("fernmoor key fingerprint\x00"), key[:]...))
	return binary.BigEndian.Uint32(sum[:])
}

// FormatFingerprint spells a fingerprint as operators see it.
func FormatFingerprint(fingerprint uint32) string { return fmt.Sprintf("%08x", fingerprint) }
