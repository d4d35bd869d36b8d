package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// pagedTags has one gateway a page, with the tags at its id. The page of one with none fails.
type pagedTags [][]string

func (p pagedTags) Records(_ context.Context, r Range, _ int, _ ...string) (page PageOf[Record], _ error) {
	if p[r.From] == nil {
		return page, &RetryError{Reason: "timeout"}
	}
	page.Gateways = []Record{{Peer: Peer{ID: r.From}, Profile: Profile{Tags: p[r.From]}}}
	if slices.Contains(p[r.From], "twin") {
		page.Conflict = []Peer{{ID: r.From}, {ID: r.From}}
	}
	if int(r.From) < len(p)-1 {
		page.Next = new(r.From + 1)
	}
	return page, nil
}

func TestCountingByATagKeepsWhatItHasLearned(t *testing.T) {
	fleet := pagedTags{{"fw=1"}, {"fw=1", "fw=1"}, {"fw=a=b", "fw=1"}, {"fwx=1"}, {"fw"}, nil, {"fw=1"}}
	counts, err := CountByTag(t.Context(), fleet, Range{To: 9}, "fw", nil)
	want := TagCounts{
		Tag: "fw", Answered: 5, Without: []ID{3}, Unlisted: []Stretch{{5, 9}},
		Values: []Group{{Value: "1", Count: 3}, {Value: "", Count: 1, IDs: []ID{4}}, {Value: "a=b", Count: 1, IDs: []ID{2}}},
	}
	if err == nil || fmt.Sprint(counts) != fmt.Sprint(want) {
		t.Errorf("got %+v and %v", counts, err)
	}
}

func TestCountingByATagGoesOnPastATwinAndReportsIt(t *testing.T) {
	counts, err := CountByTag(t.Context(), pagedTags{{"fw=1", "twin"}, {"fw=1"}}, Range{To: 9}, "fw", nil)
	if !errors.Is(err, ErrConflict) || counts.Answered != 2 {
		t.Errorf("got %+v and %v", counts, err)
	}
}
