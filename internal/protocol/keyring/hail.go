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
)

// hails tell a seed of this gateway's fleet though the two have no key in common. If nothing comes back they never will,
// and the seed's fleet must still not deny this one's members as if it had never heard of them.
type hails struct {
	// sealer has the credentials' secrets.
	sealer *wire.Sealer
	made   backoffs
	heard  pace
}

// repeatFleet is shown the messages that leave under a group key. A first knock is mostly answered, and a crowd that is still outside has no fleet to speak for.
func (k *Keyring) repeatFleet(to netip.AddrPort, messages []byte) {
	word := wire.FleetIn(messages)
	if word == nil || !isKnock(messages) || !k.Self.Joined && len(k.Overlay.Neighbors) == 0 || k.Revoked(k.Own.Number) {
		return
	}
	if k.hails.made.due(to, k.Self.Now, firstHailGap, lastHailGap) {
		header := wire.Header{Sender: k.Own.ID}
		header.Reboot(&k.Self.Random)
		k.post(to, k.chain(), k.step(wire.Hail, k.hails.sealer.Seal(nil, header, word)), nil)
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
		if word, ok := message.(*wire.Fleet); ok {
			word.Ask = false
			k.Hailed(&session.Sender{Pointer: wire.Pointer{ID: m.Sender, Address: from}, Source: from}, word)
		}
	}
}
