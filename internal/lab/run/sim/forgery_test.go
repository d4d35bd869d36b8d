package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// forger is a member that reads what one gateway sends, and answers in a victim's name. It repeats every proof that the victim has given.
type forger struct {
	fleet
	own, dupe, victim *Node
	sealer            *wire.Sealer
	// header is the victim's last, and events are what the dupe's watch has said of it.
	header wire.Header
	proofs [][]byte
	events []watch.Kind
}

// eachForgery wants a forgery to work in a fleet with a key, which shows that it is one, and to fail in one with certificates.
func eachForgery(t *testing.T, works func(*forger) bool) {
	t.Helper()
	t.Parallel()
	for _, certified := range []bool{false, true} {
		f, nodes := newFleet(t, Settings{Seed: 1, Certificates: certified}, 20)
		f.must(f.Converge(nodes))
		f.RunFor(time.Minute)
		m := &forger{fleet: f, own: nodes[2], dupe: nodes[9], victim: nodes[10], sealer: wire.NewSealer(skipplus.DefaultNetwork, keysOf(nodes[2]))}
		m.overhear(m.victim, func(header wire.Header, message wire.Message) {
			m.header = header
			if proof, ok := message.(*wire.Proof); ok && proof.Step <= wire.Left {
				m.proofs = append(m.proofs, new(wire.Encoder).Append(nil, proof))
			}
		})
		m.dupe.Watch(Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(_ time.Duration, e watch.Event) {
			if e.Gateway.ID == m.victim.ID() {
				m.events = append(m.events, e.Kind)
			}
		}})
		f.RunFor(10 * time.Second)
		if m.events = nil; works(m) == certified {
			t.Errorf("with certificates: %v, and the forgery works: %[1]v", certified)
		}
	}
}

func (m *forger) overhear(n *Node, hear func(wire.Header, wire.Message)) {
	n.OnSend = func(_ netip.AddrPort, datagram []byte) {
		header, payload, _ := m.sealer.Open(nil, datagram) // A brief one has nothing of use.
		for message := range new(wire.Decoder).All(payload) {
			hear(header, message)
		}
	}
}

func (m *forger) send(message wire.Message) {
	for _, payload := range append(slices.Clone(m.proofs), new(wire.Encoder).Append(nil, message)) {
		m.header.Counter++
		m.dupe.Inject(m.own.Address(), m.sealer.Seal(nil, m.header, payload))
	}
}

// answer replies to the dupe's messages for a while.
func (m *forger) answer(period time.Duration, reply func(wire.Message) wire.Message) {
	var replies []wire.Message
	m.overhear(m.dupe, func(_ wire.Header, message wire.Message) {
		if forged := reply(message); forged != nil {
			replies = append(replies, forged)
		}
	})
	m.RunUntil(period, func() bool {
		due := replies
		replies = nil
		for _, forged := range due {
			m.send(forged)
		}
		return false
	})
}

func (m *forger) darken() {
	m.victim.PowerCut()
	m.RunFor(10 * time.Second)
	m.events = nil
}

func TestAMemberCannotGetAnotherFoundAtItsOwnAddress(t *testing.T) {
	for name, finding := range map[string]wire.Finding{"as its own word": wire.OwnWord, "as a collector's": wire.Result} {
		t.Run(name, func(t *testing.T) {
			eachForgery(t, func(m *forger) bool {
				id, call := m.victim.ID(), LookupCall(m.victim.ID())
				m.dupe.Ask(m.Now()+time.Millisecond, call)
				m.answer(5*time.Second, func(message wire.Message) wire.Message {
					if q, ok := message.(*wire.Query); ok && q.Subject == id {
						return &wire.Report{Ticket: q.Ticket, Finding: finding, Range: skipplus.Only(id), Living: []wire.Pointer{{ID: id, Address: m.own.Address()}}}
					}
					return nil
				})
				return call.Answer.Outcome != search.Found || call.Answer.Gateway != m.victim.Pointer()
			})
		})
	}
}

func TestAMemberCannotBeginAnothersOutage(t *testing.T) {
	for name, forge := range map[string]func(wire.Header) wire.Message{
		"by a goodbye": func(h wire.Header) wire.Message { return &wire.Goodbye{ID: h.Sender, Boot: h.Boot} },
		"by news of one": func(h wire.Header) wire.Message {
			news := &wire.Update{From: h.Sender + idSpacing}
			news.Sides[0].Departed = wire.Departure{ID: h.Sender, Boot: h.Boot}
			return news
		},
		"by a repeat of one": func(h wire.Header) wire.Message { return &wire.Gone{ID: h.Sender, Boot: h.Boot} },
	} {
		t.Run(name, func(t *testing.T) {
			eachForgery(t, func(m *forger) bool {
				m.send(forge(m.header))
				return m.RunUntil(10*time.Second, func() bool { return slices.Contains(m.events, watch.Down) || !holdsID(m.dupe, m.victim.ID()) })
			})
		})
	}
}

func TestAMemberCannotEndAnothersOutage(t *testing.T) {
	eachForgery(t, func(m *forger) bool {
		m.darken()
		news := &wire.Update{From: m.victim.ID() + idSpacing}
		news.Sides[0].Pointer = m.victim.Pointer()
		m.send(news)
		m.answer(10*time.Second, func(message wire.Message) wire.Message {
			if q, ok := message.(*wire.Subscribe); ok && q.At == m.victim.Address() {
				return &wire.Update{From: m.victim.ID(), Nonce: q.Nonce, At: q.At, Run: 1, Boot: m.header.Boot}
			}
			return nil
		})
		return slices.Contains(m.events, watch.Up)
	})
}

func TestAMemberCannotJoinUnderAnothersID(t *testing.T) {
	eachForgery(t, func(m *forger) bool {
		m.darken()
		m.own.Config.ID = m.victim.ID()
		m.own.Start(m.dupe.Address())
		return m.RunUntil(30*time.Second, func() bool {
			return slices.ContainsFunc(m.Up(), func(n *Node) bool { return holdsID(n, m.victim.ID()) })
		}) || m.dupe.Lookup(m.victim.ID()).Outcome == search.Found
	})
}

func TestAnUnprovedEchoHoldsUpNothingElse(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	m := &forger{fleet: f, dupe: nodes[9], sealer: wire.NewSealer(skipplus.DefaultNetwork, keysOf(nodes[9]))}
	stranger, answered, encoder := f.Address(5000), false, new(wire.Encoder)
	m.overhear(m.dupe, func(_ wire.Header, message wire.Message) {
		_, is := message.(*wire.Excerpt)
		answered = answered || is
	})
	payload := encoder.Append(encoder.Append(nil, &wire.Sync{Echo: 1 << 20}), &wire.Fetch{Excerpts: 1})
	m.dupe.Inject(stranger, m.sealer.Seal(nil, wire.Header{Sender: 7, Boot: 1}, payload))
	if f.RunFor(time.Second); !answered {
		t.Error("the message behind the echo was not read")
	}
}
