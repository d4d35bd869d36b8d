// Package repairtest wires the layers of repair for their own tests, with nothing above them.
package repairtest

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/exchange"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Keys are those of every Stack.
var Keys = []wire.Key{{1}}

// Stack is one gateway's layers. The test moves Self.Now, and calls the steps that it is about.
type Stack struct {
	Self     base.Self
	Port     session.Port
	Pacer    pacer.Pacer
	Table    overlay.Table
	Detector detector.Detector
	Contacts contact.Contacts
	Exchange exchange.Exchange
	// Greetings counts the datagrams that would have named the fleet.
	Greetings int
}

// New returns a stack on the default settings, past the first round in which it may not send.
func New(own wire.Pointer, seed uint64, transmit func(to netip.AddrPort, datagram []byte)) *Stack {
	s := new(Stack)
	s.Self = base.NewSelf(time.Hour, own.ID, skipplus.DefaultNetwork, base.DefaultRound, base.DefaultBudget, rand.NewPCG(seed, 2), func(base.Event) {})
	s.Port = session.New(&s.Self, own.Address, netip.AddrPort{}, Keys, transmit)
	s.Pacer = pacer.New(&s.Self, &s.Port)
	s.Table = overlay.New(&s.Self, hooks{Contacts: &s.Contacts})
	s.Detector = detector.New(&s.Self, &s.Port, &s.Pacer, &s.Table)
	s.Contacts.Init(&s.Self, &s.Port, &s.Pacer, &s.Table, &s.Detector, hooks{greetings: &s.Greetings})
	s.Exchange = exchange.New(&s.Self, &s.Port, &s.Pacer, &s.Table, &s.Detector, &s.Contacts, hooks{})
	s.Port.Use(new(session.Workspace))
	s.Table.Use(new(overlay.Workspace))
	s.Self.Now += time.Second
	return s
}

type hooks struct {
	*contact.Contacts
	greetings *int
}

func (h hooks) Added(*overlay.Neighbor)                               { h.StableSetChanged() }
func (h hooks) Reinstated(*overlay.Neighbor)                          { h.StableSetChanged() }
func (h hooks) Removed(n *overlay.Neighbor, why overlay.Removal)      { h.KeepLink(n, why) }
func (h hooks) PresumedDead(_ *overlay.Neighbor, last []wire.Pointer) { h.Inherit(last) }
func (hooks) Forgot(*overlay.Neighbor, []wire.Pointer)                {}
func (h hooks) Greet(skipplus.ID, bool)                               { *h.greetings++ }
func (hooks) Yielded()                                                {}
func (hooks) Accompany(*overlay.Neighbor)                             {}
