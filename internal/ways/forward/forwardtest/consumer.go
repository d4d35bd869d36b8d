// Package forwardtest has a consumer that does what the manual tells one to.
package forwardtest

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/forward"
)

// Consumer is safe for concurrent use. Its zero value has had nothing.
type Consumer struct {
	mu     sync.Mutex
	epochs []string
	// messages leave out those that came again.
	messages []forward.Message
	repeats  int
	fault    error
}

// Take takes in a message's body.
func (c *Consumer) Take(body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m, last forward.Message
	if len(c.messages) > 0 {
		last = c.messages[len(c.messages)-1]
	}
	switch err := json.Unmarshal(body, &m); {
	case err != nil:
		c.fault = err
	case !slices.Contains(c.epochs, m.Epoch):
		c.epochs, last.Number = append(c.epochs, m.Epoch), 0
	case m.Epoch != last.Epoch || m.Number <= last.Number:
		c.repeats++
		return
	}
	if m.Number != last.Number+1 {
		c.fault = fmt.Errorf("message %d of %s comes after %d", m.Number, m.Epoch, last.Number)
	}
	c.messages = append(c.messages, m)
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
