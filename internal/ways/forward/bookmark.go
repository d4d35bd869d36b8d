package forward

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2/maybe"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	// noteEvery bounds both the writes in a storm, and what a crash has sent again.
	noteEvery = 200 * time.Millisecond
	// maxEarlier is how many starts of the agent are remembered.
	maxEarlier = 1024
)

// place is how far a forwarder has got. It is also the state file's format.
type place struct {
	Ranges []fernmoor.Span `json:"ranges"`
	Cursor string          `json:"cursor"`
	// Epoch and Number are those of the last message. The number is zero while a reset is due.
	Epoch  string `json:"epoch"`
	Number uint64 `json:"number"`
	// Earlier has the last cursor that was passed in each earlier run of the agent.
	Earlier []string `json:"earlier,omitempty"`
}

func (p place) movedTo(cursor string) place {
	if p.Cursor != "" && cursorOf(cursor).Tag != cursorOf(p.Cursor).Tag {
		p.Earlier = slices.Concat(p.Earlier[max(len(p.Earlier)+1-maxEarlier, 0):], []string{p.Cursor})
	}
	p.Cursor = cursor
	return p
}

// bookmark keeps, in a file, the last place up to which the target surely has everything.
type bookmark struct {
	path string
	lock *flock.Flock
	log  *slog.Logger
	// A place is safe once the target has lasted for lag after it.
	lag     time.Duration
	safe    place
	pending []notedPlace
	notedAt time.Time
	unsaved bool
}

type notedPlace struct {
	place
	at time.Time
}

func openBookmark(config Config, lag time.Duration) (*bookmark, error) {
	b := &bookmark{path: config.StateFile, lock: flock.New(config.StateFile + ".lock"), log: config.Log, lag: lag}
	ranges := []fernmoor.Span{fernmoor.Span(fernmoor.Prefix(0, 0))}
	for i, r := range config.Ranges {
		ranges = append(ranges[:i], fernmoor.Span(r))
	}
	locked, err := b.lock.TryLock()
	if err == nil && !locked {
		err = errors.New("another forwarder is using it")
	}
	if err == nil {
		err = b.load(ranges)
	}
	if err != nil {
		b.close()
		return nil, fmt.Errorf("state file %s: %w", b.path, err)
	}
	return b, nil
}

func (b *bookmark) load(ranges []fernmoor.Span) error {
	switch text, err := os.ReadFile(b.path); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0:
		b.safe = place{Ranges: ranges}
		return b.save()
	case err != nil:
		return err
	case json.Unmarshal(text, &b.safe) != nil || len(b.safe.Ranges) == 0:
		return invalid.Errorf("it is damaged, or no forwarder's. Name another to start afresh")
	case !slices.Equal(b.safe.Ranges, ranges):
		return invalid.Errorf("it is for other ranges. Name another to start afresh")
	}
	return nil
}

func (b *bookmark) save() error {
	text, _ := json.Marshal(b.safe) // It always encodes.
	return maybe.WriteFile(b.path, append(text, '\n'), 0o600)
}

// note takes in a place that has just been reached. Idle says that no other follows at once.
func (b *bookmark) note(p place, idle bool) {
	if !idle && time.Since(b.notedAt) < noteEvery {
		return
	}
	b.notedAt = time.Now()
	safe := b.safe
	for b.pending = append(b.pending, notedPlace{p, b.notedAt}); len(b.pending) > 0 && time.Since(b.pending[0].at) >= b.lag; {
		safe, b.pending = b.pending[0].place, b.pending[1:]
	}
	b.keep(safe)
}

// keep makes a place the safe one. A full disk holds nothing up: it only has more sent again after a crash.
func (b *bookmark) keep(p place) {
	if !b.unsaved && p.Cursor == b.safe.Cursor && p.Epoch == b.safe.Epoch {
		return
	}
	b.safe = p
	err := b.save()
	if err != nil && !b.unsaved {
		b.log.Warn("cannot save the place", "error", err)
	}
	b.unsaved = err != nil
}

// rewind returns the safe place, and forgets those after it.
func (b *bookmark) rewind() place {
	b.pending = nil
	return b.safe
}

func (b *bookmark) close() { _ = b.lock.Close() } // The end of the process unlocks it too.
