package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// temper is how an agent behaves. Each reaches gateway 1 and one of its own, and none reaches absent.
type temper struct {
	name  string
	own   fernmoor.ID
	setUp func(*site)
	// answersBy is when it gives sure answers, unless it never does.
	answersBy time.Duration
}

const (
	absent fernmoor.ID = 0xff
	never              = time.Hour
)

var tempers = []temper{
	{"healthy", 2, func(*site) {}, 0},
	{"cut-off", 3, func(s *site) { s.Partitioned = true }, 0},
	{"slow", 4, func(s *site) { s.delay = 4 * time.Second }, 4 * time.Second},
	{"retrying", 5, func(s *site) { s.busyUntil = time.Now().Add(6 * time.Second) }, 7250 * time.Millisecond},
	{"restarting", 6, func(s *site) {
		s.stop()
		time.AfterFunc(2*time.Second, func() { s.off.Store(false) })
	}, never},
	{"frozen", 7, func(s *site) { s.frozen.Store(true) }, never},
	{"off", 8, (*site).stop, never},
	{"deaf", 9, (*site).deafen, never},
}

var twinLimits = map[string]time.Duration{"slow": twinWait, "deaf": grace + probeEvery, "frozen": glance}

// listing is what a request says of the ids from 0 to absent.
type listing struct {
	ids         []fernmoor.ID
	partitioned bool
	// firstAfter is when gateway 1 was reported, for the requests that report it by itself.
	firstAfter time.Duration
	err        error
}

var everyID = []fernmoor.ID{1, 2, 3, 4, 5, 6, 7, 8, 9, absent}

func (l *listing) note(r fernmoor.Result, after time.Duration) {
	switch {
	case r.Err == nil && r.ID == 1:
		l.firstAfter = after
		fallthrough
	case r.Err == nil:
		l.ids = append(l.ids, r.ID)
	case !errors.Is(r.Err, fernmoor.ErrNotFound):
		l.err = r.Err
	case r.ID == absent:
		l.partitioned = r.Partitioned
	}
}

var requests = map[string]func(context.Context, *Client) listing{
	"lookups": func(ctx context.Context, c *Client) (l listing) {
		began, results := time.Now(), make(chan fernmoor.Result)
		for _, id := range everyID {
			go func() {
				found, err := c.Lookup(ctx, id)
				results <- fernmoor.Result{ID: id, Err: err, Caveats: found.Caveats}
			}()
		}
		for range everyID {
			result := <-results
			l.note(result, time.Since(began))
		}
		return l
	},
	"batch": func(ctx context.Context, c *Client) (l listing) {
		began := time.Now()
		for result, err := range c.Lookups(ctx, fernmoor.Batch{IDs: everyID}) {
			if err != nil {
				return listing{err: err}
			}
			l.note(result, time.Since(began))
		}
		return l
	},
	"range": func(ctx context.Context, c *Client) (l listing) {
		page, err := c.Range(ctx, fernmoor.Range{To: absent}, 0)
		for _, member := range page.Gateways {
			l.ids = append(l.ids, member.ID)
		}
		l.partitioned, l.err = page.Partitioned, err
		return l
	},
	"stream": func(ctx context.Context, c *Client) (l listing) {
		began := time.Now()
		for line, err := range c.Stream(ctx, fernmoor.StreamRequest{Range: fernmoor.Range{To: absent}}) {
			if l.err, l.partitioned = err, line.Partitioned; line.State == fernmoor.StateUp {
				l.note(fernmoor.Result{ID: line.Gateway.ID}, time.Since(began))
			}
		}
		return l
	},
	"watch": func(ctx context.Context, c *Client) (l listing) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		for event, err := range c.Watch(ctx, fernmoor.Range{To: absent}) {
			if l.err, l.partitioned = err, event.Partitioned; event.Kind == fernmoor.EventSynced {
				break
			} else if event.Kind == fernmoor.EventUp {
				l.note(fernmoor.Result{ID: event.Gateway.ID}, time.Since(began))
			}
		}
		return l
	},
}

// mixes returns every ordered pair of tempers, and every set of three.
func mixes() (all [][]temper) {
	for i, a := range tempers {
		for j, b := range tempers {
			all = append(all, []temper{a, b})
			for _, c := range tempers[j+1:] {
				if i < j {
					all = append(all, []temper{c, a, b})
				}
			}
		}
	}
	return all
}

func TestEveryRequestThroughEveryMixOfAgents(t *testing.T) {
	for _, kind := range slices.Sorted(maps.Keys(requests)) {
		for _, mix := range mixes() {
			var names []string
			for _, agent := range mix {
				names = append(names, agent.name)
			}
			t.Run(kind+"/"+strings.Join(names, ","), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var sites []*site
					for _, agent := range mix {
						sites = append(sites, newSite(t, 1, agent.own))
						agent.setUp(sites[len(sites)-1])
					}
					began := time.Now()
					got := requests[kind](t.Context(), clientOf(t, sites...))
					judgeMix(t, mix, got, time.Since(began), kind != "watch" && kind != "stream")
				})
			})
		}
	}
}

func judgeMix(t *testing.T, mix []temper, got listing, took time.Duration, awaitsTwins bool) {
	has := func(name string) bool { return slices.ContainsFunc(mix, func(a temper) bool { return a.name == name }) }
	first, last, allCutOff := never, time.Duration(0), true
	for _, agent := range mix {
		if agent.answersBy == never {
			continue
		}
		first, last, allCutOff = min(first, agent.answersBy), max(last, agent.answersBy), allCutOff && agent.name == "cut-off"
		if !slices.Contains(got.ids, agent.own) {
			t.Errorf("%v lacks what the %s agent reaches: %v", got.ids, agent.name, got.err)
		}
	}
	if first == never {
		// While another agent keeps the request open, one that is restarting has the time to return.
		if returns := has("restarting") && (has("frozen") || has("deaf")); returns != (got.err == nil) || returns && !slices.Contains(got.ids, 6) {
			t.Errorf("got %v, %v", got.ids, got.err)
		}
		return
	}
	if got.err != nil || slices.Contains(got.ids, absent) || got.partitioned != (allCutOff && !slices.Contains(got.ids, 6)) {
		t.Errorf("got %+v", got)
	}
	// A find waits a little for each agent that may be about to name a twin. A watch or a stream names it later.
	limit := time.Duration(0)
	for _, agent := range mix {
		if awaitsTwins && agent.answersBy > first {
			limit = max(limit, twinLimits[agent.name])
		}
	}
	if got.firstAfter > first+limit {
		t.Errorf("a gateway that was found after %s was held up until %s", first, got.firstAfter)
	}
	// Only a cut-off agent's answer waits for one that responds but hears nobody.
	if took > last+time.Second && (!allCutOff || !has("deaf")) {
		t.Errorf("took %s, though the last agent had answered after %s", took, last)
	}
}
