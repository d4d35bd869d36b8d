package inquiry

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// asker is gateway 1, with the ends of its inquiries by tag.
type asker struct {
	Inquiries
	port  *session.Port
	ended map[uint64]*wire.Condition
}

func newAsker() *asker {
	self := base.NewSelf(0, 1, "test", base.DefaultRound, base.DefaultBudget, coretest.Scrambler(1, 0), nil)
	port := session.New(&self, coretest.Peer(1).Address, netip.AddrPort{}, []wire.Key{{1}}, nil)
	port.Use(new(session.Workspace))
	lanes := pacer.New(&self, &port)
	a := &asker{port: &port, ended: map[uint64]*wire.Condition{}}
	a.Inquiries = New(&self, &lanes, a)
	return a
}

func (a *asker) Store(skipplus.Range) wire.Copy      { return wire.Copy{} }
func (a *asker) Describe() wire.Condition            { return wire.Condition{Stable: true} }
func (a *asker) Commissioned(Commission)             {}
func (a *asker) Detour(netip.AddrPort, wire.Message) {}
func (a *asker) HostsOf(skipplus.ID) []wire.Pointer  { return nil }
func (a *asker) DescribeLeaf(skipplus.ID) (wire.Condition, bool) {
	return wire.Condition{}, false
}
func (a *asker) Recall(skipplus.ID, skipplus.Range) wire.Recollection {
	return wire.Recollection{Given: true}
}
func (a *asker) Inquired(tag uint64, _ base.Time, condition *wire.Condition) {
	a.ended[tag] = condition
}

// sent advances to a time, and returns how many datagrams that queued.
func (a *asker) sent(at base.Time) int {
	a.self.Now = at
	a.Advance()
	queued := a.pacer.Waiting(pacer.Queries)
	*a.pacer = pacer.New(a.self, a.port)
	return queued
}

func TestAsksAgainUntilTheRightGatewayAnswers(t *testing.T) {
	a := newAsker()
	a.Start(7, coretest.Peer(2), Subject{}, 3*time.Second)
	if first, early, second := a.sent(0), a.sent(tryGap/2), a.sent(tryGap); first != 1 || early != 0 || second != 1 {
		t.Errorf("sent %d, %d and %d", first, early, second)
	}
	reply := &wire.Condition{Nonce: a.open[0].nonce, Traits: wire.Traits{Keys: []uint32{5}}}
	a.OnCondition(&session.Sender{Pointer: coretest.Peer(3)}, new(*reply))
	a.OnCondition(&session.Sender{Pointer: coretest.Peer(2)}, &wire.Condition{Nonce: reply.Nonce + 1})
	if len(a.ended) > 0 {
		t.Fatal("took another's reply, or an old one")
	}
	a.OnCondition(&session.Sender{Pointer: coretest.Peer(2)}, reply)
	if len(reply.Keys) > 0 || a.ended[7] == nil || a.ended[7].Keys[0] != 5 || a.sent(2*tryGap) > 0 {
		t.Errorf("got %+v", a.ended[7])
	}
}

func TestARecollectionMayComeFromWhoeverIsAtTheAddress(t *testing.T) {
	a := newAsker()
	a.Start(7, wire.Pointer{Address: coretest.Peer(2).Address}, Subject{Recall: true, About: 9}, time.Second)
	a.OnCondition(&session.Sender{Pointer: coretest.Peer(2)}, &wire.Condition{Nonce: a.open[0].nonce})
	if a.sent(0); a.ended[7] == nil || a.ended[7].Recollection.By != 2 {
		t.Errorf("got %+v", a.ended[7])
	}
	if a.OnInquiry(&session.Sender{Pointer: coretest.Peer(2)}, &wire.Inquiry{Recall: true, About: 9}); a.sent(0) != 1 {
		t.Error("one that does not know this gateway's id gets no answer")
	}
}

func TestAnswersOnlyForItsOwnID(t *testing.T) {
	a, from := newAsker(), &session.Sender{Pointer: coretest.Peer(2)}
	if a.OnInquiry(from, &wire.Inquiry{To: 9}); a.sent(0) != 0 {
		t.Error("answered for another id")
	}
	if a.OnInquiry(from, &wire.Inquiry{To: 1}); a.sent(0) != 1 {
		t.Error("did not answer")
	}
}

func TestCappedAndEndedByTheDeadlineFromAnyState(t *testing.T) {
	a := newAsker()
	for tag := range uint64(MaxOpen + 1) {
		if started := a.Start(tag, coretest.Peer(2), Subject{}, 3*time.Second); started != (tag < MaxOpen) {
			t.Errorf("inquiry %d: started %v", tag, started)
		}
	}
	coretest.Scrambler(1, time.Hour).Scramble(&a.Inquiries)
	if a.Audit(); a.sent(tryGap) == 0 {
		t.Error("did not ask again")
	}
	if a.sent(3 * time.Second); len(a.ended) != MaxOpen || len(a.open) > 0 {
		t.Errorf("%d ended", len(a.ended))
	}
}
