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
	tick := leaf.Tick(header)
	if mark, is := TickMark(tick); !is || mark != MarkOf(last.Boot) {
		t.Fatalf("its mark is %x", mark)
	}
	if got, ok := host.OpenTick(tick, last); !ok || got != header {
		t.Fatalf("it opens as %+v, %t", got, ok)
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

	tock, _ := leaf.Tock(header, &Held{Better: true})
	if held := host.OpenTock(tock, header); held == nil || !held.Better || held.Moved {
		t.Fatalf("the tock opens as %+v", held)
	}
	if host.OpenTock(tock, later) != nil || host.OpenTock(tick[TickBytes-TockBytes:], header) != nil {
		t.Error("the answer to another tick opens, or the tick itself")
	}
	for bit := range 8 * TockBytes {
		damaged := slices.Clone(tock)
		damaged[bit/8] ^= 1 << (bit % 8)
		if host.OpenTock(damaged, header) != nil {
			t.Errorf("it opens with bit %d changed", bit)
		}
	}
}
