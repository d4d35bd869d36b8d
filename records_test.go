package fernmoor

import (
	"errors"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lookedUp returns a listing of the ids from 1 to count, whose words had no profiles, after the answers to the first of their lookups.
func lookedUp(count ID, answers ...search.Answer) (l *listing, lines map[ID]Line, err error) {
	lines = map[ID]Line{}
	l = new(Gateway).newListing(true, func(line Line) bool {
		lines[line.Gateway.ID] = line
		return true
	})
	list := search.Answer{Outcome: search.Complete}
	for id := range count {
		list.Members = append(list.Members, wire.Pointer{ID: id + 1})
	}
	l.hear(list)
	l.conclude(list, Prefix(0, 0))
	for i, answer := range answers {
		answer.Gateway, l.describing[0] = list.Members[i], list.Members[i].ID
		err = errors.Join(err, l.hearLookup(answer))
	}
	return l, lines, err
}

func TestAPageOfRecordsHasTheMarksOfItsLookups(t *testing.T) {
	l, lines, err := lookedUp(3, search.Answer{Outcome: search.Found}, search.Answer{Outcome: search.NotFound, Partitioned: true},
		search.Answer{Outcome: search.Found, Conflict: []wire.Pointer{{ID: 3}, {ID: 3}}})
	var page PageOf[Record]
	if addRecords(&page, lines, nil, 3); err != nil || len(page.Gateways) != 2 || !l.caveats.Partitioned ||
		!slices.Equal(page.Silent, []Peer{{ID: 2}}) || !slices.Equal(page.Conflict, []Peer{{ID: 3}, {ID: 3}}) {
		t.Errorf("got %+v, %v", page, err)
	}
}

func TestOnlyAPageLongerThanAFeederEndsWhereItsProfilesDo(t *testing.T) {
	found, late := search.Answer{Outcome: search.Found}, search.Answer{Reason: search.ReasonTimeout}
	for _, test := range []struct {
		count   ID
		answers []search.Answer
		ends    bool
	}{
		{largestFeeder, []search.Answer{found, late}, false},
		{largestFeeder + 1, []search.Answer{found, late}, true},
		{largestFeeder + 1, []search.Answer{late, found}, false},
	} {
		l, _, err := lookedUp(test.count, test.answers...)
		if next := l.firstUndescribed(); err == nil || (next != nil) != test.ends || test.ends && *next != 2 {
			t.Errorf("%+v: got %v, %v", test, next, err)
		}
	}
}

func TestARefusedPageOfRecordsKeepsToItsLimit(t *testing.T) {
	found := search.Answer{Outcome: search.Found}
	_, lines, _ := lookedUp(3, found, found, found)
	var page PageOf[Record]
	if addRecords(&page, lines, nil, 1); len(page.Gateways) != 1 || page.Gateways[0].ID != 1 {
		t.Errorf("got %+v", page)
	}
}
