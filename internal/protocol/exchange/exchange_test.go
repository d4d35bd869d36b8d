package exchange_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// pair is gateways 10 and 20, each planted as the other's neighbor. Datagrams between them wait until a scenario delivers them.
type pair struct {
	stacks map[skipplus.ID]*repairtest.Stack
	// flying and delivered are by sender, the oldest first.
	flying, delivered map[skipplus.ID][][]byte
	starts            uint64
	log               strings.Builder
}

func other(id skipplus.ID) skipplus.ID { return 30 - id }

func newPair() *pair {
	p := &pair{stacks: map[skipplus.ID]*repairtest.Stack{}, flying: map[skipplus.ID][][]byte{}, delivered: map[skipplus.ID][][]byte{}}
	p.start(10)
	p.start(20)
	return p
}

func (p *pair) start(id skipplus.ID) {
	peer := coretest.Peer(other(id))
	p.starts++
	s := repairtest.New(coretest.Peer(id), p.starts, func(to netip.AddrPort, datagram []byte) {
		if to == peer.Address {
			p.flying[id] = append(p.flying[id], slices.Clone(datagram))
		}
	})
	if running := p.stacks[peer.ID]; running != nil {
		s.Self.Now = running.Self.Now
	}
	s.Table.Add(peer, s.Self.BitsOf(peer.ID))
	p.stacks[id] = s
}

func (p *pair) wait(period time.Duration) {
	for _, s := range p.stacks {
		s.Self.Now += period
	}
}

// send has a gateway send all that is due.
func (p *pair) send(id skipplus.ID) {
	p.wait(10 * time.Millisecond)
	e := &p.stacks[id].Exchange
	e.SendEchoes(pacer.SpareRepair)
	e.SendUrgentProbes(pacer.SpareRepair)
	e.SendProbes(pacer.SpareRepair)
	e.SendNews(pacer.SpareRepair)
}

// deliver hands over datagrams, and logs each Sync with whether it counted as its sender's newest word.
func (p *pair) deliver(from skipplus.ID, datagrams ...[]byte) {
	s := p.stacks[other(from)]
	for _, datagram := range datagrams {
		p.delivered[from] = append(p.delivered[from], datagram)
		sender, err := s.Port.Open(coretest.Peer(from).Address, slices.Clone(datagram), &s.Table.Neighbors)
		for err == nil && s.Port.HasNext() {
			var message wire.Message
			message, err = s.Port.Next(&sender)
			if m, isSync := message.(*wire.Sync); isSync {
				fmt.Fprintf(&p.log, "%d: %s", from, coretest.Describe(m, "Neighbor", "Wanted", "Digest", "Held", "Slowed", "Busy"))
				if s.Exchange.OnSync(&sender, m) == nil {
					p.log.WriteString(", not believed")
				}
				p.log.WriteString("\n")
			}
		}
		if err != nil {
			fmt.Fprintf(&p.log, "%d: unreadable\n", from)
		}
	}
}

// talk lets the two take turns, without loss, until neither has more to say.
func (p *pair) talk() {
	for id, quiet := skipplus.ID(10), 0; quiet < 2; id = other(id) {
		p.send(id)
		if quiet++; len(p.flying[id]) > 0 {
			quiet = 0
		}
		p.deliver(id, p.flying[id]...)
		p.flying[id] = nil
	}
}

func (p *pair) show() {
	for _, id := range []skipplus.ID{10, 20} {
		s := p.stacks[id]
		n := s.Table.Neighbors.Find(other(id))
		fmt.Fprintf(&p.log, "%d has the view %s, in order: %v\n", id, coretest.Names(s.Table.ViewOf(n)), n.InOrder())
	}
}

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		p := newPair()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			p.log.Reset()
			switch ids := coretest.IDs(d); d.Cmd {
			case "talk":
				if p.talk(); d.HasArg("quietly") {
					p.log.Reset()
				}
				p.show()
			case "wait":
				var period time.Duration
				d.ScanArgs(t, "for", &period)
				p.wait(period)
			case "add": // the first gateway gains the second as a neighbor
				s := p.stacks[ids[0]]
				s.Table.Add(coretest.Peer(ids[1]), s.Self.BitsOf(ids[1])).Echoed(s.Self.Now, 0)
			case "send":
				if p.send(ids[0]); d.HasArg("lost") {
					p.flying[ids[0]] = nil
				}
			case "deliver":
				if d.HasArg("backward") {
					slices.Reverse(p.flying[ids[0]])
				}
				p.deliver(ids[0], p.flying[ids[0]]...)
				p.flying[ids[0]] = nil
			case "replay": // the first datagram of a gateway that was delivered
				p.deliver(ids[0], p.delivered[ids[0]][0])
			case "restart":
				p.start(ids[0])
			default:
				d.Fatalf(t, "no such command")
			}
			return p.log.String()
		})
	})
}

func TestANeighborsRevisionIsLearnedAndJunkInItDoesNotLast(t *testing.T) {
	p := newPair()
	n := p.stacks[10].Table.Neighbors.Find(20)
	for _, junk := range []uint8{0, wire.Revision + 1} {
		n.Revision = junk
		p.wait(time.Minute)
		if p.talk(); n.Revision != wire.Revision {
			t.Errorf("revision %d became %d", junk, n.Revision)
		}
	}
}

func TestTheAuditTakesTheOwnAddressFromTheViews(t *testing.T) {
	p := newPair()
	p.talk()
	s := p.stacks[10]
	s.Port.LearnAddress(coretest.Peer(99).Address)
	if s.Exchange.Audit(); s.Port.Address() != coretest.Peer(10).Address {
		t.Errorf("its address is %v, though its neighbor reaches it at %v", s.Port.Address(), coretest.Peer(10).Address)
	}
}

func TestViewsThatAreBehindAMovePinNoAddress(t *testing.T) {
	p := newPair()
	p.talk()
	s, moved := p.stacks[10], coretest.Peer(99).Address
	s.Port.LearnAddress(moved)
	s.Exchange.Audit()
	if s.Port.StatesAddress(coretest.Peer(20).Address) || !s.Port.LearnAddress(moved) {
		t.Errorf("it insists on %v", s.Port.Address())
	}
}

// An address of the other IP family is stated in every datagram, so no peer's answer could ever correct it.
func TestAGatewayWithNoNeighborForgetsALearnedAddress(t *testing.T) {
	s := repairtest.New(coretest.Peer(10), 1, nil)
	s.Port.LearnAddress(netip.MustParseAddrPort("[fd00::1]:7470"))
	if s.Exchange.Audit(); s.Port.StatesAddress(coretest.Peer(20).Address) {
		t.Errorf("it goes on stating %v", s.Port.Address())
	}
}
