// Package forward delivers an agent's history to a webhook or an MQTT broker, in order and at least once.
package forward

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
)

// ReasonReset is that of a gap after which a consumer must empty its list. All who are dark follow.
const ReasonReset = "reset"

// epochLetters are 40 random bits.
const epochLetters = 8

// errReopened has a reset sent. Events beyond the saved place may have been sent, and then taken by a restore that left the place itself.
var errReopened = fmt.Errorf("%w for sure, since the agent was restarted or restored while forwarding was broken off", fernmoor.ErrCursorGone)

// errOtherDelay has one sent too. The numbers that were sent beyond the saved place would go to other events.
var errOtherDelay = fmt.Errorf("%w in the same epoch, since --down-after has changed", fernmoor.ErrCursorGone)

// errUnrepeatable is the same for downs that were sent though a return might have been waiting for the agent's disk.
var errUnrepeatable = fmt.Errorf("%w in the same epoch, since messages were sent while the agent could not save", fernmoor.ErrCursorGone)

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
	// DownAfter leaves out the outages that last no longer, as in [fernmoor.QuietHistory].
	DownAfter time.Duration
	Log       *slog.Logger
}

type forwarder struct {
	Config
	sink     sink
	bookmark *bookmark
	// at is the place after the last event that was sent or passed over.
	at    place
	pause backoff
	// survey is under way, or else nil. Nothing is sent before it has shown where to go on.
	survey *survey
	// unsure is the survey of this run's start, for as long as the last run may have sent more than this one has.
	unsure *survey
	// answered: the agent has served this run, so its settings are right. A refused token is waited out after any earlier run too, since an agent locks its API while it lacks its callers.
	answered bool
	// unsaved: the agent has not said, at the end of its history, up to when that is whole.
	unsaved bool
}

// Run forwards until the context ends. It outwaits any failure of either side, and fails only for bad settings.
func Run(ctx context.Context, config Config) (err error) {
	if err = directory.CheckDownAfter(config.DownAfter); err != nil {
		return err
	}
	f := forwarder{Config: config, pause: backoff{log: config.Log}}
	if f.sink, err = config.Target.open(config.Log); err != nil {
		return err
	}
	if f.bookmark, err = openBookmark(config); err != nil {
		return err
	}
	defer f.bookmark.close()
	defer f.sink.hangUp()
	f.rewind()
	f.survey = newSurvey(f.at, f.FromNow && f.at.unused())
	for {
		switch err = f.follow(ctx); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, fernmoor.ErrCursorGone):
			f.Log.Warn("sending a reset, and then who is dark", "cursor", f.at.Cursor, "error", err)
			f.rewind()
			f.survey = newSurvey(place{Cursor: f.at.Cursor, Earlier: f.at.Earlier}, f.FromNow && f.at.unused())
			continue
		case !f.answered && (errors.Is(err, fernmoor.ErrInvalid) || errors.Is(err, client.ErrUnauthorized) && f.at.unused()):
			return err
		}
		if f.pause.wait(ctx, err); f.survey == nil {
			_ = f.send(ctx, parcel{after: f.at}) // A broker may crash while the agent is away. Only the context fails it.
		}
	}
}

// rewind goes to the safe place.
func (f *forwarder) rewind() {
	f.at = f.bookmark.safe
	f.at.Began = cmp.Or(f.at.Began, now()) // The files of 0.6.0 have none.
	f.sink.resume(f.at, f.bookmark.keep)
}

func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// follow goes on until the agent fails.
func (f *forwarder) follow(ctx context.Context) error {
	if f.survey != nil {
		if err := f.begin(ctx, f.survey); err != nil {
			return err
		}
		f.survey = nil
	}
	atEnd := false
	return f.read(ctx, f.at.Cursor, true, func(event fernmoor.StoredEvent) error {
		if f.unsure != nil && f.unsure.contradicts(event) {
			return errReopened
		} else if f.unsure != nil && f.unsure.confirmedBy(event) {
			f.unsure = nil
		}
		if atEnd = atEnd || event.Kind == fernmoor.EventSynced; atEnd && f.unsure == nil {
			f.at.Run = cursorOf(event.Cursor).Tag
		}
		next := f.at.pass(event)
		if f.unsaved && f.DownAfter > 0 && event.Stored() {
			if err := f.bookmark.markUnrepeatable(ctx, next.after.Number); err != nil {
				return err
			}
		}
		return f.send(ctx, next)
	})
}

func (f *forwarder) read(ctx context.Context, after string, follow bool, take func(fernmoor.StoredEvent) error) error {
	if after == beforeAll {
		after = ""
	}
	source := fernmoor.QuietHistory{Read: f.history, DownAfter: f.DownAfter}
	for event, err := range source.History(ctx, fernmoor.HistoryRequest{Ranges: f.Ranges, After: after, Follow: follow, Heartbeats: true}) {
		if err != nil {
			return err
		}
		f.answered = true
		f.pause.succeeded()
		if err = take(event); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// history is the agent's own. It notes whether that can save.
func (f *forwarder) history(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		for event, err := range f.Source.History(ctx, request) {
			f.unsaved = event.Kind == fernmoor.EventSynced && event.StoredUntil.IsZero() && !event.Complete
			if !yield(event, err) {
				return
			}
		}
	}
}

// begin finishes a survey, and then the reset if one is due or was broken off.
func (f *forwarder) begin(ctx context.Context, s *survey) (err error) {
	if !s.finished {
		if err = f.read(ctx, s.cursor, false, s.add); err != nil {
			return err
		}
	}
	switch {
	case !s.resumes():
		f.unsure, err = nil, f.newEpoch(ctx, s)
	case s.from.DownAfter != f.DownAfter:
		err = errOtherDelay
	case s.from.Unrepeatable > s.from.Number:
		err = errUnrepeatable
	case s.unchanged():
		f.unsure = s
	default:
		err = errReopened
	}
	if err != nil || f.at.Number > 0 {
		return err
	}
	if f.at.sent() == 0 {
		err = f.send(ctx, f.at.opening())
	}
	for restated := s.past.restated(); err == nil && f.at.sent() <= uint64(len(restated)); {
		err = f.send(ctx, f.at.restate(restated[f.at.sent()-1]))
	}
	return err
}

// newEpoch draws an epoch and saves it. A consumer leaves its epoch for any that it has not seen, so none
// may still be on its way when the next begins. That is why each is saved first, and sent for sure before it is replaced.
func (f *forwarder) newEpoch(ctx context.Context, s *survey) error {
	if f.at.Epoch != "" && f.at.sent() == 0 {
		if err := f.send(ctx, f.at.opening()); err != nil {
			return err
		}
	}
	line := f.at.movedTo(cmp.Or(s.past.end.Cursor, beforeAll))
	// What is left out counts as passed, or each later reset would draw the line anew.
	if s.past.all {
		line.Earlier = s.past.end.Earlier
	}
	err := f.bookmark.commit(ctx, place{
		Ranges: line.Ranges, Cursor: line.Cursor, Earlier: line.Earlier, DownAfter: f.DownAfter,
		Epoch: rand.Text()[:epochLetters], Run: cursorOf(s.cursor).Tag, Began: now(), Reset: progress{Digest: s.past.digest()},
	})
	if err == nil {
		f.rewind()
	}
	return err
}

func (f *forwarder) send(ctx context.Context, p parcel) error {
	f.at = p.after
	return f.sink.deliver(ctx, p)
}
