package leaf

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This is what only a leaf with a certificate does.

// location is the leaf's signature for an address. Its hosts pass that on to those who find it there.
type location struct {
	address   netip.AddrPort
	signature string
}

func (l *Leaf) signFor(address netip.AddrPort) []byte {
	if l.located.address != address {
		statement := proof.Location(l.self.Network, wire.Pointer{ID: l.self.ID, Address: address})
		l.located = location{address, string(l.config.Credentials.Sign(statement))}
	}
	return []byte(l.located.signature)
}

// makeBadge follows each new boot number.
func (l *Leaf) makeBadge() {
	if l.config.Credentials == nil {
		return
	}
	var seed [32]byte
	_, _ = l.entropy.Read(seed[:]) // It never fails.
	l.port.keys = leafkey.NewHosts(&l.self, l.config.Credentials, l.port.header.Boot, seed, l.port.postSealed)
}

// prepareFellows gets the keys for the hosts of a site that the leaf may have to move to.
func (l *Leaf) prepareFellows(s *site) {
	if l.port.keys == nil {
		return
	}
	for _, id := range l.ranked(s) {
		l.port.keys.Prepare(l.hosts.find(id).reach(), longestBetterGap)
	}
}

func (l *Leaf) onGreeting(from wire.Pointer, opened leafkey.Opened) {
	if opened.Revoked {
		l.endRevoked()
		return
	}
	if len(opened.Shunned) > 0 || opened.KeyFileEnded && l.port.sealer != nil {
		l.turnFromRevoked(opened)
		return
	}
	for i := range l.sites {
		if s := &l.sites[i]; opened.Met && s.state == held { // Its holder is to say soon whether that is revoked.
			s.dueAt = min(s.dueAt, l.self.Now+DefaultKeepalive)
		}
	}
	s, known := l.siteOf(from.ID), l.hosts.find(from.ID) != nil
	switch {
	case known && s.state == held:
		if opened.Forgotten && s.holder == from.ID {
			l.restate(s)
		}
		return
	case !opened.Again:
		return
	case known:
		l.postInFull(from, l.fullHold(s), leafkey.IfNew)
	case l.heedsList(from):
		l.postInFull(from, wire.Hold{Described: true}, leafkey.IfNew)
	}
	l.port.keys.Answered(from.ID)
}

// met returns what its hosts are to look for among the revocations.
func (l *Leaf) met() []wire.Acquaintance {
	if l.port.keys == nil {
		return nil
	}
	return l.port.keys.Met(l.port.sealer != nil)
}

// turnFromRevoked asks all others who the leaf's hosts are, since a thief may have said that last.
func (l *Leaf) turnFromRevoked(opened leafkey.Opened) {
	for _, id := range opened.Shunned {
		if h := l.hosts.find(id); h != nil {
			h.source = netip.AddrPort{}
		}
	}
	if opened.KeyFileEnded {
		l.port.endKeyFile()
		l.driver.Notice(base.Event{Kind: base.EventRegisterChanged})
	}
	for i := range l.sites {
		l.restate(&l.sites[i])
	}
	l.knockAtUntried()
}

// KeyFileEnded reports whether a host has shown that. The disk should keep it, or a thief of the file could pass for a host at each start.
func (l *Leaf) KeyFileEnded() bool { return l.port.keyFileEnded }

// askSeedsAboutHosts is for a leaf whose holders may all be stolen. It returns when it is next needed.
func (l *Leaf) askSeedsAboutHosts() base.Time {
	if l.port.keys == nil {
		return base.Never
	}
	if l.self.Now >= l.askAt {
		l.askAt = l.self.Now + checkSeedsEvery
		if seeds := l.untriedSeeds(); len(seeds) > 0 {
			l.askedSeeds++
			l.port.keys.AskAboutMet(seeds[int(l.askedSeeds)%len(seeds)], l.port.sealer != nil)
		}
	}
	return l.askAt
}

func (l *Leaf) endRevoked() {
	l.revoked, l.port.waiting = true, nil
	for i := range l.sites {
		l.sites[i] = site{number: i}
	}
}
