package forward

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// maxEarlier is how many starts of the agent are remembered.
const maxEarlier = 1024

// beforeAll is the cursor after which the whole history comes. Each message of a reset has it,
// since no less will give back a part of one that was lost.
var beforeAll = store.Cursor{}.String()

// place is how far a forwarder has got. It is also the state file's format.
type place struct {
	Ranges []fernmoor.Span `json:"ranges"`
	Cursor string          `json:"cursor"`
	// Epoch and Number are those of the last message. The number is zero until the epoch's reset is over.
	Epoch  string `json:"epoch"`
	Number uint64 `json:"number"`
	// Earlier has the last cursor that was passed in each earlier run of the agent.
	Earlier []string `json:"earlier,omitempty"`
	// Run is the tag of a run of the agent whose history has all that was sent in this epoch.
	Run   uint32    `json:"run,omitempty"`
	Began time.Time `json:"began,omitzero"`
	Reset progress  `json:"reset,omitzero"`
	// DownAfter is the epoch's. The preview of 0.7.0 sent downs in another order, and has another name for it, so each begins an epoch after the other.
	DownAfter time.Duration `json:"held_ns,omitempty"`
	// Unrepeatable is the number up to which messages may have been chosen while the agent could not save. Those would not be chosen again.
	Unrepeatable uint64 `json:"unrepeatable,omitempty"`
	// Last is the last message.
	Last json.RawMessage `json:"last,omitempty"`
}

// storedPlace keeps the last part of a cursor apart, which the preview of 0.7.0 cannot read.
type storedPlace struct {
	place
	Released string `json:"released,omitempty"`
}

func (p place) stored() storedPlace {
	s := storedPlace{place: p}
	s.Cursor, s.Released = directory.SplitCursor(p.Cursor)
	return s
}

func (s storedPlace) whole() place {
	s.Cursor += s.Released
	return s.place
}

// progress is how far a reset has got.
type progress struct {
	// Digest shows whether the history still gives the same messages.
	Digest string `json:"digest"`
	Sent   uint64 `json:"sent"`
}

// parcel is a message, and the place after it. One with no body only moves the place.
type parcel struct {
	body  []byte
	after place
}

func (p parcel) id() string { return fmt.Sprintf("%s-%d", p.after.Epoch, p.after.sent()) }

// cursorOf is zero for one that this release cannot read, whose event then counts as new.
func cursorOf(text string) store.Cursor {
	c, _ := store.ParseCursor(directory.PlainCursor(text))
	return c
}

func (p place) sent() uint64 { return p.Number + p.Reset.Sent }

func (p place) unused() bool { return p.Epoch == "" && p.Cursor == "" && len(p.Earlier) == 0 }

func (p place) movedTo(cursor string) place {
	if was := cursorOf(p.Cursor); was.Number > 0 && was.Tag != cursorOf(cursor).Tag {
		p.Earlier = slices.Concat(p.Earlier[max(len(p.Earlier)+1-maxEarlier, 0):], []string{p.Cursor})
	}
	p.Cursor = cursor
	return p
}

// pass returns the parcel for the history's next event or heartbeat.
func (p place) pass(event fernmoor.StoredEvent) parcel {
	p = p.movedTo(event.Cursor)
	if p.Number, p.Reset = p.sent(), (progress{}); !event.Stored() {
		return parcel{after: p}
	}
	p.Number++
	return p.wrap(event)
}

// restate returns the parcel for a reset's next message.
func (p place) restate(event fernmoor.StoredEvent) parcel {
	p.Reset.Sent++
	event.Cursor = beforeAll
	return p.wrap(event)
}

// opening returns the parcel for the epoch's first message.
func (p place) opening() parcel {
	p.Number, p.Reset.Sent = 0, 0
	return p.restate(fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: p.Began, Ranges: p.Ranges, Reason: ReasonReset, Date: fernmoor.Date{Time: p.Began}})
}

func (p place) wrap(event fernmoor.StoredEvent) parcel {
	p.Last, _ = json.Marshal(Message{p.Epoch, p.sent(), event}) // It was read from JSON.
	return parcel{p.Last, p}
}

// reminders are the epoch's first and last message. A consumer whose broker has lost more than it should
// learns from the last that something is missing, and from the first where to read if that is the whole epoch.
func (p place) reminders() (bodies [][]byte) {
	if p.sent() > 0 {
		bodies = append(bodies, p.opening().body)
	}
	if p.sent() > 1 && p.Last != nil {
		bodies = append(bodies, p.Last)
	}
	return bodies
}
