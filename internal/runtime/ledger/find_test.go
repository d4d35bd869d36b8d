package ledger

import (
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

var searchedAt = time.Unix(1000, 0)

// namedLedger has gateways from id 1 on, each with its name and two tags. One more is in the roster, and was never seen.
func namedLedger(ids skipplus.Range, count int, nameOf func(int) string) (*Ledger, *Watch) {
	l := New()
	w := l.Open([]skipplus.Range{ids})
	for i := 1; i <= count; i++ {
		known := profile.Profile{Name: nameOf(i), Tags: []string{fmt.Sprintf("fw=1.%d", i%3), "kind=recloser"}, Ports: map[string]uint16{"dnp3": 20000}}
		encoded, _ := known.Encode()
		at := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 7470)
		w.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: skipplus.ID(i), Address: at}, Run: 1, Profile: alike.Of(encoded)}, searchedAt)
	}
	w.Note(watch.Event{Kind: watch.Synced}, searchedAt)
	w.Search(func(skipplus.Range) iter.Seq[skipplus.ID] {
		return slices.Values([]skipplus.ID{skipplus.ID(count + 1)})
	}, searchedAt)
	return l, w
}

func TestAGatewayIsFoundByPartOfItsNameATagOrItsAddress(t *testing.T) {
	names := []string{1: "St Mary’s Road pole", 2: "Große Straße", 3: "Quarry 11/33kV", 4: ""}
	l, w := namedLedger(skipplus.WholeLine, 4, func(i int) string { return names[i] })
	w.Note(watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 3}}, searchedAt)
	for text, want := range map[string]string{
		"st mary's  ROAD": "1 up", "STRASSE": "2 up", "11/33": "3 dark", "FW=1.1": "1 up, 4 up", "10.0.0.2:": "2 up",
		"q.*y": "", "pole fw": "", "dnp3": "",
	} {
		found, err := l.Find(directory.FindRequest{Text: text}, searchedAt)
		var got []string
		for _, m := range found.Gateways {
			got = append(got, fmt.Sprint(uint64(m.ID), " ", m.State))
		}
		if err != nil || strings.Join(got, ", ") != want || !found.Complete || found.NeverSeen != 1 {
			t.Errorf("%s: got %+v, %v; want %s", text, found, err, want)
		}
	}
	for _, bad := range []directory.FindRequest{{Text: " \u200b"}, {Text: "\xff"}, {Text: strings.Repeat("a", 513)}, {Text: "a", Limit: -1}} {
		if _, err := l.Find(bad, searchedAt); !errors.Is(err, directory.ErrInvalid) {
			t.Errorf("%+v: %v", bad, err)
		}
	}
}

func TestPagesOfMatchesLeaveNoneOut(t *testing.T) {
	const count = 3*copiedAtOnce + 1
	l, _ := namedLedger(skipplus.WholeLine, count, func(i int) string { return fmt.Sprint("Bay ", i) })
	request, next := directory.FindRequest{Text: "bay", Range: new(skipplus.WholeLine), Limit: 300}, skipplus.ID(1)
	for more := true; more; {
		found, _ := l.Find(request, searchedAt)
		for _, m := range found.Gateways {
			if m.ID != next {
				t.Fatalf("got %v, want %v", m.ID, next)
			}
			next++
		}
		more = found.Next != nil
		if more {
			request.Range.From = *found.Next
		}
	}
	if next != count+1 {
		t.Errorf("it ends before %v", next)
	}
}

func TestASearchSaysWhenItMayHaveMissedAGateway(t *testing.T) {
	feeder := skipplus.Prefix(0, 16)
	l, w := namedLedger(feeder, 2, func(int) string { return "Bay" })
	check := func(within *skipplus.Range, matches int, reason string) {
		t.Helper()
		found, _ := l.Find(directory.FindRequest{Text: "bay", Range: within}, searchedAt)
		if len(found.Gateways) != matches || found.Complete != (reason == "") || !strings.Contains(found.Reason, reason) {
			t.Errorf("got %+v, want %d and %q", found, matches, reason)
		}
	}
	check(&feeder, 2, "")
	check(new(skipplus.Only(2)), 1, "")
	check(nil, 2, "only a part")
	w.Note(watch.Event{Kind: watch.Stale, Reason: "its link is down"}, searchedAt)
	check(&feeder, 2, "out of date")
	w.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, searchedAt)
	check(&feeder, 2, "cut off")
	w.Close(searchedAt)
	check(&feeder, 0, "no picture")
}

func BenchmarkFindAmong60000(b *testing.B) {
	for script, name := range map[string]string{"ascii": "St Mary's Road pole", "cyrillic": "Подстанция Северная опора"} {
		b.Run(script, func(b *testing.B) {
			l, _ := namedLedger(skipplus.WholeLine, 60000, func(i int) string { return fmt.Sprint(name, " ", i) })
			for b.Loop() {
				if found, _ := l.Find(directory.FindRequest{Text: " 59999"}, searchedAt); len(found.Gateways) != 1 {
					b.Fatal(found)
				}
			}
		})
	}
}
