package leafkey

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Greetings may take one datagram in greetingShare of the budget, and so may the prompts for them.
	greetingShare = 4
	// checkCosts so many datagrams. With a host's default budget, checks then take at most half a core.
	checkCosts = 4
	// A share may be spent burstRounds ahead, since leaves that get their power back together call together.
	burstRounds = 5
)

// desk answers the leaves that a host has no key with.
type desk struct {
	// Anybody can draw a prompt, so those cannot use up the share of greetings.
	greetings, prompts share
	chains             proof.Chains
	waiting            []reply
}

type reply struct {
	to      netip.AddrPort
	payload []byte
}

// share is a part of the budget. It is spent until a time.
type share struct{ spentUntil base.Time }

// open reports whether it allows more now.
func (s *share) open(self *base.Self) bool {
	s.spentUntil = min(max(s.spentUntil, self.Now), self.Now+base.Soon+burstRounds*self.Round)
	return s.spentUntil-self.Now < burstRounds*self.Round
}

func (s *share) spend(self *base.Self, datagrams int) {
	s.spentUntil += self.Round * base.Time(datagrams*greetingShare) / base.Time(self.Budget)
}

// attend takes a datagram that no leaf's key opens. A host that has not joined may lack revocations.
func (l *Leaves) attend(source netip.AddrPort, header wire.Header, datagram []byte) {
	if !l.Self.Joined || !l.desk.greetings.open(l.Self) {
		return
	}
	from := wire.Pointer{ID: header.Sender, Address: source}
	_, payload, err := l.own.greeter.Open(nil, datagram)
	if err != nil {
		// A greeting under another authority looks like a datagram under a key that this host has lost. Only the latter ends at the prompt.
		l.Self.NoteClaim(from, wire.SignWrongKey)
		if l.desk.prompts.open(l.Self) {
			l.Prompt(from, header.Boot)
		}
		return
	}
	switch badge := greeting(&l.desk.chains, from, payload); {
	case badge == nil || badge.Boot == 0:
	case len(badge.Met) > 0:
		l.reply(&l.desk.greetings, source, l.endingsOf(badge.Met))
	default:
		l.onBadge(from, badge)
	}
}

// Prompt asks a run for its badge.
func (l *Leaves) Prompt(leaf wire.Pointer, boot uint64) {
	l.reply(&l.desk.prompts, leaf.Address, pack(&wire.Badge{Boot: boot, Holds: l.desk.chains.Held(leaf)}))
}

func (l *Leaves) onBadge(from wire.Pointer, m *wire.Badge) {
	share, answer := &l.desk.greetings, wire.Badge{Boot: m.Boot}
	known := l.find(from.ID, m.Boot)
	isNew := len(m.Public) > 0 && (known == nil || known.tag != tagOf(m.Public))
	chain := l.desk.chains.Whole(from)
	if isNew && chain != nil {
		if !l.admit(from, chain, m) {
			return
		}
		known = l.find(from.ID, m.Boot)
	}
	if known != nil && known.with == l.own.tag { // Any other is to speak again, under its new key.
		answer.Has = known.tag
	}
	if m.Tried != 0 {
		tried := credential.Holder{ID: from.ID, Number: credential.Number(m.Tried), Issued: credential.Second(m.TriedIssued)}
		answer.Ending = l.Revocations().Ending(tried)
	}
	answer.Holds = l.desk.chains.Held(from)
	if len(m.Public) > 0 && !isNew {
		l.desk.chains.Forget(from) // They would pass for pieces of the leaf's next certificate.
		answer.Holds = allPieces
	}
	switch {
	case m.Has != l.own.tag:
		l.reply(share, from.Address, l.own.show(answer, m.Holds))
	case isNew && chain == nil:
		l.reply(share, from.Address, pack(&answer))
	}
}

// admit checks a badge, and keeps its key.
func (l *Leaves) admit(from wire.Pointer, chain []byte, m *wire.Badge) bool {
	share := &l.desk.greetings
	share.spend(l.Self, checkCosts)
	l.desk.chains.Forget(from)
	holder, key, ok := l.own.agree(l.Self, from, chain, m)
	if !ok {
		return false
	}
	if ending := l.Revocations().Ending(holder); len(ending) > 0 {
		l.Self.NoteClaim(from, wire.SignRevoked)
		l.reply(share, from.Address, pack(&wire.Badge{Boot: m.Boot, Ending: ending}))
		return false
	}
	if l.MayHaveLapsed(holder) {
		return false
	}
	l.Self.NoteClaim(from, wire.SignGreeting)
	l.add(certified{
		boot: m.Boot, holder: holder, agreed: agreed{key, l.own.tag}, public: string(m.Public), tag: tagOf(m.Public), chain: string(chain),
	})
	return true
}

func (l *Leaves) reply(from *share, to netip.AddrPort, payloads [][]byte) {
	if len(l.desk.waiting) >= burstRounds*l.Self.Budget {
		return
	}
	from.spend(l.Self, len(payloads))
	for _, payload := range payloads {
		l.desk.waiting = append(l.desk.waiting, reply{to, payload})
	}
}

// Advance sends what the budget allows, and returns when it is next needed.
func (l *Leaves) Advance() base.Time {
	l.follow()
	for d := &l.desk; len(d.waiting) > 0; d.waiting = d.waiting[1:] {
		if !l.Pacer.Admits(pacer.Lookups) {
			return l.Pacer.OpensAt(pacer.Lookups)
		}
		l.Port.Begin()
		l.Port.Bare(l.own.greeter)
		l.Port.PutEncoded(d.waiting[0].payload)
		l.Pacer.Send(d.waiting[0].to, pacer.Lookups)
	}
	return base.Never
}
