package api

import (
	"encoding/json"
	"net/http"
	"sync"

	"fernmoor.example/fernmoor/internal/runtime/node"
)

// maxBacklog bounds the observations that wait for a slow reader.
const maxBacklog = 1 << 16

// backlog hands observations from under the node's mutex to a stream.
type backlog struct {
	filled chan struct{}

	mu         sync.Mutex
	waiting    []node.Observation
	overflowed bool
}

func (b *backlog) add(observation node.Observation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.overflowed = b.overflowed || len(b.waiting) == maxBacklog; !b.overflowed {
		b.waiting = append(b.waiting, observation)
	}
	select {
	case b.filled <- struct{}{}:
	default:
	}
}

func (b *backlog) take() (taken []node.Observation, overflowed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken, b.waiting = b.waiting, nil
	return taken, b.overflowed
}

// streamEvents writes one observation a line. It never skips one: if the reader
// falls too far behind, the stream ends, and a new one starts from the present state.
func (h *handler) streamEvents(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	beginStream(w, jsonLines)
	events := &backlog{filled: make(chan struct{}, 1)}
	defer h.Node.Observe(events.add)()

	encoder := json.NewEncoder(w)
	for ended := false; !ended; {
		select {
		case <-events.filled:
		case <-r.Context().Done():
			ended = true
		}
		taken, overflowed := events.take()
		for _, observation := range taken {
			if encoder.Encode(observation) != nil {
				return
			}
		}
		if control.Flush() != nil || overflowed {
			return
		}
	}
}
