package directory

import (
	"encoding/json"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// heldDown is a down event that [DownAfter] holds back, or only the id of a suspect that has had none.
// It can be compared, and no reader can change it for another.
type heldDown struct {
	gateway Peer
	boot    uint32
	// down is false for a mere suspect.
	down, partitioned   bool
	time, steady, after time.Time
	reason, outage      string
	// lists is a downLists in JSON.
	lists string
}

type downLists struct {
	Profile  Profile `json:"p,omitzero"`
	Conflict []Peer  `json:"c,omitempty"`
}

func packDown(e Event) heldDown {
	lists, _ := json.Marshal(downLists{e.Gateway.Profile, e.Conflict}) // It always encodes.
	return heldDown{e.Gateway.Peer, e.Gateway.Boot, true, e.Partitioned, e.Time, e.Steady, e.After, e.Reason, e.Outage, string(lists)}
}

func (h *heldDown) event() Event {
	var lists downLists
	_ = json.Unmarshal([]byte(h.lists), &lists) // It is what packDown encoded.
	return Event{
		Kind: EventDown, Time: h.time, Steady: h.steady, After: h.after,
		Gateway: Member{Record: Record{h.gateway, lists.Profile}, Boot: h.boot},
		Reason:  h.reason, Outage: h.outage, Conflict: lists.Conflict, Partitioned: h.partitioned,
	}
}

// shelf has what all watches of the process hold back. They are mostly told the same, so each thing is there once, under a number.
var shelf struct {
	sync.RWMutex
	// byNumber is nil at the numbers that are free. Those are used again, which keeps each heldSet short.
	byNumber []*shelved
	free     []int
	// byID has the first of a chain.
	byID     map[ID]*shelved
	arrivals uint64
}

type shelved struct {
	heldDown
	number, holders int
	arrival         uint64
	next            *shelved
}

// heldSet is what one watch holds: a bit for each number on the shelf, and at most one thing for an id.
type heldSet []uint64

const wordBits = 64

func (s heldSet) has(number int) bool {
	return number/wordBits < len(s) && s[number/wordBits]>>(number%wordBits)&1 != 0
}

func (s heldSet) unset(number int) {
	if s.has(number) {
		s[number/wordBits] &^= 1 << (number % wordBits)
	}
}

func (s heldSet) find(id ID) *shelved {
	shelf.RLock()
	defer shelf.RUnlock()
	held := shelf.byID[id]
	for held != nil && !s.has(held.number) {
		held = held.next
	}
	return held
}

// all is for a caller that leaves the shelf alone meanwhile.
func (s heldSet) all() iter.Seq[*shelved] {
	return func(yield func(*shelved) bool) {
		shelf.RLock()
		defer shelf.RUnlock()
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(shelf.byNumber[i*wordBits+bits.TrailingZeros64(word)]) {
					return
				}
			}
		}
	}
}

func (s *heldSet) add(down heldDown) (number int) {
	shelf.Lock()
	defer shelf.Unlock()
	held := shelf.byID[down.gateway.ID]
	for held != nil && held.heldDown != down {
		held = held.next
	}
	if held == nil {
		held = shelve(down)
	}
	held.holders++
	*s = append(*s, make(heldSet, max(held.number/wordBits+1-len(*s), 0))...)
	(*s)[held.number/wordBits] |= 1 << (held.number % wordBits)
	return held.number
}

func shelve(down heldDown) *shelved {
	if shelf.byID == nil {
		shelf.byID = map[ID]*shelved{}
	}
	if len(shelf.free) == 0 {
		shelf.free, shelf.byNumber = append(shelf.free, len(shelf.byNumber)), append(shelf.byNumber, nil)
	}
	last := len(shelf.free) - 1
	shelf.arrivals++
	held := &shelved{heldDown: down, number: shelf.free[last], arrival: shelf.arrivals, next: shelf.byID[down.gateway.ID]}
	shelf.free, shelf.byNumber[held.number], shelf.byID[down.gateway.ID] = shelf.free[:last], held, held
	return held
}

func (s heldSet) remove(held *shelved) {
	s.unset(held.number)
	shelf.Lock()
	defer shelf.Unlock()
	if held.holders--; held.holders == 0 {
		unshelve(held)
	}
}

func unshelve(held *shelved) {
	first := shelf.byID[held.gateway.ID]
	link := &first
	for *link != held {
		link = &(*link).next
	}
	*link = held.next
	if shelf.byID[held.gateway.ID] = first; first == nil {
		delete(shelf.byID, held.gateway.ID)
	}
	shelf.byNumber[held.number], shelf.free = nil, append(shelf.free, held.number)
	if len(shelf.byID) == 0 {
		shelf.byNumber, shelf.free, shelf.byID = nil, nil, nil // A map never shrinks.
	}
}

func (s heldSet) clear() {
	for _, held := range slices.Collect(s.all()) {
		s.remove(held)
	}
}
