package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	survey "fernmoor.example/fernmoor/internal/runtime/health"
)

// healthPause is how long an agent may leave out the line that it sends each second, while there is another to ask.
const healthPause = 3 * time.Second

// maxAsking gateways at a time leave most of an agent's budget to other clients.
const maxAsking = 16

// Health gathers the versions, keys and warnings of a range, as [fernmoor.Gateway.Health] does. That is much work
// for the fleet, so agents are asked in turn, until one lists the whole range and is not cut off. Otherwise
// the fullest report is taken. Those that it has as silent and that another agent reaches are then asked one by one.
// [Config.Timeout] bounds each wait, not the whole.
func (c *Client) Health(ctx context.Context, r fernmoor.Range, progress func(answered int)) (fernmoor.Health, error) {
	var fullest *fernmoor.Health
	var author *agent
	var failures []error
	for i, a := range c.agents {
		pause := max(c.patience(), healthPause)
		if i < len(c.agents)-1 {
			pause = healthPause
		}
		report, err := a.health(ctx, r, pause, progress)
		switch {
		case err != nil:
			failures = append(failures, err)
		case len(report.Unlisted) == 0 && !report.Partitioned:
			return c.amend(ctx, report, a)
		case fullest == nil || report.Answered > fullest.Answered:
			fullest, author = &report, a
		}
	}
	if fullest == nil {
		return fernmoor.Health{}, errors.Join(failures...)
	}
	return c.amend(ctx, *fullest, author)
}

// amend enters into one agent's report the gateways that only the others reach.
func (c *Client) amend(ctx context.Context, report fernmoor.Health, author *agent) (fernmoor.Health, error) {
	if len(report.Silent) == 0 || !slices.ContainsFunc(c.agents, func(a *agent) bool { return a != author && a.atWork(ctx) }) {
		return report, report.Err()
	}
	reached, unanswered := c.settle(ctx, report.Silent)
	report.Silent = slices.DeleteFunc(report.Silent, func(id fernmoor.ID) bool { return has(reached, id) || has(unanswered, id) })
	conditions := make([]*fernmoor.Condition, len(reached))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, id := range reached {
		asking.Go(func() error {
			if condition, err := c.StatusOf(ctx, id); err == nil || errors.Is(err, fernmoor.ErrConflict) {
				conditions[i] = &condition
			}
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	for i, condition := range conditions {
		if condition == nil {
			unanswered = append(unanswered, reached[i])
		} else {
			addCondition(&report, reached[i], condition)
		}
	}
	report.Unanswered = append(report.Unanswered, unanswered...)
	slices.Sort(report.Unanswered)
	return report, report.Err()
}

func addCondition(report *fernmoor.Health, id fernmoor.ID, condition *fernmoor.Condition) {
	report.Answered++
	join(&report.Versions, condition.Version, id)
	join(&report.Keys, strings.Join(condition.Keys, ","), id)
	for _, warning := range condition.Warnings {
		group := join(&report.Warnings, warning.Code, id)
		if warning.Peer.IsValid() && len(group.Peers) < survey.MaxPeers && !slices.Contains(group.Peers, warning.Peer) {
			group.Peers = append(group.Peers, warning.Peer)
		}
	}
}

// join counts a gateway in the group with a value. One that names nobody stays so.
func join(groups *[]fernmoor.Group, value string, id fernmoor.ID) *fernmoor.Group {
	i := slices.IndexFunc(*groups, func(g fernmoor.Group) bool { return g.Value == value })
	if i < 0 {
		i, *groups = len(*groups), append(*groups, fernmoor.Group{Value: value})
	}
	group := &(*groups)[i]
	if len(group.IDs) == group.Count {
		at, _ := slices.BinarySearch(group.IDs, id)
		group.IDs = slices.Insert(group.IDs, at, id)
	}
	group.Count++
	return group
}

// healthLine is a line of progress, or the report.
type healthLine struct {
	Status string `json:"status"`
	fernmoor.Health
}

// health asks again, for up to the pause, if the agent says retry.
func (a *agent) health(ctx context.Context, r fernmoor.Range, pause time.Duration, progress func(int)) (fernmoor.Health, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.Now().Add(pause)
	p := convene(ctx, []*agent{a}, errand[healthLine]{
		try:      func(a *agent, tell func(healthLine) bool) error { return a.followHealth(ctx, r, pause, tell) },
		deadline: func() time.Time { return deadline },
	})
	for !p.exhausted() {
		select {
		case report := <-p.reports:
			if told := p.take(report); told && report.news.Status != "working" {
				return report.news.Health, nil
			} else if told && progress != nil {
				progress(report.news.Answered)
			}
		case <-ctx.Done():
			return fernmoor.Health{}, ctx.Err()
		}
	}
	return fernmoor.Health{}, p.failure()
}

func (a *agent) followHealth(ctx context.Context, r fernmoor.Range, pause time.Duration, tell func(healthLine) bool) error {
	return a.follow(ctx, stream{
		call:    call{method: http.MethodGet, path: "v1/health", query: url.Values{"from": {r.From.String()}, "to": {r.To.String()}}},
		opening: pause, pause: pause,
		take: func(text []byte) error {
			var line healthLine
			if json.Unmarshal(text, &line) != nil || !slices.Contains([]string{"working", "complete", "retry"}, line.Status) {
				return errGarbled
			}
			if !tell(line) || line.Status != "working" {
				return errEnough
			}
			return nil
		},
	})
}
