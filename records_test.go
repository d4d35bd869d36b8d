package fernmoor

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestAPageOfRecordsHasTheMarksOfItsLookups(t *testing.T) {
	members := Page{Gateways: []Peer{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}, Next: new(ID(9))}
	twins := []Peer{{ID: 3}, {ID: 3}}
	page, err := recordsOf(members, map[ID]Result{
		1: {}, 2: {Err: ErrNotFound, Caveats: Caveats{Partitioned: true}}, 3: {Err: ErrConflict, Caveats: Caveats{Conflict: twins}},
	}, nil, nil)
	if err != nil || len(page.Gateways) != 2 || *page.Next != 4 ||
		!page.Partitioned || !slices.Equal(page.Silent, []Peer{{ID: 2}}) || !slices.Equal(page.Conflict, twins) {
		t.Errorf("got %+v, %v", page, err)
	}
}

func TestAPageOfRecordsThatFailsHasNoNext(t *testing.T) {
	members := Page{Gateways: []Peer{{ID: 1}, {ID: 2}}, Next: new(ID(9))}
	for _, ending := range []error{&RetryError{}, context.Canceled} {
		if page, err := recordsOf(members, map[ID]Result{2: {}}, nil, ending); !errors.Is(err, ending) || page.Next != nil {
			t.Errorf("got %+v, %v", page, err)
		}
	}
}
