//go:build linux

package main

import (
	"slices"
	"testing"
)

func told(second float64, kind string, who id, reason string) event {
	return event{At: seconds(second, second).From, Kind: kind, Reason: reason, Gateway: member{at(who), 1}}
}

func TestDoctoredWatches(t *testing.T) {
	opening := func(ids ...id) (events []event) {
		for _, i := range ids {
			events = append(events, told(11, up, i, ""))
		}
		return append(events, told(11, synced, 0, ""))
	}
	then := func(events ...event) []event { return append(opening(10, 20, 30), events...) }
	died := lived(target, 0, 40)
	restarted := func(rec *record, r *request) {
		died(rec, r)
		rec.Lives = append(rec.Lives, &life{pointer: at(20), Exists: seconds(40.1, 200), Serves: seconds(41, 200)})
	}
	hushed := func(rec *record, _ *request) {
		w := rec.Lives[origin].Watch
		w.Events = slices.DeleteFunc(w.Events, func(e event) bool { return span{e.At, e.At}.within(seconds(20, 26)) })
	}
	for _, c := range []struct {
		name    string
		broken  bool
		events  []event
		doctors []doctor
	}{
		{"honest", false, then(), nil},
		{"synced too early", true, append(opening(10, 30), told(12, up, 20, "")), nil},
		{"a stranger", true, then(told(20, up, 40, "")), nil},
		{"a death", false, then(told(41, suspect, 20, ""), told(43, down, 20, "silent")), []doctor{died}},
		{"a crash called a goodbye", true, then(told(43, down, 20, "left")), []doctor{died}},
		{"a crash called a last gasp", true, then(told(43, down, 20, "power")), []doctor{died}},
		{"a last gasp", false, then(told(40.2, down, 20, "power")), []doctor{died, gasped}},
		{"a last gasp called a clean stop", true, then(told(40.2, down, 20, "left")), []doctor{died, gasped}},
		{"a last gasp unheard", true, then(told(43, down, 20, "silent")), []doctor{died, gasped}},
		{"a last gasp lost in a fade", false, then(told(43, down, 20, "silent")), []doctor{died, gasped, suffers(origin, fade, 40, 41)}},
		{"a death missed", true, then(), []doctor{died}},
		{"suspect for good", true, then(told(41, suspect, 20, "")), []doctor{died}},
		{"synced with the dead", true, then(told(50, synced, 0, ""), told(51, down, 20, "silent")), []doctor{died}},
		{"a restart", false, then(told(42, up, 20, "")), []doctor{restarted}},
		{"a restart missed", true, then(), []doctor{restarted}},
		{"down in its own outage", false, then(told(43, down, 20, "silent"), told(51, up, 20, "")), []doctor{suffers(target, severed, 40, 50)}},
		{"down in the watcher's outage", true, then(told(43, down, 20, "silent"), told(51, up, 20, "")), []doctor{suffers(origin, severed, 40, 44)}},
		{"stale in the watcher's outage", false, then(told(44, stale, 0, ""), told(51, synced, 0, "")), []doctor{suffers(origin, deaf, 40, 50)}},
		{"stale too late", true, then(told(45, stale, 0, ""), told(51, synced, 0, "")), []doctor{suffers(origin, deaf, 40, 50)}},
		{"stale for a while", false, then(told(43, stale, 0, ""), told(51, synced, 0, "")), nil},
		{"stale for good", true, then(told(43, stale, 0, "")), nil},
		{"no heartbeat", true, then(), []doctor{hushed}},
		{"no heartbeat in a pause", false, then(), []doctor{hushed, suffers(origin, paused, 20, 26)}},
		{"ended early", true, then(), []doctor{func(rec *record, _ *request) { rec.Lives[origin].Watch.Open.To = seconds(0, 199.5).To }}},
	} {
		rec, events := honest(), c.events
		for second := 11.5; second < 200; second++ {
			events = append(events, told(second, heartbeat, 0, ""))
		}
		slices.SortStableFunc(events, func(a, b event) int { return int(a.At - b.At) })
		rec.Requests, rec.Lives[origin].Watch = nil, &watch{Ranges: []idRange{{0, 99}}, Open: seconds(10, 200), Events: events}
		for _, doctor := range c.doctors {
			doctor(rec, nil)
		}
		if got := judge(rec); len(got) > 0 != c.broken {
			t.Errorf("%s: want broken %t, got %v", c.name, c.broken, got)
		}
	}
}
