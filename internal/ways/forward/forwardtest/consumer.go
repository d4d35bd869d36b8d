// Package forwardtest has a consumer that does what the manual tells one to.
package forwardtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/forward"
)

// Consumer is safe for concurrent use. Its zero value has had nothing.
type Consumer struct {
	// Agent is asked for what was skipped. If it is nil, a skip is a fault.
	Agent forward.Source
	// KeepsCursor has it keep its cursor at a new epoch, as the manual of 0.6.0 did.
	KeepsCursor bool

	mu     sync.Mutex
	epochs []string
	number uint64
	cursor string
	// messages leave out those that came again. Those that were read from the agent have no epoch.
	messages []forward.Message
	repeats  int
	fault    error
}

// Take takes in a message's body.
func (c *Consumer) Take(body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m forward.Message
	switch err := json.Unmarshal(body, &m); {
	case err != nil:
		c.fault = err
	case !slices.Contains(c.epochs, m.Epoch):
		c.enter(m)
	case m.Epoch != c.epochs[len(c.epochs)-1] || m.Number <= c.number:
		c.drop(m)
		return
	}
	if m.Number != c.number+1 && c.Agent == nil {
		c.fault = fmt.Errorf("message %d of %s comes after %d", m.Number, m.Epoch, c.number)
	} else if m.Number != c.number+1 {
		c.mend(m)
	}
	c.number, c.cursor, c.messages = m.Number, m.Cursor, append(c.messages, m)
}

// emptied stands for the emptying of the list, where no reset has come.
var emptied = forward.Message{StoredEvent: fernmoor.StoredEvent{Kind: fernmoor.EventGap, Reason: forward.ReasonReset}}

func (c *Consumer) enter(m forward.Message) {
	if c.epochs, c.number = append(c.epochs, m.Epoch), 0; m.Number > 1 {
		c.messages = append(c.messages, emptied)
	}
	if !c.KeepsCursor {
		c.cursor = ""
	}
}

func (c *Consumer) drop(m forward.Message) {
	c.repeats++
	for _, had := range c.messages {
		if had.Epoch == m.Epoch && had.Number == m.Number && (had.Cursor != m.Cursor || had.Gateway.ID != m.Gateway.ID) {
			c.fault = fmt.Errorf("one number stands for %v and %v", had, m)
		}
	}
}

// mend reads from the agent, up to a message's own event.
func (c *Consumer) mend(m forward.Message) {
	const patience, pause = time.Minute, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for err := c.read(ctx, m.Cursor); err != nil; err = c.read(ctx, m.Cursor) {
		if errors.Is(err, fernmoor.ErrCursorGone) {
			c.cursor, c.messages = "", append(c.messages, emptied)
		} else if time.Sleep(pause); ctx.Err() != nil {
			c.fault = err
			return
		}
	}
}

func (c *Consumer) read(ctx context.Context, until string) error {
	for event, err := range c.Agent.History(ctx, fernmoor.HistoryRequest{After: c.cursor}) {
		if err != nil || event.Cursor == until {
			return err
		}
		c.cursor, c.messages = event.Cursor, append(c.messages, forward.Message{StoredEvent: event})
	}
	return nil
}

// BackUp returns a function that takes it back to how it is now.
func (c *Consumer) BackUp() (restore func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	epochs, number, cursor, messages := slices.Clone(c.epochs), c.number, c.cursor, slices.Clone(c.messages)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.epochs, c.number, c.cursor, c.messages = slices.Clone(epochs), number, cursor, slices.Clone(messages)
	}
}

// Messages returns each once, how many came again, and whether any was out of order.
func (c *Consumer) Messages() (messages []forward.Message, repeats int, fault error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.messages), c.repeats, c.fault
}

// Lacks says how it falls short of having all of a history, and the same list of the dark.
func (c *Consumer) Lacks(history []fernmoor.StoredEvent) error {
	messages, _, fault := c.Messages()
	has, events := map[string]bool{}, []fernmoor.StoredEvent{}
	for _, m := range messages {
		has[m.Cursor], events = true, append(events, m.StoredEvent)
	}
	if i := slices.IndexFunc(history, func(e fernmoor.StoredEvent) bool { return !has[e.Cursor] }); i >= 0 {
		return fmt.Errorf("it lacks %s", history[i].Cursor)
	}
	if got, want := Dark(events), Dark(history); !slices.Equal(got, want) {
		return fmt.Errorf("it has %v as dark, and the history %v", got, want)
	}
	return fault
}

// Dark adds events up to the outage list.
func Dark(events []fernmoor.StoredEvent) []fernmoor.ID {
	dark := map[fernmoor.ID]bool{}
	for _, e := range events {
		switch {
		case e.Reason == forward.ReasonReset:
			clear(dark)
		case e.Kind == fernmoor.EventDown || e.Kind == fernmoor.EventUnretired:
			dark[e.Gateway.ID] = true
		case e.Kind != fernmoor.EventGap:
			delete(dark, e.Gateway.ID)
		}
	}
	return slices.Sorted(maps.Keys(dark))
}
