package directory

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

var dawn = time.Date(2027, 1, 8, 6, 0, 0, 0, time.UTC)

// diary is a history whose agent has stored all up to its present.
type diary struct {
	events []StoredEvent
	now    time.Time
	// unsaved: its disk fails.
	unsaved bool
	// onFollow is called when a reader has had all, and says whether it gets another heartbeat.
	onFollow func() bool
}

func (d *diary) cursor(number int) string { return fmt.Sprintf("%d-0000000a", number) }

func (d *diary) add(kind EventKind, id ID, boot uint32) *StoredEvent {
	event := StoredEvent{Cursor: d.cursor(len(d.events) + 1), Kind: kind, Noted: d.now, Date: Date{Time: d.now, Witnessed: true}}
	event.Gateway.ID, event.Gateway.Boot = id, boot
	d.events = append(d.events, event)
	return &d.events[len(d.events)-1]
}

func (d *diary) wait(seconds int) { d.now = d.now.Add(time.Duration(seconds) * time.Second) }

func (d *diary) History(_ context.Context, request HistoryRequest) iter.Seq2[StoredEvent, error] {
	return func(yield func(StoredEvent, error) bool) {
		at := int(numberOf(request.After))
		if at > len(d.events) {
			yield(StoredEvent{}, ErrCursorGone)
			return
		}
		sign := StoredEvent{Kind: EventSynced}
		if !d.unsaved {
			sign.StoredUntil = d.now
		}
		for {
			for ; at < len(d.events); at++ {
				if !yield(d.events[at], nil) {
					return
				}
			}
			sign.Cursor, sign.Noted = d.cursor(at), d.now
			if !yield(sign, nil) || !request.Follow || !d.onFollow() {
				return
			}
			sign = StoredEvent{Kind: EventHeartbeat}
		}
	}
}

func (d *diary) quiet(t *testing.T, seconds int, request HistoryRequest) (events []StoredEvent) {
	t.Helper()
	q := QuietHistory{Read: d.History, DownAfter: time.Duration(seconds) * time.Second}
	for event, err := range q.History(t.Context(), request) {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, event)
	}
	return events
}

func storyOf(events []StoredEvent) string {
	var words []string
	for _, e := range events {
		words = append(words, fmt.Sprintf("%s%d", e.Kind, uint64(e.Gateway.ID)))
	}
	return strings.Join(words, " ")
}

func TestAQuietHistoryHasOnlyTheLongOutages(t *testing.T) {
	for name, c := range map[string]struct {
		play func(d *diary)
		want string
	}{
		"a blink":   {func(d *diary) { d.wait(10); d.add(EventUp, 1, 1) }, ""},
		"a reboot":  {func(d *diary) { d.wait(3); d.add(EventUp, 1, 2) }, "up1"},
		"a move":    {func(d *diary) { d.add(EventUp, 1, 1).Gateway.Address = netip.MustParseAddrPort("10.0.0.1:1") }, "up1"},
		"an outage": {func(d *diary) { d.wait(11); d.add(EventUp, 1, 1) }, "down1 up1"},
		"it lasts":  {func(d *diary) { d.wait(11) }, "down1"},
		"too soon":  {func(d *diary) { d.wait(9) }, ""},
		"retired":   {func(d *diary) { d.add(EventRetired, 1, 1); d.wait(11) }, "retired1"},
		"others are not held up": {
			func(d *diary) { d.add(EventUp, 2, 1); d.add(EventGap, 0, 0); d.wait(11) }, "up2 gap0 down1",
		},
		"a return may be on its way to the disk": {func(d *diary) { d.wait(11); d.unsaved = true }, ""},
		"the disk stays full":                    {func(d *diary) { d.wait(21); d.unsaved = true }, "down1"},
		"it may have begun long before its verdict": {func(d *diary) {
			d.add(EventDown, 2, 1).Date = Date{After: d.now.Add(-7 * time.Second), Time: d.now}
			d.wait(4)
			d.add(EventUp, 1, 1)
			d.add(EventUp, 2, 1)
		}, "down2 up2"},
		"nothing bounds its start": {func(d *diary) { d.add(EventDown, 2, 1).Witnessed = false }, "down2"},
		"a fresh outage is restated": {func(d *diary) {
			d.add(EventDown, 2, 1).Restated = true
			d.add(EventUp, 2, 1)
		}, "up2"},
		"the clock is set back by less than it has waited": {func(d *diary) {
			d.wait(8 - 6)
			d.add(EventGap, 0, 0).Reason = "unrecorded"
			d.wait(4)
			d.add(EventUp, 1, 1)
		}, "down1 gap0 up1"},
		"the agent restarts": {func(d *diary) {
			gap := d.add(EventGap, 0, 0)
			gap.Reason, gap.Cursor = "unrecorded", "2-0000000b"
		}, "gap0"},
		"the clock is set back": {func(d *diary) { d.wait(-3600); d.add(EventGap, 0, 0) }, "down1 gap0"},
		"an old outage is restated": {
			func(d *diary) {
				e := d.add(EventDown, 2, 1)
				e.Restated, e.Time = true, d.now.Add(-time.Hour)
				d.add(EventUp, 2, 1)
			}, "down2 up2",
		},
		"a crash has the down told twice": {func(d *diary) {
			d.wait(11)
			d.add(EventDown, 1, 1).Date = Date{After: d.now.Add(-time.Second), Time: d.now}
			d.add(EventUp, 1, 1)
		}, "down1 up1"},
	} {
		d := &diary{now: dawn}
		d.add(EventDown, 1, 1)
		c.play(d)
		if got := storyOf(d.quiet(t, 10, HistoryRequest{})); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func (d *diary) addAtRandom(random *rand.Rand, delay int) {
	const gateways = 5
	kinds := []EventKind{EventDown, EventDown, EventDown, EventUp, EventUp, EventRetired, EventUnretired, EventGap}
	dark := darkAfter(d.events)
	e := d.add(kinds[random.IntN(len(kinds))], ID(random.IntN(gateways)), uint32(random.IntN(2)))
	e.Restated, e.Witnessed = random.IntN(10) == 0, random.IntN(5) > 0
	e.Restated = e.Restated || e.Witnessed && dark[e.Gateway.ID]
	if e.Kind == EventGap && random.IntN(3) == 0 {
		e.Reason = "unrecorded"
	}
	if random.IntN(2) == 0 {
		e.After = d.now.Add(-time.Duration(random.IntN(delay+2)) * time.Second)
	}
}

// A reader follows while the history grows. Another must get the same from each of its cursors, at any later time.
func TestAQuietHistoryGoesOnFromEachOfItsCursors(t *testing.T) {
	const delay = 6
	for seed := range uint64(300) {
		random, d := rand.New(rand.NewPCG(seed, 0)), &diary{now: dawn}
		d.onFollow = func() bool {
			if len(d.events) >= 60 {
				d.wait(1)
				return d.now.Sub(d.events[len(d.events)-1].Noted) < 2*delay*time.Second
			}
			d.wait(random.IntN(3))
			for range random.IntN(3) {
				d.addAtRandom(random, delay)
			}
			return true
		}
		live := d.quiet(t, delay, HistoryRequest{Follow: true, Heartbeats: true})
		if got, want := darkAfter(live), darkAfter(d.events); !maps.Equal(got, want) {
			t.Fatalf("seed %d: the reader has %v as dark, and the history %v", seed, got, want)
		}
		isSign := func(e StoredEvent) bool { return !e.Stored() }
		for i, from := range live {
			want := slices.DeleteFunc(slices.Clone(live[i+1:]), isSign)
			got := d.quiet(t, delay, HistoryRequest{After: from.Cursor})
			sameCursor := func(a, b StoredEvent) bool { return a.Cursor == b.Cursor }
			if storyOf(got) != storyOf(want) || !slices.EqualFunc(got, want, sameCursor) {
				t.Fatalf("seed %d, after %s:\n got %s\nwant %s", seed, from.Cursor, storyOf(got), storyOf(want))
			}
		}
	}
}

func darkAfter(events []StoredEvent) map[ID]bool {
	dark := map[ID]bool{}
	for _, e := range events {
		if e.Kind == EventDown || e.Kind == EventUnretired {
			dark[e.Gateway.ID] = true
		} else if e.Stored() && e.Kind != EventGap {
			delete(dark, e.Gateway.ID)
		}
	}
	return dark
}

func TestAReaderThatDropsItsDelayGetsTheDownsThatWereHeld(t *testing.T) {
	d := &diary{now: dawn}
	d.add(EventDown, 1, 1)
	d.add(EventUp, 2, 1)
	cursor := d.quiet(t, 10, HistoryRequest{})[0].Cursor
	d.add(EventDown, 3, 1)
	if got := storyOf(d.quiet(t, 0, HistoryRequest{After: cursor})); got != "down1 down3" {
		t.Errorf("got %q", got)
	}
}

func TestAQuietHistoryEndsWithTheCause(t *testing.T) {
	d, errFull := &diary{now: dawn}, errors.New("full")
	d.add(EventDown, 1, 1)
	for _, c := range []struct {
		quiet QuietHistory
		after string
		want  error
	}{
		{QuietHistory{DownAfter: -time.Second}, "", ErrInvalid},
		{QuietHistory{DownAfter: time.Second}, "9-0000000a~0-00000000", ErrCursorGone},
		{QuietHistory{DownAfter: time.Second}, "1-0000000a~0-00000000~x", ErrInvalid},
		{QuietHistory{DownAfter: time.Second, Room: func(int) error { return errFull }}, "", errFull},
	} {
		var got error
		c.quiet.Read = d.History
		for _, got = range c.quiet.History(t.Context(), HistoryRequest{After: c.after}) {
			continue
		}
		if !errors.Is(got, c.want) {
			t.Errorf("got %v, want %v", got, c.want)
		}
	}
}
