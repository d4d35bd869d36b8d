package fernmoor_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"fernmoor.example/fernmoor"
)

// markedPages is oneAPage, with marks on the page of one id.
type markedPages struct {
	id    fernmoor.ID
	marks fernmoor.Caveats
}

func (m markedPages) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	page, err := oneAPage{}.Range(ctx, r, limit)
	if r.From == m.id {
		page.Caveats = m.marks
	}
	return page, err
}

func listAll(t *testing.T, pager fernmoor.Pager) (ids []fernmoor.ID, ending error) {
	for peer, err := range fernmoor.Members(t.Context(), pager, fernmoor.Range{From: 1, To: 9}) {
		if ending = err; err == nil {
			ids = append(ids, peer.ID)
		}
	}
	return ids, ending
}

func TestMembersStopsBeforeAPageThatIsCutOff(t *testing.T) {
	ids, err := listAll(t, markedPages{2, fernmoor.Caveats{Partitioned: true}})
	if !slices.Equal(ids, []fernmoor.ID{1}) || !errors.As(err, new(*fernmoor.RetryError)) {
		t.Errorf("got %v, %v", ids, err)
	}
}

func TestMembersKeepsAConflictWhenALaterPageFails(t *testing.T) {
	ids, err := listAll(t, markedPages{2, fernmoor.Caveats{Conflict: make([]fernmoor.Peer, 2)}})
	if len(ids) != 3 || !errors.Is(err, fernmoor.ErrConflict) {
		t.Errorf("got %v, %v", ids, err)
	}
}
