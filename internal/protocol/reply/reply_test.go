package reply

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const own, ownNonce = 500, 1 << 40

type fixture struct {
	*repairtest.Rig
	Replier
	home []wire.Report
}

func newFixture() *fixture {
	f := &fixture{Rig: repairtest.NewRig(own)}
	f.Replier = New(&f.Self, &f.Port, &f.Pacer, f)
	return f
}

func (f *fixture) Awaits(nonce uint64) bool { return nonce == ownNonce }
func (f *fixture) OnReport(m *wire.Report)  { f.home = append(f.home, *m) }

// origin asks with its id for a nonce.
func origin(id skipplus.ID) Asker {
	return AskerOf(&wire.Query{Origin: coretest.Peer(id).Address, Nonce: uint64(id), Weight: 1}, netip.AddrPort{})
}

func ownWord() *wire.Report { return coretest.Word(wire.Alive, 0, 0, own) }

func (f *fixture) takeAll() []repairtest.Sent[wire.Message] {
	f.Self.Now += time.Second
	f.Advance()
	return f.Take()
}

func TestAnIdleGatewayRepliesDirectlyAndOnce(t *testing.T) {
	f := newFixture()
	f.Reply(ownWord(), origin(7))
	if sent := repairtest.Only[*wire.Report](f.takeAll()); len(sent) != 1 || sent[0].To != 7 || sent[0].Message.Nonce != 7 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestALossyQueryIsAnsweredTwiceUnlessTheBudgetIsShort(t *testing.T) {
	for clogged, want := range map[bool]int{false: 2, true: 0} {
		f := newFixture()
		if clogged {
			f.Clog()
		}
		posted := f.Post(pacer.Queries, coretest.Peer(7).Address, ownWord(), true)
		if busy, got := f.Busy(), len(repairtest.Only[*wire.Report](f.Take())); got != want || posted == clogged || busy != clogged {
			t.Errorf("clogged %t: %d copies, posted %t, busy %t", clogged, got, posted, busy)
		}
	}
}

func TestADetourAlsoGoesBackByTheLastHop(t *testing.T) {
	f := newFixture()
	f.Reply(ownWord(), AskerOf(&wire.Query{Origin: coretest.Peer(7).Address, Detour: true}, coretest.Peer(8).Address))
	sent := f.takeAll()
	if bundles := repairtest.Only[*wire.Bundle](sent); len(sent) != 2 || len(bundles) != 1 || bundles[0].To != 8 || !bundles[0].Message.Final {
		t.Errorf("it sent %+v", sent)
	}
}

func TestOwnReportsWaitForTheHandOverAsCopiesAndAreCapped(t *testing.T) {
	f, m := newFixture(), ownWord()
	for range 2 * maxOwn {
		f.Reply(m, Asker{Asker: wire.Asker{Nonce: ownNonce}})
	}
	if m.Run[0].ID = 1; !f.Owes() || len(f.home) > 0 {
		t.Fatal("a search was entered from inside a reply")
	}
	if f.HandOver(); f.Owes() || len(f.home) != maxOwn || f.home[0].Run[0].ID != own || len(f.takeAll()) > 0 {
		t.Errorf("%d were handed over, the first %+v", len(f.home), f.home[0])
	}
}

// deliver plays the couriers, and returns the reports that each origin gets.
func deliver(sent []repairtest.Sent[wire.Message]) map[skipplus.ID][]*wire.Report {
	got := map[skipplus.ID][]*wire.Report{}
	for ; len(sent) > 0; sent = sent[1:] {
		switch m := sent[0].Message.(type) {
		case *wire.Report:
			got[sent[0].To] = append(got[sent[0].To], m)
		case *wire.Bundle:
			courier := newFixture()
			courier.OnBundle(m)
			sent = append(sent, courier.takeAll()...)
		}
	}
	return got
}

func TestACrowdCostsFewDatagramsAndEachOriginGetsItsOwnReport(t *testing.T) {
	const crowd = 400
	f := newFixture()
	for id := skipplus.ID(1); id <= crowd; id++ {
		f.Reply(coretest.Word(wire.Alive, 0, 600+id%2, own), origin(id))
		if len(f.bundles) > maxBundles {
			t.Fatalf("%d bundles wait", len(f.bundles))
		}
	}
	sent := f.takeAll()
	got := deliver(sent)
	if len(sent) > crowd/4 || len(got) != crowd {
		t.Errorf("%d datagrams reached %d origins", len(sent), len(got))
	}
	for id, reports := range got {
		if len(reports) != 1 || reports[0].Nonce != uint64(id) || reports[0].Right != wire.BoundAt(600+id%2) {
			t.Fatalf("%d got %+v", id, reports)
		}
	}
}

func TestTheCopiesOfAQueryShareNoBundleAndTheCourierIsTheLeastBusy(t *testing.T) {
	f := newFixture()
	f.Clog()
	for id := skipplus.ID(1); id <= 3; id++ {
		for number := range uint8(2) {
			f.Reply(ownWord(), AskerOf(&wire.Query{Origin: coretest.Peer(id).Address, Nonce: uint64(id), Copy: number, Weight: []uint16{9, 1, 9}[id-1]}, netip.AddrPort{}))
		}
	}
	if got := repairtest.Receivers(repairtest.Only[*wire.Bundle](f.takeAll())); !slices.Equal(got, []skipplus.ID{2, 2}) {
		t.Errorf("the bundles went to %d", got)
	}
}

func TestAFinalBundleIsNeverBundledAgain(t *testing.T) {
	f, m := newFixture(), wire.Bundle{Report: *ownWord(), Final: true}
	for id := range skipplus.ID(2 * base.DefaultBudget) {
		m.Askers = append(m.Askers, origin(id+1).Asker)
	}
	f.OnBundle(&m)
	if sent := f.takeAll(); len(sent) == 0 || len(repairtest.Only[*wire.Bundle](sent)) > 0 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestJunkDrains(t *testing.T) {
	f := newFixture()
	const kept = "a bundle is sent whole within a round, whatever it holds"
	coretest.MustScrambleAll(t, &f.Replier, f.Scramble, map[string]string{
		"bundle.lane": kept, "bundle.again": kept, "bundle.courierWeight": kept, "bundle.reportBytes": kept, "bundle.bytes": kept,
	})
	f.HandOver()
	f.Self.Now = max(f.Advance()%base.Never, f.Self.Now)
	if f.takeAll(); f.Owes() || f.Advance() != base.Never {
		t.Errorf("%d bundles are left", len(f.bundles))
	}
}
