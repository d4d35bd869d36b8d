// Package forward delivers an agent's history to a webhook or an MQTT broker, in order and at least once.
package forward

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"iter"
	"log/slog"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

// ReasonReset is that of a gap after which a consumer must empty its list. All who are dark follow.
const ReasonReset = "reset"

// epochLetters are 40 random bits.
const epochLetters = 8

// Message is what a consumer gets.
type Message struct {
	// ID is the same only when a message is sent again.
	ID string `json:"id"`
	// Previous is the id of the message before, so a consumer can tell if a broker has lost one.
	Previous string `json:"previous,omitempty"`
	fernmoor.StoredEvent
}

// Source is an agent.
type Source interface {
	History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error]
}

// Config says what is forwarded, and where.
type Config struct {
	Source Source
	// Ranges, if there are any, narrow the history.
	Ranges []fernmoor.Range
	Target Target
	// StateFile keeps the place between runs.
	StateFile string
	// FromNow has a first run send only who is dark, in place of all that is stored.
	FromNow bool
	Log     *slog.Logger
}

type forwarder struct {
	Config
	sink     sink
	bookmark *bookmark
	// at is the place after the last event that was sent or passed over.
	at    place
	pause backoff
	// answered: the agent has served this run, so its settings are right.
	answered bool
}

// Run forwards until the context ends. It outwaits any failure of either side, and fails only for bad settings.
func Run(ctx context.Context, config Config) (err error) {
	f := forwarder{Config: config, pause: backoff{log: config.Log}}
	if f.sink, err = config.Target.open(config.Log); err != nil {
		return err
	}
	defer f.sink.hangUp()
	if f.bookmark, err = openBookmark(config, f.sink.keepsAfter()); err != nil {
		return err
	}
	defer f.bookmark.close()
	for f.at = f.bookmark.safe; ; {
		switch err = f.follow(ctx); {
		case ctx.Err() != nil:
			if f.sink.broken() == nil {
				f.bookmark.keep(f.at)
			}
			return nil
		case errors.Is(err, fernmoor.ErrCursorGone):
			f.Log.Warn("sending a reset, and then who is dark", "cursor", f.at.Cursor, "error", err)
			f.at = f.bookmark.rewind()
			f.at.Epoch = ""
			f.bookmark.keep(f.at)
			continue
		case !f.answered && (errors.Is(err, fernmoor.ErrInvalid) || errors.Is(err, client.ErrUnauthorized)):
			return err
		case f.sink.broken() != nil:
			f.sink.hangUp()
			f.at = f.bookmark.rewind()
		}
		f.pause.wait(ctx, err)
	}
}

// follow reads the agent's history once, until something fails.
func (f *forwarder) follow(ctx context.Context) error {
	request := fernmoor.HistoryRequest{Ranges: f.Ranges, After: f.at.Cursor, Follow: true, Heartbeats: true}
	var past *past
	if f.at.Epoch == "" {
		request.After, past = "", newPast(f.at, f.FromNow && f.at.Cursor == "")
	}
	for event, err := range f.Source.History(ctx, request) {
		if err != nil {
			return err
		}
		if f.answered = true; past != nil {
			if past.add(event) {
				continue
			}
			if err = f.reset(ctx, past); err != nil {
				return err
			}
			past = nil
		}
		if err = f.pass(ctx, event); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// reset begins an epoch, with what the consumer has had before boiled down to who is dark. It counts only if it is whole.
func (f *forwarder) reset(ctx context.Context, past *past) error {
	at, now := f.at, time.Now().UTC().Truncate(time.Millisecond)
	at.Epoch, at.Previous = rand.Text()[:epochLetters], ""
	gap := fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: now, Ranges: at.Ranges, Reason: ReasonReset, Date: fernmoor.Date{Time: now}}
	err := f.send(ctx, &at, gap)
	for _, event := range past.restated() {
		if err == nil {
			err = f.send(ctx, &at, event)
		}
	}
	if err == nil {
		f.at = at.movedTo(past.cursor)
	}
	return err
}

func (f *forwarder) pass(ctx context.Context, event fernmoor.StoredEvent) error {
	err := f.sink.broken()
	if err == nil && event.Stored() {
		err = f.send(ctx, &f.at, event)
	}
	if err == nil {
		f.at = f.at.movedTo(event.Cursor)
		f.bookmark.note(f.at, !event.Stored())
		f.pause.succeeded()
	}
	return err
}

func (f *forwarder) send(ctx context.Context, at *place, event fernmoor.StoredEvent) error {
	message := Message{at.Epoch, at.Previous, event}
	if event.Cursor != "" {
		message.ID += "-" + event.Cursor
	}
	body, err := json.Marshal(message)
	if err == nil {
		err = f.sink.send(ctx, message.ID, body)
	}
	if err == nil {
		at.Previous = message.ID
	}
	return err
}
