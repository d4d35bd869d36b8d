package keyring

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Hails to one seed come at gaps that double. Several fall within the time for which its fleet remembers one.
	firstHailGap, lastHailGap = 250 * time.Millisecond, 16 * time.Second
	// hailShare is one in how many datagrams of the budget a hail may be checked.
	hailShare = 16
	// outsideAfter outlasts the time for which a fleet shows a newcomer what only a replaced authority has signed.
	outsideAfter = 5 * time.Second
)

// hails tell a seed of this gateway's fleet though the two have no key in common. If nothing comes back they never will,
// and the seed's fleet must still not deny this one's members as if it had never heard of them.
type hails struct {
	// sealer has the credentials' secrets.
	sealer *wire.Sealer
	made   backoffs
	heard  pace
	// stuck goes on while hosts show revocations that it cannot check.
	stuck spell
}

// repeatFleet is shown the messages that leave under a group key. A first knock is mostly answered, and a crowd that is still outside has no fleet to speak for.
func (k *Keyring) repeatFleet(to netip.AddrPort, messages []byte) {
	word := wire.FleetIn(messages)
	if word == nil || !isKnock(messages) || !k.Self.Joined && len(k.Overlay.Neighbors) == 0 || k.Revoked(k.Own.Number) {
		return
	}
	k.hail(to, word)
}

func (k *Keyring) hail(to netip.AddrPort, messages []byte) {
	if k.hails.made.due(to, k.Self.Now, firstHailGap, lastHailGap) {
		header := wire.Header{Sender: k.Own.ID}
		header.Reboot(&k.Self.Random)
		k.post(to, k.chain(), k.step(wire.Hail, k.hails.sealer.Seal(nil, header, messages)), nil)
	}
}

// tellOfExclusion follows revocations that were not taken. If they keep this gateway from its host's key, that fleet must not take it for dead.
func (k *Keyring) tellOfExclusion(host netip.AddrPort) {
	if k.during(&k.visits.hosts, host) == nil || k.isNeighbor(host) || k.Revoked(k.Own.Number) {
		return
	}
	if k.hails.stuck.lasts(k.Self.Now, k.ring.best().ID) >= outsideAfter {
		k.hail(host, new(wire.Encoder).Append(nil, &wire.Unmerged{Outside: true}))
	}
}

func isKnock(messages []byte) bool {
	first, _, _ := new(wire.Decoder).Next(messages)
	sync, ok := first.(*wire.Sync)
	return ok && sync.Knock
}

// onHail takes one whose signature has been checked.
func (k *Keyring) onHail(from netip.AddrPort, m *wire.Keying) {
	_, payload, _ := k.hails.sealer.Open(nil, m.Content) // What does not open names nobody.
	for message := range new(wire.Decoder).All(payload) {
		switch word := message.(type) {
		case *wire.Fleet:
			word.Ask = false
			k.Hailed(&session.Sender{Pointer: wire.Pointer{ID: m.Sender, Address: from}, Source: from}, word)
		case *wire.Unmerged:
			k.Outside(m.Sender)
		}
	}
}
