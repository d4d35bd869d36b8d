package fernmoor

import (
	"encoding/json"
	"time"
	"unique"
)

// heldDown is a down event that [DownAfter] holds back. Many watches hold the same, and those share one copy.
type heldDown struct {
	said unique.Handle[packedDown]
	// dueAt counts from the first event of its watch.
	dueAt time.Duration
}

// packedDown is a down event in a form that can be compared, and that no reader can change for another.
type packedDown struct {
	gateway             Peer
	boot                uint32
	partitioned         bool
	time, steady, after time.Time
	reason              string
	// lists is a downLists in JSON.
	lists unique.Handle[string]
}

type downLists struct {
	Profile  Profile `json:"p,omitzero"`
	Conflict []Peer  `json:"c,omitempty"`
}

func packDown(e Event) unique.Handle[packedDown] {
	lists, _ := json.Marshal(downLists{e.Gateway.Profile, e.Conflict}) // It always encodes.
	return unique.Make(packedDown{e.Gateway.Peer, e.Gateway.Boot, e.Partitioned, e.Time, e.Steady, e.After, e.Reason, unique.Make(string(lists))})
}

func (h heldDown) id() ID { return h.said.Value().gateway.ID }

func (h heldDown) event() Event {
	p := h.said.Value()
	var lists downLists
	_ = json.Unmarshal([]byte(p.lists.Value()), &lists) // It is what packDown encoded.
	return Event{
		Kind: EventDown, Time: p.time, Steady: p.steady, After: p.after, Gateway: Member{Record{p.gateway, lists.Profile}, p.boot},
		Reason: p.reason, Conflict: lists.Conflict, Partitioned: p.partitioned,
	}
}

func (h *heldDown) mark(partitioned bool) {
	p := h.said.Value()
	p.partitioned = partitioned
	h.said = unique.Make(p)
}
