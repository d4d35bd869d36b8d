package session

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// end is a port, with the last datagram that it sent and the last header that it heard from each address.
type end struct {
	Port
	datagram []byte
	hop      netip.AddrPort
	heard    map[netip.AddrPort]wire.Header
}

func newEnd(id skipplus.ID, advertise netip.AddrPort) *end {
	e := &end{heard: map[netip.AddrPort]wire.Header{}}
	self := base.NewSelf(time.Hour, id, "fernmoor", base.DefaultRound, base.DefaultBudget, rand.NewPCG(uint64(id), 0), func(base.Event) {})
	e.Port = New(&self, coretest.Peer(id).Address, advertise, []wire.Key{{1}}, func(to netip.AddrPort, datagram []byte) {
		e.hop, e.datagram = to, slices.Clone(datagram)
	})
	e.Use(new(Workspace))
	return e
}

func twoEnds() (a, b *end) { return newEnd(1, netip.AddrPort{}), newEnd(2, netip.AddrPort{}) }

func (e *end) LastHeader(source netip.AddrPort) (wire.Header, bool) {
	header, ok := e.heard[source]
	return header, ok
}

func (e *end) send(to *end, brief bool, m wire.Message) {
	if e.Begin(); brief {
		e.Shorten()
	}
	e.Put(m)
	e.Emit(to.listen, true)
}

// take reads the last datagram of another end, and returns its messages as text.
func (e *end) take(other *end) (from Sender, messages []string, protest bool) {
	from, err := e.Open(other.listen, other.datagram, e)
	for err == nil && e.HasNext() {
		var m wire.Message
		if m, err = e.Next(&from); m != nil {
			messages = append(messages, fmt.Sprint(m))
		}
	}
	if err != nil {
		return from, nil, e.Reject(from.Source, len(other.datagram), err)
	}
	e.heard[from.Source] = wire.Header{Sender: from.ID, Boot: from.Boot, Counter: from.Counter}
	return from, messages, false
}

func TestADatagramTakesWhatFitsEveryPath(t *testing.T) {
	far := netip.MustParseAddrPort("[2001:db8::1]:7470")
	a, b := newEnd(1, far), newEnd(2, netip.AddrPort{})
	m := &wire.Taken{Nonce: 1}
	encoded := slices.Clone(a.Encode(m))
	a.Begin()
	a.PutEncoded(encoded)
	for range 200 {
		a.Put(m)
	}
	if room, size := a.Room(), a.Emit(b.listen, true); room >= a.SizeOf(m) || size > wire.PackedBytes {
		t.Errorf("%d bytes, with room for %d", size, room)
	}
	from, messages, _ := b.take(a)
	if from.Pointer != (wire.Pointer{ID: 1, Address: far}) || from.Source != a.listen || from.Boot != a.Boot() || len(messages) != MaxMessageBytes/len(encoded) {
		t.Errorf("%d messages from %+v", len(messages), from)
	}
}

func TestABriefDatagramNeedsAFullOneOfTheSameRun(t *testing.T) {
	a, b := twoEnds()
	for i, step := range []struct{ reboot, brief, read bool }{
		{brief: true}, {read: true}, {brief: true, read: true}, {reboot: true, brief: true}, {read: true}, {brief: true, read: true},
	} {
		if step.reboot {
			a.Reboot()
		}
		a.send(b, step.brief, &wire.Taken{Nonce: 1})
		if from, messages, protest := b.take(a); (len(messages) == 1 && from.ID == 1) != step.read || protest || wire.IsBrief(a.datagram) != step.brief {
			t.Errorf("step %d: %v from %+v", i, messages, from)
		}
	}
	if b.self.Counters.Stale != 1 || b.self.Counters.Damaged != 1 || len(b.self.RaisedWarnings(b.self.Now)) > 0 {
		t.Errorf("%+v", b.self.Counters)
	}
}

func TestADatagramThatStatesItsAddressIsNeverBrief(t *testing.T) {
	a, b := newEnd(1, coretest.Peer(9).Address), newEnd(2, netip.AddrPort{})
	if a.send(b, true, &wire.Heard{}); wire.IsBrief(a.datagram) {
		t.Error("its receiver would look for a neighbor at its source")
	}
}

func TestEachRefusalIsCountedAndOnlyMisconfigurationWarns(t *testing.T) {
	const versionTwo = "02e1740000000000000002000000000000000300000004c7c3310e3447e6394002bbbf17501405e0dc8586ef7ff5ca3ac90070e644cf5b7945"
	for _, c := range []struct {
		spoil   func(a, b *end)
		want    base.Counters
		warning base.WarningCode
	}{
		{func(a, _ *end) { a.datagram = a.datagram[:10] }, base.Counters{Truncated: 1}, ""},
		{func(a, _ *end) { a.datagram = make([]byte, 2000) }, base.Counters{Oversized: 1}, ""},
		{func(a, _ *end) { a.datagram = make([]byte, 100) }, base.Counters{Foreign: 1}, ""},
		{func(a, _ *end) { a.datagram[30]++ }, base.Counters{Damaged: 1}, ""},
		{func(a, b *end) { a.Begin(); a.PutEncoded([]byte{1, 9}); a.Emit(b.listen, true) }, base.Counters{Malformed: 1}, ""},
		{func(a, _ *end) { a.datagram, _ = hex.DecodeString(versionTwo) }, base.Counters{OtherVersion: 1}, base.WarnOtherVersion},
		{func(_, b *end) { b.SetKeys([]wire.Key{{2}}) }, base.Counters{RetiredKey: 1}, base.WarnRetiredKey},
		{func(a, b *end) { a.SetKeys([]wire.Key{{2}}); a.send(b, false, &wire.Heard{}) }, base.Counters{WrongKey: 1}, base.WarnWrongKey},
	} {
		a, b := twoEnds()
		a.send(b, false, &wire.Heard{})
		c.spoil(a, b)
		_, _, protest := b.take(a)
		var want []base.Warning
		if c.warning != "" {
			want = append(want, base.Warning{Code: c.warning, Peer: a.listen})
		}
		c.want.ReceivedDatagrams, c.want.ReceivedBytes = 1, uint64(len(a.datagram))
		if got := b.self.RaisedWarnings(b.self.Now); b.self.Counters != c.want || !slices.Equal(got, want) || protest != (c.warning != "") {
			t.Errorf("got %+v, %v, protest %v\nwant %+v, %v", b.self.Counters, got, protest, c.want, want)
		}
	}
}

func TestAProtestIsRareAndGetsNoReply(t *testing.T) {
	a, b := twoEnds()
	a.SetKeys([]wire.Key{{2}})
	a.send(b, false, &wire.Heard{})
	b.BeginProtest()
	b.Emit(a.listen, false)
	if _, _, protest := a.take(b); protest || len(a.self.RaisedWarnings(a.self.Now)) != 1 {
		t.Errorf("protest %v, warnings %v", protest, a.self.RaisedWarnings(a.self.Now))
	}
	_, _, soon := b.take(a)
	b.self.Now += protestEvery
	if _, _, later := b.take(a); soon || !later {
		t.Errorf("it protests again at once: %v, and later: %v", soon, later)
	}
}

func TestAnAddressIsLearnedAndASecondOneIsPinned(t *testing.T) {
	a, b := twoEnds()
	second := coretest.Peer(9).Address
	if a.LearnAddress(a.listen) || !a.LearnAddress(second) || a.StatesAddress(b.listen) {
		t.Errorf("after a move: %+v", a.address)
	}
	if !a.LearnAddress(a.listen) || !a.StatesAddress(b.listen) || a.LearnAddress(second) || a.Address() != a.listen {
		t.Errorf("reached at both in turn: %+v", a.address)
	}
	if a.UnpinAddress(); a.StatesAddress(b.listen) {
		t.Errorf("unpinned: %+v", a.address)
	}
}

func TestAnAddressOfTheOtherIPVersionIsStatedOnlyWhileThatIsInUse(t *testing.T) {
	a, b := twoEnds()
	a.LearnAddress(netip.MustParseAddrPort("[2001:db8::1]:7470"))
	b.listen = netip.MustParseAddrPort("[2001:db8::2]:7470")
	b.send(a, false, &wire.Heard{})
	a.take(b)
	inUse := a.StatesAddress(coretest.Peer(3).Address)
	if a.self.Now += reachedWithin; !inUse || a.StatesAddress(coretest.Peer(3).Address) {
		t.Errorf("in use: %v, now %+v", inUse, a.address)
	}
}

func TestJunkIsAuditedAway(t *testing.T) {
	advertised := coretest.Peer(9).Address
	a := newEnd(1, advertised)
	a.LearnPath(coretest.Peer(2), coretest.Peer(3).Address)
	for seed := range uint64(200) {
		coretest.Scrambler(seed, time.Hour).Scramble(&a.Port)
	}
	a.Audit()
	a.self.Now += pathLife
	if a.Address() != advertised || a.mayProtestAt > a.self.Now || slices.ContainsFunc(a.paths, func(w path) bool { return w.until > a.self.Now }) {
		t.Errorf("%+v", a.Port)
	}
}

func TestSendingInTheMiddleOfADatagramLeavesTheRestOfItAlone(t *testing.T) {
	a, b := twoEnds()
	second := wire.Taken{Nonce: 2}
	a.Begin()
	a.Put(&wire.Taken{Nonce: 1})
	a.Put(&second)
	a.Emit(b.listen, true)
	from, err := b.Open(a.listen, a.datagram, b)
	if err == nil {
		_, err = b.Next(&from)
	}
	if err != nil {
		t.Fatal(err)
	}
	b.send(a, false, &wire.Taken{Nonce: 3})
	m, err := b.Next(&from)
	if got, ok := m.(*wire.Taken); !ok || *got != second {
		t.Errorf("the second message is %v, %v", m, err)
	}
}

func TestEncodingInTheMiddleOfADatagramLeavesThatAlone(t *testing.T) {
	a, b := twoEnds()
	sent := wire.Taken{Nonce: 1}
	a.Begin()
	a.Put(&sent)
	a.Encode(&wire.Refer{Pointers: slices.Repeat([]wire.Pointer{{ID: 7, Address: b.listen}}, 8)})
	a.Emit(b.listen, true)
	from, err := b.Open(a.listen, a.datagram, b)
	if err != nil {
		t.Fatal(err)
	}
	m, err := b.Next(&from)
	if got, ok := m.(*wire.Taken); !ok || *got != sent {
		t.Errorf("the message is %v, %v", m, err)
	}
}
