package directory_test

import (
	"fmt"
	"iter"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// heldBack plays one event a second about one gateway, and returns those that pass with the second in which they do.
func heldBack(t *testing.T, script string) string {
	start := time.Now()
	events := func(yield func(directory.Event, error) bool) {
		for word := range strings.FieldsSeq(strings.ReplaceAll(script, ".", "heartbeat")) {
			if !yield(directory.Event{Kind: directory.EventKind(word), Time: time.Now()}, nil) {
				return
			}
			time.Sleep(time.Second)
		}
	}
	var passed []string
	for event, err := range directory.DownAfter(3*time.Second, events) {
		switch {
		case err != nil:
			t.Fatal(err)
		case event.Kind == directory.EventDown:
			passed = append(passed, fmt.Sprintf("down@%s(of %s)", time.Since(start), event.Time.Sub(start)))
		case event.Kind != directory.EventHeartbeat:
			passed = append(passed, fmt.Sprintf("%s@%s", event.Kind, time.Since(start)))
		}
	}
	return strings.Join(passed, " ")
}

func TestDownIsHeldBackUntilItHasLasted(t *testing.T) {
	for script, want := range map[string]string{
		"up suspect down . . . . .":          "up@0s suspect@1s down@5s(of 2s)",
		"up suspect down . up . . .":         "up@0s suspect@1s up@4s",
		"up down . . up .":                   "up@0s suspect@1s up@4s",
		"up down up down . . . .":            "up@0s suspect@1s up@2s suspect@3s down@6s(of 3s)",
		"up down stale . . . synced":         "up@0s suspect@1s stale@2s down@6s(of 1s) synced@6s",
		"up down stale . . . up synced . .":  "up@0s suspect@1s stale@2s up@6s synced@7s",
		"up down . . . up down . . . up . .": "up@0s suspect@1s down@4s(of 1s) up@5s suspect@6s down@9s(of 6s) up@10s",
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := heldBack(t, script); got != want {
				t.Errorf("%s: got %s, want %s", script, got, want)
			}
		})
	}
}

func TestTheDelayGoesByTheEventsOwnTimes(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	event := func(kind directory.EventKind, ofDay, steady time.Time) directory.Event {
		return directory.Event{Kind: kind, Time: ofDay, Steady: steady}
	}
	var none time.Time
	for name, test := range map[string]struct {
		events []directory.Event
		downs  int
	}{
		"back in time":        {[]directory.Event{event("down", at(1), none), event("heartbeat", at(2), none), event("up", at(3), none)}, 0},
		"back too late":       {[]directory.Event{event("down", at(1), none), event("heartbeat", at(16), none), event("up", at(17), none)}, 1},
		"the clock set ahead": {[]directory.Event{event("down", at(1), at(1)), event("heartbeat", at(9999), at(2))}, 0},
		"the clock set back":  {[]directory.Event{event("down", at(9999), at(1)), event("heartbeat", at(1), at(16))}, 1},
	} {
		for _, pace := range []time.Duration{0, 20 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				downs := 0
				for event, err := range directory.DownAfter(15*time.Second, replay(test.events...)) {
					if time.Sleep(pace); err == nil && event.Kind == directory.EventDown {
						downs++
					}
				}
				if downs != test.downs {
					t.Errorf("%s, read at one in %s: got %d downs", name, pace, downs)
				}
			})
		}
	}
}

func replay(events ...directory.Event) iter.Seq2[directory.Event, error] {
	return func(yield func(directory.Event, error) bool) {
		for _, event := range events {
			if !yield(event, nil) {
				return
			}
		}
	}
}

func TestAHeldDownTakesTheMarkOfALaterList(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		var marks []bool
		for event, err := range directory.DownAfter(time.Second, replay(
			directory.Event{Kind: directory.EventDown, Time: time.Unix(1, 0), Partitioned: !cutOff},
			directory.Event{Kind: directory.EventSynced, Time: time.Unix(3, 0), Partitioned: cutOff},
		)) {
			if err == nil && event.Kind == directory.EventDown {
				marks = append(marks, event.Partitioned)
			}
		}
		if len(marks) != 1 || marks[0] != cutOff {
			t.Errorf("after a list with the mark %t: got %v", cutOff, marks)
		}
	}
}

func TestAHeldDownComesOutWholeAmongManyThatAreVoid(t *testing.T) {
	peer := directory.Peer{ID: 1, Address: netip.MustParseAddrPort("[fe80::1%eth0]:7470")}
	profile := directory.Profile{Name: `<Süd "1">`, Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"b", "a"}}
	down := directory.Event{
		Kind: directory.EventDown, Time: time.Unix(3, 0), Steady: time.Unix(2, 0), After: time.Unix(1, 0), Reason: "power", Partitioned: true,
		Gateway: directory.Member{Record: directory.Record{Peer: peer, Profile: profile}, Boot: 7}, Conflict: []directory.Peer{peer, {ID: 1}},
		Outage: "0000000000000001-00000007-0",
	}
	notOfADown := []string{"AddressMarks", "Unheard"}
	for fields, i := reflect.ValueOf(down), 0; i < fields.NumField(); i++ {
		if field := fields.Type().Field(i); field.IsExported() && !slices.Contains(notOfADown, field.Name) && fields.Field(i).IsZero() {
			t.Errorf("this test leaves out %s", field.Name)
		}
	}
	fade := []directory.Event{{Kind: directory.EventDown, Steady: down.Steady}, {Kind: directory.EventUp, Steady: down.Steady}}
	events := slices.Concat(fade, []directory.Event{down}, slices.Repeat(fade, 9), []directory.Event{{Kind: directory.EventHeartbeat, Steady: time.Unix(9, 0)}})
	var downs []directory.Event
	for event, err := range directory.DownAfter(time.Second, replay(events...)) {
		if err == nil && event.Kind == directory.EventDown {
			downs = append(downs, event)
		}
	}
	if !reflect.DeepEqual(downs, []directory.Event{down}) {
		t.Errorf("got %+v", downs)
	}
}

func TestASilenceBeyondACutIsHeldFromTheHeal(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	var got []string
	for event, err := range directory.DownAfter(time.Minute, replay(
		directory.Event{Kind: directory.EventDown, Time: at(100), Reason: "silent", Partitioned: true},
		directory.Event{Kind: directory.EventSynced, Time: at(150)},
		directory.Event{Kind: directory.EventSynced, Time: at(209)},
		directory.Event{Kind: directory.EventHeartbeat, Time: at(210)},
	)) {
		if got = append(got, fmt.Sprint(event.Kind, " ", event.Time.Unix())); err != nil || event.Kind == directory.EventDown && (event.Partitioned || !event.After.Equal(at(70))) {
			t.Errorf("got %+v", event)
		}
	}
	if want := "suspect 100, synced 150, synced 209, down 150, heartbeat 210"; strings.Join(got, ", ") != want {
		t.Errorf("got %q", got)
	}
}

func TestADownFallsDueBesideAMereSuspect(t *testing.T) {
	script := []directory.Event{
		{Kind: directory.EventDown, Time: time.Unix(1, 0)},
		{Kind: directory.EventSuspect, Time: time.Unix(15, 0)},
		{Kind: directory.EventHeartbeat, Time: time.Unix(16, 0)},
	}
	var downs []directory.ID
	for event, err := range directory.DownAfter(15*time.Second, func(yield func(directory.Event, error) bool) {
		for i, event := range script {
			event.Gateway.ID = directory.ID(i + 1)
			yield(event, nil)
		}
	}) {
		if err != nil {
			t.Fatal(err)
		} else if event.Kind == directory.EventDown {
			downs = append(downs, event.Gateway.ID)
		}
	}
	if !slices.Equal(downs, []directory.ID{1}) {
		t.Errorf("got the downs of %v", downs)
	}
}
