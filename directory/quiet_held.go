package directory

import (
	"cmp"
	"container/heap"
	"container/list"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// downRank is the order in which a [QuietHistory] releases downs: by the earliest start, and then by the event's number. The zero value is none.
type downRank struct {
	startMs int64
	number  uint64
}

const downRankFormat = "%d.%d"

func (r downRank) String() string { return fmt.Sprintf(downRankFormat, r.startMs, r.number) }

func parseDownRank(text string) (r downRank, err error) {
	if text == "" {
		return r, nil
	}
	_, _ = fmt.Sscanf(text, downRankFormat, &r.startMs, &r.number) // The comparison finds more than its error does.
	if text != r.String() {
		return r, invalid.Errorf("no cursor ends in %.40q: give one that came with an event", text)
	}
	return r, nil
}

func (r downRank) before(other downRank) bool {
	return cmp.Or(cmp.Compare(r.startMs, other.startMs), cmp.Compare(r.number, other.number)) < 0
}

// covers reports whether a down has been released, if those up to this rank have.
func (r downRank) covers(down downRank) bool { return r != downRank{} && !r.before(down) }

// earliestStart returns from when the outage of a down may have lasted. It is zero if nothing bounds that.
func earliestStart(down StoredEvent) time.Time {
	switch {
	case down.Kind == EventUnretired: // Its date is of the outage that the retirement had ended.
		return down.Noted
	case !down.After.IsZero():
		return down.After
	case down.Witnessed || down.Gateway.Boot == 0: // One that was never seen has only been missed since then.
		return cmp.Or(down.Time, down.Noted)
	}
	return time.Time{}
}

type heldEvent struct {
	StoredEvent
	// from is the cursor that comes before it.
	from string
	rank downRank
	// Its places in heldEvents.
	element *list.Element
	index   int
}

// heldEvents has the downs that a [QuietHistory] holds back.
type heldEvents struct {
	// stored has a *heldEvent for each, in the history's order, as has each list of byID.
	stored list.List
	byID   map[ID][]*heldEvent
	byRank rankHeap
	// released is the highest rank that has been, since none was held.
	released downRank
	// lastNoted is that of the last that was added.
	lastNoted time.Time
}

func (h *heldEvents) count() int { return len(h.byRank) }

// next returns the one that is to be released first. There must be one.
func (h *heldEvents) next() *heldEvent { return h.byRank[0] }

func (h *heldEvents) add(down StoredEvent, from string) {
	startMs := max(min(earliestStart(down).UnixMilli(), down.Noted.UnixMilli()), 0)
	e := &heldEvent{StoredEvent: down, from: from, rank: downRank{startMs, numberOf(down.Cursor)}}
	e.element = h.stored.PushBack(e)
	heap.Push(&h.byRank, e)
	if h.byID == nil {
		h.byID = map[ID][]*heldEvent{}
	}
	h.byID[down.Gateway.ID] = append(h.byID[down.Gateway.ID], e)
	h.lastNoted = down.Noted
}

// release removes the next. It stands for any that came earlier about its gateway.
func (h *heldEvents) release() StoredEvent {
	e := h.next()
	if !h.released.covers(e.rank) {
		h.released = e.rank
	}
	h.removeFirst(e.Gateway.ID, slices.Index(h.byID[e.Gateway.ID], e)+1)
	return e.StoredEvent
}

// drop removes a gateway's, and returns the first of them, or nil.
func (h *heldEvents) drop(id ID) *StoredEvent {
	own := h.byID[id]
	if len(own) == 0 {
		return nil
	}
	h.removeFirst(id, len(own))
	return &own[0].StoredEvent
}

func (h *heldEvents) removeFirst(id ID, count int) {
	own := h.byID[id]
	for _, e := range own[:count] {
		h.stored.Remove(e.element)
		heap.Remove(&h.byRank, e.index)
	}
	h.byID[id] = own[count:]
	if count == len(own) {
		delete(h.byID, id)
	}
	if h.count() == 0 {
		*h = heldEvents{} // A map never shrinks.
	}
}

// cursor returns what a cursor must add to have the same downs held again.
func (h *heldEvents) cursor() string {
	if h.count() == 0 {
		return ""
	}
	text := cursorMark + h.stored.Front().Value.(*heldEvent).from
	if h.released != (downRank{}) {
		text += cursorMark + h.released.String()
	}
	return text
}

// rankHeap is a [heap.Interface].
type rankHeap []*heldEvent

func (h rankHeap) Len() int { return len(h) }

func (h rankHeap) Less(i, j int) bool { return h[i].rank.before(h[j].rank) }

func (h rankHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *rankHeap) Push(held any) {
	e := held.(*heldEvent)
	e.index = len(*h)
	*h = append(*h, e)
}

func (h *rankHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return e
}
