package gateway

import (
	"hash/crc32"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This feeds the driver's memory of other gateways, which only an operator reads. No answer of the directory rests on it.

const (
	// recallsSince is the first revision that has a memory.
	recallsSince = 2
	// seedsNamed are in a recollection.
	seedsNamed = 3
	// New warnings are told at so many audits in a row, since they may be about a link that loses datagrams.
	troubleRepeats = 3
	// maxTroubles keep a message small.
	maxTroubles = 8
)

// Seen is one sign of another gateway.
type Seen struct {
	ID skipplus.ID
	At base.Time
	wire.Sign
	// Lost says that it has just ceased to be a neighbor, and may be gone. Holder is then its certificate, if it had one.
	Lost   bool
	Holder credential.Holder
	// Joined comes with a call.
	Joined bool
}

// Memory keeps what a gateway sees of others. It must not call the gateway.
type Memory interface {
	Note(now base.Time, seen Seen)
	// Recall returns the signs of an id, those of a range that were lost with it or in silence, and the certificate that it had.
	Recall(now base.Time, id skipplus.ID, with skipplus.Range) (wire.Recollection, credential.Holder)
}

func (g *Gateway) wireMemory() {
	if g.config.Memory == nil {
		return
	}
	g.self.Claimed = func(claimant wire.Pointer, kind wire.SignKind) {
		g.note(Seen{ID: claimant.ID, At: g.self.Now, Sign: wire.Sign{Kind: kind, Address: claimant.Address}})
	}
}

func (g *Gateway) note(seen Seen) {
	if g.config.Memory != nil {
		g.config.Memory.Note(g.self.Now, seen)
	}
}

// lastWordOf has a neighbor's allowance as the warnings that go with it.
func (g *Gateway) lastWordOf(n *overlay.Neighbor) Seen {
	seen := Seen{ID: n.ID, At: n.HeardAt(), Sign: wire.Sign{Address: n.Address, Boot: n.Boot, Loss: n.StatedLoss()}}
	warn := func(code base.WarningCode, holds bool) {
		if holds {
			seen.Warnings = append(seen.Warnings, string(code))
		}
	}
	warn(base.WarnLinkOutage, n.Returned())
	warn(base.WarnShortOfCPU, n.Lagging())
	if g.identity != nil {
		number := g.CertificateAt(n.Pointer)
		seen.Holder, _ = g.identity.guard.Certificates.Holder(number)
		seen.Holder.ID = n.ID
	}
	return seen
}

func (g *Gateway) noteRemoval(n *overlay.Neighbor, why overlay.Removal) {
	if g.config.Memory != nil && n.Boot != 0 {
		seen := g.lastWordOf(n)
		seen.Lost = why != overlay.Displaced || n.Doubted()
		g.note(seen)
	}
}

// noteGoodbye follows the removal of the neighbor that has said it.
func (g *Gateway) noteGoodbye(n *overlay.Neighbor, m *wire.Goodbye) {
	if g.config.Memory == nil {
		return
	}
	seen := g.lastWordOf(n)
	seen.Kind, seen.At, seen.Lost = wire.SignGoodbye, g.self.Now, true
	if m.Power {
		seen.Kind = wire.SignLastGasp
	}
	g.note(seen)
}

// noteStranger takes any Sync.
func (g *Gateway) noteStranger(from *session.Sender, m *wire.Sync) {
	if g.config.Memory == nil || m.Nonce == 0 || g.table.Neighbors.Find(from.ID) != nil {
		return
	}
	seen := Seen{ID: from.ID, At: g.self.Now, Joined: m.Joined && !m.Deaf}
	seen.Sign = wire.Sign{Kind: wire.SignCall, Address: from.Source, Boot: from.Boot, Loss: m.Loss}
	if m.Deaf {
		seen.Warnings = []string{string(base.WarnIsolated)}
	}
	g.note(seen)
}

func (g *Gateway) onTroubles(from *session.Sender, m *wire.Troubles) {
	codes := slices.Clone(m.Codes[:min(len(m.Codes), maxTroubles)])
	sign := wire.Sign{Kind: wire.SignTroubles, Address: from.Address, Boot: from.Boot, Warnings: codes}
	g.note(Seen{ID: from.ID, At: g.self.Now, Sign: sign})
}

// noteWrongKey takes a datagram that no key opens. Its header is not sealed.
func (g *Gateway) noteWrongKey(source netip.AddrPort, datagram []byte) {
	// An empty one is a protest, which says more of this gateway's key than of its sender's.
	if g.config.Memory == nil || len(datagram) <= wire.SealBytes {
		return
	}
	if header, err := g.port.Sealer().Peek(datagram); err == nil {
		g.self.NoteClaim(wire.Pointer{ID: header.Sender, Address: source}, wire.SignWrongKey)
	}
}

// Recall returns what this gateway remembers of an id, as it would tell another.
func (g *Gateway) Recall(now base.Time, id skipplus.ID, with skipplus.Range) wire.Recollection {
	g.setClock(now)
	return (*hooks)(g).Recall(id, with)
}

func (h *hooks) Recall(id skipplus.ID, with skipplus.Range) wire.Recollection {
	g, now := (*Gateway)(h), h.self.Now
	if g.config.Memory == nil {
		return wire.Recollection{}
	}
	r, holder := g.config.Memory.Recall(now, id, with)
	if n := g.table.Neighbors.Find(id); n != nil && n.Boot != 0 {
		seen := g.lastWordOf(n)
		seen.AgeMs = uint64(max(now-seen.At, 0) / time.Millisecond)
		r.Signs = slices.DeleteFunc(r.Signs, func(earlier wire.Sign) bool { return earlier.Kind <= wire.SignLastGasp })
		r.Signs, r.LostWith, holder = append(r.Signs, seen.Sign), nil, seen.Holder
	}
	r.Revoked = holder.Number != credential.FleetKey && len(g.Keyring().Ending(holder)) > 0
	if host := g.leaves.hosting(); host != nil {
		host.Recollect(id, &r)
	}
	for seed := range g.contacts.Knocks.SeedAddresses {
		if len(r.Seeds) < seedsNamed {
			r.Seeds = append(r.Seeds, seed)
		}
	}
	r.Given, r.By = true, g.self.ID
	g.fitRecollection(&r)
	return r
}

// fitRecollection leaves out what matters least, until the rest fits into a datagram.
func (g *Gateway) fitRecollection(r *wire.Recollection) {
	tooLong := func() bool {
		return g.port.SizeOf(&wire.Condition{Nonce: math.MaxUint32, Recollection: *r}) > session.MaxMessageBytes
	}
	for len(r.LostWith) > 0 && tooLong() {
		r.LostWith = r.LostWith[:len(r.LostWith)-1]
	}
	for len(r.Silences) > 0 && tooLong() {
		r.Silences = r.Silences[:len(r.Silences)-1]
	}
	for i := range r.Signs {
		for codes := &r.Signs[i].Warnings; len(*codes) > 0 && tooLong(); {
			*codes = (*codes)[:len(*codes)-1]
		}
	}
}

// HostsOf returns a leaf's hosts but for this gateway, the likeliest of each site to have it first.
func (g *Gateway) HostsOf(leaf skipplus.ID) []wire.Pointer { return (*hooks)(g).HostsOf(leaf) }

// troubleTeller has what this gateway last told of its warnings, and to whom. Junk here costs a few datagrams.
type troubleTeller struct {
	to      [2]netip.AddrPort
	digest  uint32
	repeats uint8
}

// tellTroubles follows an audit. A gateway with no warnings sends nothing, and one that hears nobody keeps saying so.
// One that has yielded its id to a twin may not speak in that name.
func (g *Gateway) tellTroubles() {
	if g.config.Memory == nil || g.contacts.Twin.Yielded() {
		return
	}
	t, m := &g.troubles, new(wire.Troubles)
	for _, warning := range g.currentWarnings(g.self.Now) {
		if len(m.Codes) < maxTroubles {
			m.Codes = append(m.Codes, string(warning.Code))
		}
	}
	to, digest := g.confidants(), crc32.ChecksumIEEE([]byte(strings.Join(m.Codes, " ")))
	refused := slices.Contains(m.Codes, string(base.WarnRevoked)) || g.self.Warns(base.WarnUntrusted) || g.self.Warns(base.WarnWrongKey)
	alone := len(g.table.Neighbors) == 0 && len(m.Codes) > 0 && !refused // Nobody could read that one.
	if digest != t.digest || to != t.to && digest != 0 || alone {
		t.repeats = troubleRepeats
	}
	t.to, t.digest = to, digest
	if t.repeats == 0 {
		return
	}
	t.repeats = min(t.repeats, troubleRepeats) - 1
	for _, address := range to {
		// A neighbor that is in doubt may be trying this gateway, and would take any datagram for a reason to wait.
		if len(g.table.Neighbors) == 0 || !g.Isolated() {
			g.pacer.Post(pacer.Chores, address, m)
		}
	}
}

// confidants are the gateways that are told: the nearest neighbor, and the closest kin, which is far from a storm here.
// With no neighbor they stay as they were, or are seeds.
func (g *Gateway) confidants() (to [2]netip.AddrPort) {
	told := slices.DeleteFunc(slices.Clone(g.table.Neighbors), func(n *overlay.Neighbor) bool {
		return n.Doubted() || n.Revision < recallsSince
	})
	if len(told) == 0 {
		to = g.troubles.to
		if seeds := slices.Collect(g.contacts.Knocks.SeedAddresses); to == [2]netip.AddrPort{} && len(g.table.Neighbors) == 0 {
			copy(to[:], seeds)
		}
		return to
	}
	nearest, kin := told[0], told[0]
	for _, n := range told {
		if skipplus.Distance(n.ID, g.self.ID) < skipplus.Distance(nearest.ID, g.self.ID) {
			nearest = n
		}
		if skipplus.Level(n.Bits, g.self.Bits) > skipplus.Level(kin.Bits, g.self.Bits) {
			kin = n
		}
	}
	if kin == nearest {
		return [2]netip.AddrPort{nearest.Address}
	}
	return [2]netip.AddrPort{nearest.Address, kin.Address}
}
