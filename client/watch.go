package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/relook"
)

const (
	// An agent that misses this many heartbeats is taken to have hung.
	missedHeartbeats = 5
	// Up to maxUnread events may wait for the caller, each for up to maxBehind.
	maxUnread = 1 << 13
	maxBehind = 30 * time.Second
)

// Watch yields the events of [fernmoor.example/fernmoor.Gateway.Watch]. It follows all agents at once, and a gateway is up while any
// of them reaches it. When none can vouch for the list, or the caller has fallen 30 s behind, it yields a stale
// event, and later the differences and a synced event. So it does while an agent that is neither gone nor isolated
// gives no list, and may reach more. It ends with an error if no agent takes the watch at first,
// if all refuse a token that is not from a file, or when the context ends.
func (c *Client) Watch(ctx context.Context, ranges ...directory.Range) iter.Seq2[directory.Event, error] {
	return func(yield func(directory.Event, error) bool) {
		if err := directory.CheckWatch(ranges); err != nil {
			yield(directory.Event{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		run := newWatchRun(ctx, c, ranges)
		for {
			err := run.step(ctx)
			if !run.drain(func(event directory.Event) bool { return yield(event, nil) }) {
				return
			}
			if err != nil {
				yield(directory.Event{}, err)
				return
			}
		}
	}
}

// watchRun is one watch, over as many streams as it takes. It does the asking, and its roll the judging.
type watchRun struct {
	client *Client
	ranges []directory.Range
	query  url.Values
	panel  *panel[*arrival]
	roll   *roll
	// begun says that some agent has taken the watch.
	begun   atomic.Bool
	reviews <-chan time.Time
	// checks brings the results of the batch that is under way, if there is one.
	checks <-chan directory.Result
	// lists brings what the agents reach whose streams vouch for nothing.
	lists chan list
	// source serves [directory.DownAfter]. woken: that wants a heartbeat.
	source *relook.Source
	woken  bool
	// vouching says for the source's lookups which agents' streams do.
	vouching []atomic.Bool
}

// list is all that one agent reaches of the ranges, if it is whole.
type list struct {
	from  int
	peers []directory.Peer
	whole bool
}

// arrival is an event as it came in.
type arrival struct {
	directory.Event
	at     time.Time
	stream *source
	// follows, in a down that the stream has missed, is the boot number of the last run that it had up.
	follows uint32
}

// source is one stream. Once it is dropped, what is left of it is void.
type source struct {
	hangUp  context.CancelFunc
	dropped atomic.Bool
	// ofDay and steady are the times of its latest event.
	ofDay, steady time.Time
}

// place gives an event its steady time. That follows the agent's own times, since events may have waited in the network or for
// a paused process. It never passes their arrival, and runs a little fast, so it gets over a step or a drift of the agent's clock.
func (s *source) place(event *arrival) {
	const haste = 100
	event.Steady = event.at
	if !s.ofDay.IsZero() && !event.Time.IsZero() {
		waited := event.at.Sub(s.steady)
		step := min(max(event.Time.Sub(s.ofDay), 0), waited)
		event.Steady = s.steady.Add(min(step+step/haste, waited))
	}
	s.ofDay, s.steady = event.Time, event.Steady
}

func newWatchRun(ctx context.Context, c *Client, ranges []directory.Range) *watchRun {
	r := &watchRun{client: c, ranges: ranges, query: rangesQuery(ranges...), reviews: time.Tick(4 * reviewEvery), lists: make(chan list, len(c.agents))}
	r.source = &relook.Source{Looks: new(relook.Looks), Now: time.Now, Finds: r.finds, Lists: r.listsCrowd}
	r.vouching = make([]atomic.Bool, len(c.agents))
	beginBy := time.Now().Add(c.patience())
	missed := make([]goodbyes, len(c.agents))
	r.panel = convene(ctx, c.agents, errand[*arrival]{
		try: func(a *agent, tell func(*arrival) bool) error {
			return r.try(ctx, a, &missed[slices.Index(c.agents, a)], tell)
		},
		deadline: func() time.Time {
			if !r.begun.Load() && time.Now().After(beginBy) {
				return beginBy
			}
			return time.Time{}
		},
		queue: maxUnread,
	})
	r.roll = newRoll(c.agents, ranges, c.patience(), r.panel.excused)
	return r
}

// try passes on one stream, and returns why it ended.
func (r *watchRun) try(ctx context.Context, a *agent, missed *goodbyes, tell func(*arrival) bool) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	from := &source{hangUp: hangUp}
	missed.beginStream()
	err := a.follow(ctx, stream{
		call:    call{method: http.MethodGet, path: "v1/watch", query: r.query, lasting: true},
		opening: r.client.patience(), pause: missedHeartbeats * directory.HeartbeatEvery,
		take: func(line []byte) error {
			event := &arrival{at: time.Now(), stream: from}
			if json.Unmarshal(line, &event.Event) != nil || event.Kind == "" {
				return errGarbled
			}
			if r.begun.Store(true); event.Kind == "error" {
				return fmt.Errorf("the agent at %s ended the watch: %s", a.base.Host, event.Reason)
			}
			from.place(event)
			for _, down := range missed.before(ctx, a, event.Event) {
				down.at, down.stream = event.at, from
				tell(&down)
			}
			if !tell(event) {
				return errEnough
			}
			return nil
		},
	})
	if from.dropped.Load() {
		return directory.ErrSlowReader
	}
	return asUnfit(err)
}

// step waits for one thing to happen. Its error ends the watch.
func (r *watchRun) step(ctx context.Context) error {
	select {
	case report := <-r.panel.reports:
		if r.panel.take(report) {
			r.hear(report.from, report.news)
		} else if report.seat.stage != trying && report.seat.err != nil {
			r.roll.lose(report.from, report.seat.err.Error())
		}
	case result, more := <-r.checks:
		if r.roll.checked(result, more); !more {
			r.checks = nil
		}
	case l := <-r.lists:
		r.roll.listed(l)
	case <-r.source.Alarm():
		r.roll.advance(len(r.panel.reports) == 0)
		r.woken = true
	case <-r.reviews:
		if r.roll.review(len(r.panel.reports) == 0); r.checks == nil {
			r.check(ctx, r.roll.toCheck())
		}
		for _, i := range r.roll.toList() {
			go func() { r.lists <- r.list(ctx, i) }()
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	return r.hopeless()
}

func (r *watchRun) hear(from int, event *arrival) {
	switch {
	case event.stream.dropped.Load():
	case time.Since(event.at) > maxBehind:
		event.stream.dropped.Store(true)
		event.stream.hangUp()
		r.roll.lose(from, directory.ErrSlowReader.Error())
	default:
		if event.follows != 0 {
			r.roll.member(event.Gateway.ID).restart = restart{event.follows, event.Gateway.Boot}
		}
		r.roll.hear(from, &event.Event)
	}
}

// check looks up the gateways about which the streams leave doubt.
func (r *watchRun) check(ctx context.Context, ids []directory.ID) {
	if len(ids) == 0 {
		return
	}
	results := make(chan directory.Result)
	r.checks = results
	go func() {
		defer close(results)
		for result, err := range r.client.Lookups(ctx, directory.Batch{IDs: ids, Profiles: true}) {
			if err != nil {
				return // They are asked for again.
			}
			if errors.Is(result.Err, directory.ErrConflict) {
				result.Err = nil // The id is in use, which is all that was in doubt.
			}
			select {
			case results <- result:
			case <-ctx.Done():
			}
		}
	}()
}

// list asks one agent for a page of each range. Any more would be too much to ask every few seconds.
func (r *watchRun) list(ctx context.Context, from int) list {
	ctx, cancel := context.WithTimeout(ctx, listLasts)
	defer cancel()
	l, alone := list{from: from}, r.client.only(r.client.agents[from])
	for _, ids := range r.ranges {
		page, err := alone.Range(ctx, ids, 0)
		if err != nil || page.Next != nil {
			return l
		}
		l.peers = append(l.peers, page.Gateways...)
	}
	l.whole = true
	return l
}

func (r *watchRun) hopeless() error {
	if err := r.panel.rejected(); err != nil {
		return err
	}
	if !r.begun.Load() && r.panel.exhausted() {
		return r.panel.failure()
	}
	mayTakeToken := func(s seat) bool { return s.stage == trying || !errors.Is(s.err, ErrUnauthorized) }
	if r.client.token.file == "" && !slices.ContainsFunc(r.panel.seats, mayTakeToken) {
		return ErrUnauthorized
	}
	return nil
}
