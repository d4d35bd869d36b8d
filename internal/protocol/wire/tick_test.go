package wire

import (
	"slices"
	"testing"
)

func TestATickAndItsTockOpenOnlyAsTheyWereSent(t *testing.T) {
	leaf, host := NewSealer("net", []Key{{1}}), NewSealer("net", []Key{{2}, {1}})
	last := Header{Sender: 7, Boot: 0xabcdef123456, Counter: 0x1fffe}
	header := last
	header.Counter += 5
	tick := leaf.SealTick(Tick{header, true})
	if mark, is := TickMark(tick); !is || mark != MarkOf(last.Boot) {
		t.Fatalf("its mark is %x", mark)
	}
	if got, ok := host.OpenTick(tick, last); !ok || got != (Tick{header, true}) {
		t.Fatalf("it opens as %+v, %t", got, ok)
	}
	unpaired := slices.Clone(tick)
	unpaired[tickRunBytes] ^= tickPaired >> 8
	if _, ok := host.OpenTick(unpaired, last); ok {
		t.Error("it opens as one that is not paired")
	}
	later, otherLeaf, otherRun := header, last, last
	later.Counter++
	otherLeaf.Sender++
	otherRun.Boot += 1 << 40
	for _, wrong := range []Header{header, later, otherLeaf, otherRun} {
		if _, ok := host.OpenTick(tick, wrong); ok {
			t.Errorf("it opens after %+v", wrong)
		}
	}

	tock := leaf.SealTock(Tock{Better: true}, header)
	if got, ok := host.OpenTock(tock, header); !ok || got != (Tock{Better: true}) {
		t.Fatalf("the tock opens as %+v, %t", got, ok)
	}
	opens := func(datagram []byte, tick Header) bool {
		_, ok := host.OpenTock(datagram, tick)
		return ok
	}
	if opens(tock, later) || opens(tick[TickBytes-TockBytes:], header) {
		t.Error("the answer to another tick opens, or the tick itself")
	}
	for bit := range 8 * TockBytes {
		damaged := slices.Clone(tock)
		damaged[bit/8] ^= 1 << (bit % 8)
		if opens(damaged, header) {
			t.Errorf("it opens with bit %d changed", bit)
		}
	}
}
