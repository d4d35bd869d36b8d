package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
)

// An agent that misses this many heartbeats is taken to have hung.
const missedHeartbeats = 5

// Watch yields the events of [fernmoor.Gateway.Watch]. When its agent fails, it yields a stale event and goes on
// with the next, or the same once that is back. The differences and a synced event follow. It also leaves an agent
// that is cut off, or stays stale for [Config.Timeout], if it has another. It ends with an error if no agent takes the
// watch at first, if the token is refused, or when the context ends.
func (c *Client) Watch(ctx context.Context, ranges ...fernmoor.Range) iter.Seq2[fernmoor.Event, error] {
	return func(yield func(fernmoor.Event, error) bool) {
		err := fernmoor.CheckWatch(ranges)
		if err == nil {
			run := &watchRun{client: c, query: url.Values{}, yield: yield, told: map[fernmoor.ID]fernmoor.Event{}}
			for _, r := range ranges {
				run.query.Add("from", r.From.String())
				run.query.Add("to", r.To.String())
			}
			err = run.keepUp(ctx)
		}
		if !errors.Is(err, errCallerLeft) {
			yield(fernmoor.Event{}, err)
		}
	}
}

// watchRun is one watch, over as many streams as it takes.
type watchRun struct {
	client *Client
	query  url.Values
	yield  func(fernmoor.Event, error) bool
	// told holds the last event about each member that is up or suspect.
	told map[fernmoor.ID]fernmoor.Event
	// unlisted are those of them that the present stream has yet to name.
	unlisted     map[fernmoor.ID]fernmoor.Event
	begun, stale bool
	// shunned counts the agents left for being cut off, since one last gave a list from the larger side.
	shunned int
}

func (r *watchRun) keepUp(ctx context.Context) error {
	agents := r.client.agents
	var failures []error
	for i := int(r.client.favorite.Load()); ; i = (i + 1) % len(agents) {
		err := r.follow(ctx, agents[i])
		switch {
		case errors.Is(err, errCallerLeft), errors.Is(err, fernmoor.ErrInvalid):
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case !r.begun:
			if failures = append(failures, err); len(failures) == len(agents) {
				return errors.Join(failures...)
			}
			continue
		case errors.Is(err, ErrUnauthorized):
			return err
		}
		// While no agent answers, these stand in for its heartbeats.
		if !r.pass(fernmoor.Event{Kind: fernmoor.EventStale, Reason: err.Error()}) {
			return errCallerLeft
		}
		pause := fernmoor.HeartbeatEvery / time.Duration(2*len(agents))
		select {
		case <-time.After(pause + rand.N(pause)):
		case <-ctx.Done():
		}
	}
}

// follow passes on one stream, and returns why it ended.
func (r *watchRun) follow(ctx context.Context, a agent) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	const patience = missedHeartbeats * fernmoor.HeartbeatEvery
	watchdog := time.AfterFunc(max(patience, r.client.timeout/time.Duration(len(r.client.agents))), func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	stream, err := a.stream(ctx, http.MethodGet, "v1/watch", r.query, nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	r.unlisted = maps.Clone(r.told)
	var staleSince time.Time
	for lines := bufio.NewScanner(stream); ; watchdog.Reset(patience) {
		if !lines.Scan() {
			return a.failure(ctx, "reading from", cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
		}
		watchdog.Stop() // The caller may take its time.
		var event fernmoor.Event
		if json.Unmarshal(lines.Bytes(), &event) != nil || event.Kind == "" {
			return fmt.Errorf("%s did not answer as an agent does: %.80q", a.base.Host, lines.Bytes())
		}
		switch {
		case event.Kind == "error":
			return fmt.Errorf("the agent at %s ended the watch: %s", a.base.Host, event.Reason)
		case event.Partitioned && r.shunned < len(r.client.agents)-1:
			r.shunned, r.begun = r.shunned+1, true
			return fmt.Errorf("the agent at %s is cut off from most of the fleet", a.base.Host)
		case !r.pass(event):
			return errCallerLeft
		case event.Kind == fernmoor.EventStale:
			staleSince = time.Now()
		case event.Kind != fernmoor.EventHeartbeat:
			staleSince = time.Time{} // It is getting somewhere.
		case len(r.client.agents) > 1 && !staleSince.IsZero() && time.Since(staleSince) > r.client.timeout:
			return fmt.Errorf("the agent at %s stays stale", a.base.Host)
		}
	}
}

// pass yields what an event tells the caller that it does not know, and reports whether the caller wants more.
func (r *watchRun) pass(event fernmoor.Event) bool {
	id := event.Gateway.ID
	switch last := r.told[id]; event.Kind {
	case fernmoor.EventUp, fernmoor.EventSuspect:
		delete(r.unlisted, id)
		if last.Kind == event.Kind && last.Gateway.Peer == event.Gateway.Peer && last.Gateway.Boot == event.Gateway.Boot &&
			slices.Equal(last.Conflict, event.Conflict) {
			return true
		}
		r.told[id] = event
	case fernmoor.EventDown:
		delete(r.told, id)
	case fernmoor.EventStale:
		if r.stale {
			event = fernmoor.Event{Kind: fernmoor.EventHeartbeat}
		}
		r.stale = true
	case fernmoor.EventSynced:
		for _, id := range slices.Sorted(maps.Keys(r.unlisted)) {
			if !r.pass(fernmoor.Event{Kind: fernmoor.EventDown, Gateway: r.unlisted[id].Gateway, Reason: "silent", Partitioned: event.Partitioned}) {
				return false
			}
		}
		if r.unlisted, r.stale = nil, false; !event.Partitioned {
			r.shunned = 0
		}
	case fernmoor.EventHeartbeat:
	}
	r.begun = true
	return r.yield(event, nil)
}
