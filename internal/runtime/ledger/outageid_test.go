package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestEachOutageHasItsOwnIDOnItsDownAndItsUp(t *testing.T) {
	all, now := []skipplus.Range{skipplus.WholeLine}, time.Unix(1000, 0)
	l, told := New(), Told{}
	l.Chronicle(all)
	w := l.Open(all)
	tell := func(kind watch.Kind, run, returns uint32) {
		w.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: 1}, Run: run, Returns: returns}, now)
	}
	expect := func(check bool, want string) {
		t.Helper()
		entries, _ := l.TakeEntries(told, check, now)
		var got []string
		for _, made := range entries {
			e, sound := ParseEntry(strings.Split(string(made.Append(nil)), " ")[1:])
			if e.Kind != KindGap || !sound {
				got = append(got, fmt.Sprint(e.Kind, strings.TrimPrefix(e.Outage.Of(1), "0000000000000001-0000000")))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	tell(watch.Up, 7, 0)
	tell(watch.Synced, 0, 0)
	tell(watch.Down, 7, 0)
	tell(watch.Up, 7, 0)
	tell(watch.Down, 7, 0) // It has yet to hear of its return.
	tell(watch.Up, 7, 0)
	expect(false, "upnone down7-0 up7-0 down7-1 up7-1")

	l.Recount(1, 7, 5) // Another agent has seen more.
	l.Recount(1, 6, 9)
	tell(watch.Down, 7, 5)
	tell(watch.Up, 8, 0)
	tell(watch.Up, 9, 3)
	expect(false, "down7-5 up7-5 upnone")

	// After a crash, the history may have a down that the ledger lacks.
	told.Add(&Entry{Kind: KindDown, IDs: skipplus.Only(1), Run: 9, Outage: OutageID{9, 3, true}})
	expect(true, "up9-3")
	tell(watch.Down, 9, 3)
	expect(false, "down9-4")

	// Release 0.6.1 drops the count from the outage file, but not from the history.
	l.members[0].returns = 0
	expect(true, "")
	tell(watch.Up, 9, 4)
	expect(false, "up9-4")
}

func TestTheOutageFileKeepsTheCountOfReturns(t *testing.T) {
	var e encoder
	e.member(&member{phase: dark, cause: silent, run: 1<<32 - 1, returns: 1<<32 - 2})
	line, _, _ := strings.Cut(string(e.text), "\n")
	d := decoder{fields: strings.Split(line, " ")[1:]}
	if m := d.member(member{}.profile); !d.sound() || m.run != 1<<32-1 || m.returns != 1<<32-2 {
		t.Errorf("%s gives %+v", line, m)
	}
}
