//go:build linux

package main

import (
	"slices"
	"testing"
)

func stores(kind string, second float64) doctor {
	return func(rec *record, _ *request) {
		e := storedEvent{Kind: kind, Gateway: member{pointer: at(30)}, Time: rec.Zero.Add(seconds(0, second).To), Witnessed: true}
		rec.Lives[origin].History = []storedEvent{e}
	}
}

func TestDoctoredHistories(t *testing.T) {
	dead := lived(bystander, 0, 20)
	mustJudge(t, []doctored{
		{"up", "", []doctor{stores(up, 30)}},
		{"down", "", []doctor{stores(down, 23), dead}},
		{"up after its death", "history", []doctor{stores(up, 30), dead}},
		{"down while it runs", "history", []doctor{stores(down, 30)}},
		{"dated too late", "history", []doctor{stores(down, 55), dead}},
	})
}

func TestAConsumerMustHaveEachEventOnceAndInOrder(t *testing.T) {
	of := func(kind string, i id) storedEvent { return storedEvent{Kind: kind, Gateway: member{pointer: at(i)}} }
	a, b := of(down, 10), of(down, 20)
	if got := darkAfter([]storedEvent{b, a, of(down, 30), of(retired, 20), of(gap, 10), of(up, 30), of(unretired, 5)}); !slices.Equal(got, []id{5, 10}) {
		t.Errorf("dark: %v", got)
	}
	for n, c := range []*consumer{{events: []storedEvent{a, b}}, {events: []storedEvent{b}}, {events: []storedEvent{b, a}}, {events: []storedEvent{a, a, b}}, {events: []storedEvent{a, b}, resets: 1}} {
		if fault := c.differs([]storedEvent{a, b}, 0); (fault == "") != (n == 0) {
			t.Errorf("consumer %d: %q", n, fault)
		}
	}
}
