package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// triesPerID is how many of its timeouts an agent may spend on one id before it has a line to send.
const triesPerID = 3

// Lookups yields a result for each id, as [fernmoor.example/fernmoor.Gateway.Lookups] does. It asks again for the ids that
// are unsure, until [Config.Timeout] has passed with no sure result. That is also the default of
// [directory.Batch.Timeout]. If ids are left that no agent answered, it ends with an error.
func (c *Client) Lookups(ctx context.Context, b directory.Batch) iter.Seq2[directory.Result, error] {
	if len(c.agents) == 1 {
		return c.lookups(ctx, b)
	}
	return func(yield func(directory.Result, error) bool) { c.lookupsOfAll(ctx, b, yield) }
}

func (c *Client) lookups(ctx context.Context, b directory.Batch) iter.Seq2[directory.Result, error] {
	return func(give func(directory.Result, error) bool) {
		yield := func(result directory.Result, err error) bool { return give(c.unlessOwn(ctx, result, b.Profiles), err) }
		if err := b.Check(); err != nil {
			yield(directory.Result{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		run := newBatchRun(ctx, c, b)
		if !run.gather(ctx, yield) {
			return
		}
		if err := ctx.Err(); errors.Is(err, context.Canceled) {
			yield(directory.Result{}, err)
			return
		}
		run.questionDenials()
		for _, id := range run.ids {
			if e := run.entries[id]; e.words.best() > failed && !run.deliver(e, yield) {
				return
			}
		}
		if run.open > 0 {
			yield(directory.Result{}, cmp.Or(run.panel.rejected(), silenceAsRetry(run.panel.failure())))
		}
	}
}

// unlessOwn passes a result on, unless it denies the gateway of an isolated agent. That refuses a batch as a whole, and so is asked for itself alone.
func (c *Client) unlessOwn(ctx context.Context, result directory.Result, profiles bool) directory.Result {
	if len(c.agents) == 1 || !errors.Is(result.Err, directory.ErrNotFound) || !slices.ContainsFunc(c.agents, func(a *agent) bool {
		own, _ := a.pulse.ownGateway()
		return own == result.ID
	}) {
		return result
	}
	found, err := c.Lookup(ctx, result.ID)
	if !profiles {
		found.Gateway.Profile = directory.Profile{}
	}
	if err != nil && worthOf(err, false) == failed && !errors.Is(err, directory.ErrConflict) {
		err = &directory.RetryError{Reason: err.Error()}
	}
	return directory.Result{ID: result.ID, Gateway: found.Gateway, Caveats: found.Caveats, Err: err}
}

// batchRun is one batch under way.
type batchRun struct {
	batch    directory.Batch
	patience time.Duration
	panel    *panel[*directory.Result]
	// ids are distinct and in order. Neither they nor the keys of entries change.
	ids     []directory.ID
	entries map[directory.ID]*entry
	// progressAt is when an agent last gave a sure result.
	progressAt atomic.Pointer[time.Time]

	open int
	// held are the entries that an agent has not found, while others are awaited.
	held map[directory.ID]*entry
	// awaited has whether each agent was unexcused at the last review, for each worth of a negative result.
	awaited map[worth][]bool
	// finds wait for twins, the oldest first. They do so while an agent keeps sending, as lineAt shows.
	finds  []*entry
	lineAt []time.Time
}

// entry is what is known of one id.
type entry struct {
	best      *directory.Result
	words     tally
	foundAt   time.Time
	delivered atomic.Bool
}

func newBatchRun(ctx context.Context, c *Client, b directory.Batch) *batchRun {
	b.Timeout = cmp.Or(b.Timeout, min(c.patience(), directory.MaxTimeout))
	r := &batchRun{
		batch: b, patience: c.patience(), ids: slices.Compact(slices.Sorted(slices.Values(b.IDs))),
		entries: map[directory.ID]*entry{}, held: map[directory.ID]*entry{}, awaited: map[worth][]bool{},
		lineAt: make([]time.Time, len(c.agents)),
	}
	for _, id := range r.ids {
		r.entries[id] = &entry{words: make(tally, len(c.agents))}
	}
	r.open = len(r.ids)
	r.progressAt.Store(new(time.Now()))
	left := map[*agent]map[directory.ID]*entry{}
	for _, a := range c.agents {
		left[a] = maps.Clone(r.entries)
	}
	r.panel = convene(ctx, c.agents, errand[*directory.Result]{
		try:      func(a *agent, tell func(*directory.Result) bool) error { return r.try(ctx, a, left[a], tell) },
		deadline: func() time.Time { return r.progressAt.Load().Add(r.patience) },
		// An agent hangs up on a reader that stalls, so its lines are taken in however slow the caller is.
		queue: len(r.ids),
	})
	return r
}

// try asks an agent for the ids that it has left, and takes out those that it is sure of.
func (r *batchRun) try(ctx context.Context, a *agent, left map[directory.ID]*entry, tell func(*directory.Result) bool) error {
	maps.DeleteFunc(left, func(_ directory.ID, e *entry) bool { return e.delivered.Load() })
	if len(left) == 0 {
		return nil
	}
	query := url.Values{"timeout": {r.batch.Timeout.String()}}
	setMaxAge(ctx, query)
	if r.batch.Profiles {
		query.Set("include", "profile")
	}
	body, err := json.Marshal(map[string][]directory.ID{"ids": slices.Sorted(maps.Keys(left))})
	if err != nil {
		return err
	}
	var retry error
	expected := len(left)
	err = a.follow(ctx, stream{
		call:    call{method: http.MethodPost, path: "v1/lookups", query: query, body: body},
		opening: r.patience, pause: r.patience + triesPerID*r.batch.Timeout,
		take: func(line []byte) error {
			result, known := parseLine(line)
			if !known || left[result.ID] == nil {
				return errGarbled
			}
			wanted := tell(new(result))
			if isRetry(result.Err) {
				retry = result.Err
			} else {
				delete(left, result.ID)
				r.progressAt.Store(new(time.Now()))
			}
			if expected--; expected == 0 || !wanted {
				return errEnough
			}
			return nil
		},
	})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		// An agent breaks a stream off when its token is replaced, among other causes. The next attempt shows if it has gone.
		err = &directory.RetryError{Reason: err.Error()}
	}
	return cmp.Or(err, retry)
}

// gather yields the results that are settled until no more will be. It reports whether the caller wants more.
func (r *batchRun) gather(ctx context.Context, yield func(directory.Result, error) bool) bool {
	reviews := time.NewTicker(reviewEvery)
	defer reviews.Stop()
	for r.open > 0 && r.panel.rejected() == nil {
		var due []*entry
		select {
		case report := <-r.panel.reports:
			switch {
			case r.panel.take(report):
				due = r.note(report.from, report.news)
			case r.over():
				return true
			default:
				due = r.dueFinds()
			}
		case <-reviews.C:
			if len(r.panel.reports) > 0 {
				continue // What has already come is heard first.
			}
			if r.over() {
				return true
			}
			due = append(r.dueFinds(), r.review()...)
		case <-ctx.Done():
			return true
		}
		for _, e := range due {
			if r.settled(e) && !r.deliver(e, yield) {
				return false
			}
		}
	}
	return true
}

// over reports whether no more results will come, and no agent is about to be excused from those that are held.
func (r *batchRun) over() bool {
	return r.panel.exhausted() && (len(r.held) == 0 || len(make(tally, len(r.lineAt)).holdouts(r.panel.awaits)) == 0)
}

// note takes in an agent's result, and returns its entry if that is still open.
func (r *batchRun) note(from int, result *directory.Result) []*entry {
	e, value := r.entries[result.ID], worthOf(result.Err, result.Partitioned)
	if r.lineAt[from] = time.Now(); e.delivered.Load() {
		return nil
	}
	best := e.words.best()
	if best >= cutOff && value >= cutOff {
		result.SilentMs = min(result.SilentMs, e.best.SilentMs)
		e.best.SilentMs = result.SilentMs
	}
	switch e.words[from] = value; {
	case value == final && best == final:
		e.best.Conflict = joinConflicts(e.best.Gateway.Peer, slices.Concat(e.best.Conflict, []directory.Peer{placeOf(result.Gateway, e.best.Gateway)}, result.Conflict))
	case value == final:
		e.foundAt, r.finds = time.Now(), append(r.finds, e)
		fallthrough
	case value >= best:
		e.best = result
	}
	if value == cutOff || value == whole {
		r.held[result.ID] = e
	}
	return []*entry{e}
}

// dueFinds returns those that have waited long enough for twins.
func (r *batchRun) dueFinds() []*entry {
	count := 0
	for count < len(r.finds) && (r.finds[count].delivered.Load() || r.settled(r.finds[count])) {
		count++
	}
	due := r.finds[:count:count]
	r.finds = r.finds[count:]
	return due
}

// questionDenials turns those that are still held into retries, where there is dissent.
func (r *batchRun) questionDenials() {
	for _, e := range r.held {
		if e.words.best() != final {
			e.best.Err = cmp.Or(r.panel.dissent(e.words), e.best.Err)
		}
	}
}

// review returns the held entries, if there is a change in who is awaited.
func (r *batchRun) review() (due []*entry) {
	if len(r.held) == 0 {
		clear(r.awaited)
		return nil
	}
	changed := false
	for _, negative := range []worth{cutOff, whole} {
		awaited := make([]bool, len(r.panel.agents))
		for i := range awaited {
			s := r.panel.seats[i]
			awaited[i] = s.stage == finished && s.err == nil || !r.panel.excused(i, negative == cutOff)
		}
		changed = changed || !slices.Equal(awaited, r.awaited[negative])
		r.awaited[negative] = awaited
	}
	if !changed {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(r.held)) {
		due = append(due, r.held[id])
	}
	return due
}

func (r *batchRun) settled(e *entry) bool {
	if e.words.best() != final {
		return e.words.denies(func(i int, cutOff bool) bool { return len(r.awaited) == 0 || r.awaited[denial(cutOff)][i] })
	}
	for i, word := range e.words {
		if word == failed && r.panel.awaitsTwin(i, later(e.foundAt, r.lineAt[i])) {
			return false
		}
	}
	return true
}

func (r *batchRun) deliver(e *entry, yield func(directory.Result, error) bool) bool {
	if e.delivered.Swap(true) {
		return true
	}
	result := *e.best
	result.Err = cmp.Or(result.Err, result.Contested())
	delete(r.held, result.ID)
	e.best, r.open = nil, r.open-1
	return yield(result, nil)
}

func parseLine(text []byte) (result directory.Result, known bool) {
	var line struct {
		ID             *directory.ID
		Status, Reason string
		Gateway        directory.Record
		directory.Caveats
	}
	if json.Unmarshal(text, &line) != nil || line.ID == nil {
		return result, false
	}
	result = directory.Result{ID: *line.ID, Gateway: line.Gateway, Caveats: line.Caveats}
	if isTwinned(line.Gateway.Peer, line.Caveats) {
		return result, true
	}
	result.Err, known = map[string]error{
		"found": nil, "not_found": directory.ErrNotFound, "retry": &directory.RetryError{Reason: line.Reason, After: time.Second},
	}[line.Status]
	return result, known
}
