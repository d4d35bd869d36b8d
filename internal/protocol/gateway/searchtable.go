package gateway

import (
	"container/heap"
	"slices"
)

// searchTable finds searches by nonce, and is a heap by dueAt.
type searchTable struct {
	byNonce map[uint64]*search
	byTime  []*search
}

func (t *searchTable) Len() int { return len(t.byTime) }

func (t *searchTable) Less(i, j int) bool { return t.byTime[i].dueAt < t.byTime[j].dueAt }

func (t *searchTable) Swap(i, j int) {
	t.byTime[i], t.byTime[j] = t.byTime[j], t.byTime[i]
	t.byTime[i].index, t.byTime[j].index = i, j
}

func (t *searchTable) Push(item any) {
	s, _ := item.(*search)
	if t.byNonce == nil {
		t.byNonce = map[uint64]*search{}
	}
	s.index, t.byNonce[s.nonce], t.byTime = len(t.byTime), s, append(t.byTime, s)
}

func (t *searchTable) Pop() any {
	last := len(t.byTime) - 1
	s := t.byTime[last]
	t.byTime = slices.Delete(t.byTime, last, last+1)
	delete(t.byNonce, s.nonce)
	return s
}

func (t *searchTable) schedule(s *search, at Time) {
	s.dueAt = min(at, s.deadline)
	heap.Fix(t, s.index)
}
