package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2/maybe"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	// saveEvery bounds both the writes in a storm, and what a crash has sent again.
	saveEvery = 200 * time.Millisecond
	// lastSaveWithin is how long a stop waits for the disk.
	lastSaveWithin = 10 * time.Second
	// unrepeatableAtOnce spares a storm a write for each message.
	unrepeatableAtOnce = 256
)

// bookmark keeps, in a file, the last place up to which the target surely has everything.
// It writes in the background, so a disk that is full or hangs only has more sent again after a crash.
type bookmark struct {
	path string
	lock *flock.Flock
	log  *slog.Logger
	safe place
	// due has the newest place that is yet to be written.
	due chan save
	// hurry ends the rest after a write. Written is closed after the last.
	hurry, written chan struct{}
}

// save asks for a place to be written. Its result may be nil.
type save struct {
	place
	result chan<- error
}

func openBookmark(config Config) (*bookmark, error) {
	b := &bookmark{path: config.StateFile, lock: flock.New(config.StateFile + ".lock"), log: config.Log}
	b.due, b.hurry, b.written = make(chan save, 1), make(chan struct{}, 1), make(chan struct{})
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
		_ = b.lock.Close() // The end of the process unlocks it too.
		return nil, fmt.Errorf("state file %s: %w", b.path, err)
	}
	go b.writeAll(b.safe)
	return b, nil
}

func (b *bookmark) load(ranges []fernmoor.Span) error {
	var stored storedPlace
	switch text, err := os.ReadFile(b.path); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0:
		b.safe = place{Ranges: ranges}
		return b.write(b.safe)
	case err != nil:
		return err
	case json.Unmarshal(text, &stored) != nil || len(stored.Ranges) == 0:
		return invalid.Errorf("it is damaged, or no forwarder's. Name another to start afresh")
	case !slices.Equal(stored.Ranges, ranges):
		return invalid.Errorf("it is for other ranges. Name another to start afresh")
	}
	b.safe = stored.whole()
	return nil
}

func (b *bookmark) write(p place) error {
	text, _ := json.Marshal(p.stored()) // It always encodes.
	text = append(text, '\n')
	err := maybe.WriteFile(b.path, padded(text, len(text)+roomToGrow), 0o600)
	if err == nil {
		reserveSpare(b.path, len(text))
	} else if writeBySpare(b.path, text) == nil {
		return nil
	}
	return err
}

// syncFolder makes the last write outlast a power cut, where the system can do that.
func (b *bookmark) syncFolder() {
	if folder, err := os.Open(filepath.Dir(b.path)); err == nil {
		_, _ = folder.Sync(), folder.Close()
	}
}

func (b *bookmark) writeAll(saved place) {
	defer close(b.written)
	var err error
	for s := range b.due {
		if err == nil && s.result == nil && s.Cursor == saved.Cursor && s.sent() == saved.sent() && s.Run == saved.Run {
			continue
		}
		failing := err != nil
		if saved, err = s.place, b.write(s.place); s.result != nil {
			b.syncFolder()
			s.result <- err
		} else if err != nil && !failing {
			b.log.Warn("cannot save the place", "error", err)
		}
		select {
		case <-time.After(saveEvery):
		case <-b.hurry:
		}
	}
}

func (b *bookmark) ask(s save) {
	select {
	case <-b.due:
	default:
	}
	b.due <- s
}

func (b *bookmark) hasten() {
	select {
	case b.hurry <- struct{}{}:
	default:
	}
}

// keep makes a place the safe one.
func (b *bookmark) keep(p place) {
	p.Unrepeatable = b.safe.Unrepeatable
	b.safe = p
	b.ask(save{place: p})
}

// markUnrepeatable comes before such a message is sent.
func (b *bookmark) markUnrepeatable(ctx context.Context, number uint64) error {
	if number <= b.safe.Unrepeatable {
		return nil
	}
	marked := b.safe
	marked.Unrepeatable = number + unrepeatableAtOnce
	return b.commit(ctx, marked)
}

// commit makes a place the safe one only once it is on disk.
func (b *bookmark) commit(ctx context.Context, p place) error {
	result := make(chan error, 1)
	b.ask(save{p, result})
	b.hasten()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-result:
		if err != nil {
			return fmt.Errorf("the place must be saved before more is sent: %w", err)
		}
	}
	b.safe = p
	return nil
}

func (b *bookmark) close() {
	close(b.due)
	close(b.hurry)
	select {
	case <-b.written:
		_ = b.lock.Close() // The end of the process unlocks it too.
	case <-time.After(lastSaveWithin):
		b.log.Warn("cannot save the place", "error", "the disk does not answer")
	}
}
