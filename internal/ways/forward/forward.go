// Package forward delivers an agent's history to a webhook or an MQTT broker, in order and at least once.
package forward

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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

// errReopened has a reset sent. Events beyond the saved place may have been sent, and then taken by a restore that left the place itself.
var errReopened = fmt.Errorf("%w for sure, since the agent was restarted or restored while forwarding was broken off", fernmoor.ErrCursorGone)

// Message is what a consumer gets. Its epoch and number are the same only when it is sent again.
type Message struct {
	// Epoch is drawn at each reset.
	Epoch string `json:"epoch"`
	// Number counts an epoch's messages from 1, which is the reset.
	Number uint64 `json:"number"`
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
	// rewound: more may have been sent than the place shows.
	rewound bool
	// answered: the agent has served this run, so its settings are right.
	answered bool
}

// Run forwards until the context ends. It outwaits any failure of either side, and fails only for bad settings.
func Run(ctx context.Context, config Config) (err error) {
	f := forwarder{Config: config, rewound: true, pause: backoff{log: config.Log}}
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
			if f.at = f.bookmark.rewind(); f.at.Number > 0 {
				f.at.Epoch, f.at.Number = "", 0
			}
			f.bookmark.keep(f.at)
			continue
		case !f.answered && (errors.Is(err, fernmoor.ErrInvalid) || errors.Is(err, client.ErrUnauthorized)):
			return err
		case f.sink.broken() != nil:
			f.sink.hangUp()
			f.at, f.rewound = f.bookmark.rewind(), true
		}
		f.pause.wait(ctx, err)
	}
}

// follow reads the agent's history once, until something fails.
func (f *forwarder) follow(ctx context.Context) error {
	after, past := f.at.Cursor, (*past)(nil)
	if f.at.Number == 0 {
		after, past, f.rewound = "", newPast(f.at, f.FromNow && f.at.Cursor == ""), false
	}
	// Look before sending, or a number that has been used might go to another event.
	if f.rewound {
		for _, err := range f.read(ctx, after, false) {
			if err != nil {
				return err
			}
		}
	}
	for event, err := range f.read(ctx, after, true) {
		if err == nil && past != nil {
			if past.add(event) {
				continue
			}
			past, err = nil, f.reset(ctx, past)
		}
		if err == nil {
			err = f.pass(ctx, event)
		}
		if err != nil {
			return err
		}
		// An agent that cannot save may have yet to show that it has been restored.
		f.rewound = f.rewound && !event.Complete
	}
	return ctx.Err()
}

func (f *forwarder) read(ctx context.Context, after string, follow bool) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		for event, err := range f.Source.History(ctx, fernmoor.HistoryRequest{Ranges: f.Ranges, After: after, Follow: follow, Heartbeats: true}) {
			f.answered = f.answered || err == nil
			if err == nil && f.rewound && cursorOf(event.Cursor).Tag != cursorOf(after).Tag {
				err = errReopened
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// reset begins an epoch, with what the consumer has had before boiled down to who is dark. It counts only if it is whole.
func (f *forwarder) reset(ctx context.Context, past *past) error {
	now := time.Now().UTC().Truncate(time.Millisecond)
	gap := fernmoor.StoredEvent{Kind: fernmoor.EventGap, Noted: now, Ranges: f.at.Ranges, Reason: ReasonReset, Date: fernmoor.Date{Time: now}}
	// One that was broken off may still be on its way. It must be a repeat when it arrives.
	if unfinished := f.at; unfinished.Epoch != "" {
		if err := f.send(ctx, &unfinished, gap); err != nil {
			return err
		}
	}
	// What is left out counts as passed, or each later reset would draw the line anew.
	if past.all {
		f.at.Cursor, f.at.Earlier = past.end.Cursor, past.end.Earlier
	}
	f.at.Epoch = rand.Text()[:epochLetters]
	at := f.at
	f.bookmark.keep(at)
	for _, event := range append([]fernmoor.StoredEvent{gap}, past.restated()...) {
		if err := f.send(ctx, &at, event); err != nil {
			return err
		}
	}
	f.at = at.movedTo(past.end.Cursor)
	return nil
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
	message := Message{at.Epoch, at.Number + 1, event}
	body, err := json.Marshal(message)
	if err == nil {
		err = f.sink.send(ctx, fmt.Sprintf("%s-%d", message.Epoch, message.Number), body)
	}
	if err == nil {
		at.Number++
	}
	return err
}
