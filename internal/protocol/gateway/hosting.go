package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This is the way in for leaves' datagrams. No layer of the members may take a leaf for a peer.

func (l *leaves) wireKeys() {
	g := l.g
	if g.identity == nil {
		return
	}
	l.keys = leafkey.NewLeaves(leafkey.HostParts{
		Self: &g.self, Port: &g.port, Pacer: &g.pacer, Own: g.config.Credentials, Revocations: g.Keyring,
		MayHaveLapsed: g.identity.keyring.MayHaveLapsed, Leased: l.host.Leased, Expel: l.host.Expel,
	})
	g.identity.guard.Hosted = l.keys.Location
}

func (l *leaves) sealerFor(to netip.AddrPort) *wire.Sealer {
	if l.keys == nil {
		return nil
	}
	return l.keys.SealerFor(to)
}

func (l *leaves) prompt(leaf wire.Pointer, boot uint64) (enough bool) {
	if l.keys != nil {
		l.keys.Prompt(leaf, boot)
	}
	return !l.g.admitsKeyFile()
}

func (l *leaves) certificateOf(leaf skipplus.ID, boot uint64) credential.Holder {
	return l.keys.Certificate(leaf, boot)
}

func (l *leaves) revoked(certificate credential.Holder) bool {
	return l.keys == nil || len(l.g.Keyring().Ending(certificate)) > 0
}

// admitsKeyFile reports whether the members' key is enough to speak for an id.
func (g *Gateway) admitsKeyFile() bool { return g.identity == nil || g.identity.keyring.Lenient() }

// isFromHost reports whether a word on leaves may be heeded. With certificates, the guard has had the sender's
// address proved, and that must be where the questions went.
func (l *leaves) isFromHost(from *session.Sender) bool {
	listed, _ := l.list.Hosts().Find(from.ID)
	return l.g.admitsKeyFile() || listed.Pointer == from.Pointer
}

// takeFromLeaf reports whether the datagram that the members' key has opened is a leaf's, and has dealt with it.
func (g *Gateway) takeFromLeaf(from *session.Sender) bool {
	if !wire.FromLeaf(g.port.Unread()) {
		return false
	}
	if g.leaves.hosting() != nil && g.admitsKeyFile() {
		if g.leaves.keys != nil {
			g.leaves.keys.Forget(from.Source)
		}
		g.leaves.host.Serve(from.Source)
		g.leaves.hearLeaf(from, g.port.First(g.port.Unread()))
	}
	return true
}

// takeUnopened is the same for a datagram that the members' key does not open.
func (g *Gateway) takeUnopened(source netip.AddrPort, datagram []byte) bool {
	l := g.leaves
	if l.hosting() == nil {
		return false
	}
	if mark, ticks := wire.TickMark(datagram); ticks {
		l.takeTick(source, mark, datagram)
		return true
	}
	return l.keys != nil && l.takeCertified(source, datagram)
}

func (l *leaves) takeTick(source netip.AddrPort, mark wire.RunMark, datagram []byte) {
	last, known := l.host.Ticker(source, mark)
	var tick wire.Tick
	var sealer *wire.Sealer
	if known && l.keys != nil {
		tick, sealer = l.keys.OpenTick(source, datagram, last)
	}
	if known && sealer == nil && l.g.admitsKeyFile() {
		if tick, known = l.g.port.Sealer().OpenTick(datagram, last); known {
			sealer = l.g.port.Sealer()
		}
	}
	if sealer == nil {
		l.g.self.Counters.Stale++
	} else if !l.g.farewell.begun {
		l.host.Serve(source)
		l.host.OnTick(new(senderOf(tick.Header, source)), tick, sealer)
	}
}

func senderOf(header wire.Header, source netip.AddrPort) session.Sender {
	return session.Sender{
		Pointer: wire.Pointer{ID: header.Sender, Address: source}, Source: source,
		Boot: header.Boot, Counter: header.Counter, Revision: header.Revision,
	}
}

func (l *leaves) takeCertified(source netip.AddrPort, datagram []byte) bool {
	header, payload, ours := l.keys.Open(source, datagram)
	if ours {
		l.host.Serve(source)
	}
	if payload == nil {
		return ours
	}
	l.hearLeaf(new(senderOf(header, source)), l.g.port.First(payload))
	return true
}

// locates reports whether origins will believe that a run has an address.
func (l *leaves) locates(leaf wire.Pointer, boot uint64, signature []byte) bool {
	return l.keys == nil || l.keys.Locates(leaf, boot, signature)
}

func (l *leaves) hearLeaf(from *session.Sender, message wire.Message) {
	if l.g.farewell.begun {
		return
	}
	switch m := message.(type) {
	case *wire.Hold:
		if l.keys != nil {
			l.keys.NoteMet(from, m.Met)
		}
		l.host.OnHold(from, m)
	case *wire.Rung:
		l.host.OnRung(from, m)
	case *wire.Errand:
		l.host.OnErrand(from, m)
	default:
		l.g.self.Counters.Malformed++
	}
}

func (g *Gateway) mayBeMember(id skipplus.ID) bool {
	for range g.roster.Within(skipplus.Only(id)) {
		return true
	}
	return !g.roster.CaughtUp()
}
