package gateway

import (
	"cmp"
	"errors"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Role is what a driver calls of a [Gateway] and of a [Leaf] alike. The Gateway describes each method.
type Role interface {
	Receive(now base.Time, source netip.AddrPort, datagram []byte)
	Advance(now base.Time) base.Time
	Reconnect(now base.Time)
	Renew(now base.Time, entropy [32]byte)
	Leave(now base.Time)
	LastGasp(now base.Time)
	Left() bool

	Lookup(now base.Time, request search.LookupRequest)
	Range(now base.Time, request search.RangeRequest)
	Inquire(now base.Time, request InquiryRequest)
	Watch(now base.Time, request watch.Request) error
	Cancel(now base.Time, chosen func(tag uint64) bool)

	SetProfile(now base.Time, profile []byte, settings uint32)
	SetCredentials(now base.Time, next NewCredentials)
	SetKeys(keys []wire.Key)
	Keys() []wire.Key
	SetSeeds(now base.Time, addresses []netip.AddrPort, names ...[]netip.AddrPort)
	AnySeedSilent(addresses []netip.AddrPort) bool

	Status(now base.Time) Status
	Isolated() bool
	OwnLink() OwnLink
	Remembered() []wire.Pointer
}

// ErrLeafWatch is why a leaf refuses a watch.
var ErrLeafWatch = errors.New("a leaf cannot watch: ask a gateway that is not one")

// Leaf is the role of a gateway that is one. Of its Config, it uses nothing that concerns a table.
type Leaf struct {
	*leaf.Leaf
	config Config
	driver Driver
}

// NewLeaf returns one that has sent nothing yet. Its hosts are those among the remembered peers.
func NewLeaf(now base.Time, config Config, driver Driver) *Leaf {
	own := leaf.Config{
		ID: config.ID, Network: config.Network, Keys: config.Keys, Seeds: config.Seeds, Hosts: config.Remembered,
		Advertise: config.Advertise, Machine: config.Machine, Settings: *config.Leaf, Profile: config.Profile,
		Round: config.Round, Budget: config.Budget, Entropy: config.Entropy, Credentials: config.Credentials,
	}
	kept := Config{ID: config.ID, Network: config.Network, Keys: config.Keys, Troubles: config.Troubles}
	kept.Address, kept.Round, kept.Budget = config.Address, config.Round, config.Budget
	kept.Version, kept.Settings, kept.Credentials = config.Version, config.Settings, config.Credentials
	own.Ways, _ = config.Machine.(leaf.Ways)
	l := &Leaf{config: kept, driver: driver}
	own.Traits = func(warnings []base.Warning) wire.Traits {
		return TraitsOf(&l.config, l.Keys(), l.withTroubles(warnings))
	}
	l.Leaf = leaf.New(now, own, driver)
	return l
}

func (l *Leaf) withTroubles(warnings []base.Warning) []base.Warning {
	if l.config.Troubles == nil {
		return warnings
	}
	return append(warnings, l.config.Troubles()...)
}

// Inquire refuses, since only a member reaches other gateways.
func (l *Leaf) Inquire(_ base.Time, request InquiryRequest) {
	l.driver.Answer(search.Answer{Tag: request.Tag, Reason: search.ReasonLeafAsks})
}

// Watch refuses.
func (l *Leaf) Watch(base.Time, watch.Request) error { return ErrLeafWatch }

// Cancel is as for a member.
func (l *Leaf) Cancel(_ base.Time, chosen func(tag uint64) bool) { l.Leaf.Cancel(chosen) }

// SetKeys is as for a member.
func (l *Leaf) SetKeys(keys []wire.Key) {
	l.config.Keys = keys
	l.Leaf.SetKeys(keys)
}

// Keys is as for a member.
func (l *Leaf) Keys() []wire.Key { return l.config.Keys }

// SetSeeds is as for a member.
func (l *Leaf) SetSeeds(now base.Time, addresses []netip.AddrPort, _ ...[]netip.AddrPort) {
	l.Leaf.SetSeeds(now, addresses)
}

// AnySeedSilent reports false, since a leaf has [leaf.Ways] past a stale translation.
func (l *Leaf) AnySeedSilent([]netip.AddrPort) bool { return false }

// OwnLink has the address that a host has last confirmed.
func (l *Leaf) OwnLink() OwnLink { return OwnLink{Address: l.Address()} }

// Remembered returns its hosts.
func (l *Leaf) Remembered() []wire.Pointer { return l.Hosts() }

// Status has the leaf's own in it.
func (l *Leaf) Status(now base.Time) Status {
	own, c := l.Leaf.Status(now), &l.config
	return Status{
		ID: c.ID, Network: c.Network, Bits: skipplus.BitsOf(c.Network, c.ID), Address: cmp.Or(l.Address(), c.Address),
		Run: own.Run, Joined: own.Joined, Stable: len(own.Holders) > 0, Round: c.Round, Budget: c.Budget,
		Peak: own.Peak, Counters: own.Counters, Warnings: l.withTroubles(own.Warnings), Leaf: &own,
	}
}
