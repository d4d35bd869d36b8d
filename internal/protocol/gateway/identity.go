package gateway

import (
	"errors"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// identity is the layers that only a gateway with a certificate has. Nil has all the methods, and changes nothing.
type identity struct {
	guard   proof.Guard
	keyring keyring.Keyring
	// stored is the revocations on the disk.
	stored     wire.Copy
	awaitChain func(from wire.Pointer, echo uint32)
}

// Keyring is a gateway's revocations and group key.
type Keyring = keyring.Saved

func (g *Gateway) wireIdentity() {
	own := g.config.Credentials
	if own == nil {
		return
	}
	id := &identity{awaitChain: g.contacts.AwaitChain}
	g.identity = id
	id.guard.Init(proof.Parts{
		Self: &g.self, Port: &g.port, Pacer: &g.pacer, Table: &g.table, Own: own, Revoked: id.keyring.Revoked, Lenient: id.keyring.Lenient,
		Thronged: id.keyring.Thronged, Checker: g.config.Checker,
		Raises:  func(m *wire.Update) bool { return watch.WouldRaise(&g.watcher, m) },
		Watched: watch.Listed(&g.watcher),
		Read:    func(from *session.Sender) { _ = g.read(from) }, // What is malformed is lost in any case.
	})
	id.keyring.Init(keyring.Parts{
		Parts: register.Parts{Self: &g.self, Port: &g.port, Pacer: &g.pacer, Overlay: &g.table}, Own: own, Certificates: &id.guard.Certificates,
		Rekeyed:  func() { g.Reconnect(g.self.Now) },
		Revised:  g.followRevocations,
		Checking: func() bool { return g.config.ChecksRevocations != nil && g.config.ChecksRevocations() },
		Unread:   func() bool { return g.config.KeyringUnread != nil && g.config.KeyringUnread() },
		IsSeed: func(address netip.AddrPort) bool {
			return slices.Contains(slices.Collect(g.contacts.Knocks.SeedAddresses), address)
		},
		Acquaintances: func() []netip.AddrPort {
			addresses := slices.Collect(g.contacts.Knocks.SeedAddresses)
			for _, p := range g.Remembered() {
				addresses = append(addresses, p.Address)
			}
			return addresses
		},
		Hailed:  g.merge.OnFleet,
		Outside: g.merge.OnOutsider,
		Met: func(other wire.Pointer, canRead bool) {
			if g.contacts.Knocks.Meet(other.Address, canRead); canRead {
				g.contacts.Introduce([]wire.Pointer{other}) // This one may only have relayed the knock.
				g.self.RepairSoon()
			}
		},
	}, g.config.Keys, g.config.Keyring)
	id.guard.Recall(g.config.Checked)
	g.config.Checked = proof.Checked{}
	id.stored, g.config.Keyring = keyring.CopyOf(g.config.Keyring.Revocations), Keyring{}
	g.port.SetNotary(func(to netip.AddrPort, messages []byte, room int) ([]byte, *wire.Sealer) {
		return id.guard.Notarize(to, messages, room), id.keyring.SealerFor(to, messages)
	})
}

// Keyring returns what to keep on disk of that, at no cost.
func (g *Gateway) Keyring() Keyring {
	if g.identity == nil {
		return Keyring{}
	}
	return g.identity.keyring.Saved()
}

// Revoke takes in revocations that the driver has checked, and spreads them. The gateway must have credentials.
func (g *Gateway) Revoke(now base.Time, entries ...register.Entry) {
	g.setClock(now)
	g.identity.keyring.Write(entries...)
}

// RecallKeyring takes in the revocations of a disk that was read after the start.
func (g *Gateway) RecallKeyring(now base.Time, saved Keyring) {
	if g.setClock(now); g.identity != nil {
		g.identity.keyring.TakeIn(saved)
	}
}

// KeyringStored takes the driver's word that its disk has what Keyring returned, or that it has no disk. The gateway must have credentials.
func (g *Gateway) KeyringStored(saved Keyring) { g.identity.stored = keyring.CopyOf(saved.Revocations) }

// RevocationsFetching reports whether it is known to lack some. The gateway must have credentials.
func (g *Gateway) RevocationsFetching() bool { return g.identity.keyring.Fetching() }

// RevocationsHeld is [keyring.Keyring.Held]. The gateway must have credentials.
func (g *Gateway) RevocationsHeld() wire.Copy { return g.identity.keyring.Held() }

// CertificateAt returns the one that another gateway has last proved, or [credential.FleetKey]. This one must have credentials.
func (g *Gateway) CertificateAt(other wire.Pointer) credential.Number {
	number, _ := g.identity.guard.Barred(other, 0)
	return number
}

// KeyFileUse is [keyring.Keyring.KeyFileUse]. The gateway must have credentials.
func (g *Gateway) KeyFileUse(revoking []register.Entry) keyring.KeyFileUse {
	return g.identity.keyring.KeyFileUse(revoking)
}

// AskAboutKeyFile is [keyring.Keyring.AskAboutKeyFile]. The gateway must have credentials.
func (g *Gateway) AskAboutKeyFile(now base.Time) {
	g.setClock(now)
	g.identity.keyring.AskAboutKeyFile()
}

// Keys returns those that are accepted. The first one seals.
func (g *Gateway) Keys() []wire.Key {
	if g.identity == nil {
		return g.config.Keys
	}
	return g.identity.keyring.Keys()
}

func (g *Gateway) followRevocations() {
	before := len(g.table.Neighbors)
	g.identity.expel()
	g.census.FollowRevocations(g.identity.keyring.Saved().Revocations.Summary().Len, before-len(g.table.Neighbors))
}

// expel drops the neighbors that have been revoked, and tells them why. Those that have shown no certificate must now.
func (id *identity) expel() {
	for _, n := range slices.Clone(id.guard.Table.Neighbors) {
		if number, barred := id.guard.Barred(n.Pointer, n.Boot); barred {
			id.keyring.Refuse(n.Address, number)
			id.guard.Table.Remove(n, overlay.Departed)
		} else if number == credential.FleetKey {
			n.ProbeBy(id.guard.Self.Now)
			id.guard.Self.RepairSoon()
		}
	}
}

// takes is shown how a datagram has opened, and reports whether it has dealt with it.
// A revoked gateway hears nobody, so that it does not take those who shun it for dead.
func (id *identity) takes(from *session.Sender, datagram []byte, err error) bool {
	switch {
	case id == nil:
		return false
	case id.keyring.Revoked(id.keyring.Own.Number):
		return true
	case err == nil:
		id.keyring.Opened(from)
	case errors.Is(err, wire.ErrWrongKey) || errors.Is(err, wire.ErrRetiredKey):
		if id.keyring.OnUnopened(from.Source, datagram) {
			return true
		}
		if !id.keyring.Lenient() {
			id.keyring.Self.Counters.WrongKey++ // It needs no warning: its sender is given the key, or told why not.
			return true
		}
	}
	return false
}

// takeProofs comes before the messages of a datagram are read, and reports whether they may be.
func (id *identity) takeProofs(from *session.Sender) bool {
	if id == nil {
		return true
	}
	id.guard.Take(from, id.guard.Port.Unread())
	_, barred := id.guard.Barred(from.Pointer, from.Boot)
	return !barred
}

// admit judges the message that has just been read from the start of unread.
func (id *identity) admit(from *session.Sender, message wire.Message, unread []byte) bool {
	if id == nil {
		return true
	}
	switch message.(type) {
	case *wire.Certificate, *wire.Proof:
		return false
	case *wire.Keying, *wire.Digest, *wire.Fetch, *wire.Excerpt:
		id.keyring.Hear(from, message)
	}
	admitted := id.guard.Admit(from, message, unread, id.guard.Port.Unread())
	if m, echoes := message.(*wire.Sync); echoes && !admitted && id.guard.Self.LongChain {
		id.awaitChain(from.Pointer, m.Echo)
	}
	return admitted
}

func (id *identity) followLeaves(searches *leafsearch.Searches) {
	if id != nil {
		id.guard.ForWatch = searches.ForWatch
	}
}

// challenge is shown each message for a host.
func (id *identity) challenge(message wire.Message) {
	if m, asks := message.(*wire.Ask); asks && id != nil {
		id.guard.ChallengeHost(m)
	}
}

func (id *identity) signTell(m *wire.Tell, challenge wire.Token) {
	if id != nil {
		id.guard.SignTell(m, challenge)
	}
}

func (id *identity) describe(c *wire.Condition) {
	if id != nil {
		c.Stored = id.stored
	}
}

func (id *identity) release() {
	if id != nil {
		id.guard.Release()
	}
}

func (id *identity) advance() base.Time {
	if id == nil {
		return base.Never
	}
	if id.guard.Self.LongChain { // A caller needs a referral before it can send its chain.
		return min(id.keyring.Advance(), id.guard.Advance())
	}
	return min(id.guard.Advance(), id.keyring.Advance())
}

func (id *identity) accompany(n *overlay.Neighbor) {
	if id != nil {
		id.keyring.Accompany(n)
	}
}

func (id *identity) leave() {
	if id != nil {
		id.guard.SignFarewell()
	}
}

func (id *identity) audit() {
	if id != nil {
		id.guard.Audit()
		id.keyring.Audit()
	}
}

func (id *identity) warnings() []base.Warning {
	if id == nil {
		return nil
	}
	return id.keyring.Warnings()
}
