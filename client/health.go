package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
)

// healthPause is how long an agent may leave out the line that it sends each second, while there is another to ask.
const healthPause = 3 * time.Second

// Health gathers the versions, keys and warnings of a range, as [fernmoor.Gateway.Health] does. That is much work
// for the fleet, so agents are asked in turn, until one lists the whole range and is not cut off. Otherwise
// the fullest report is returned. [Config.Timeout] bounds each wait, not the whole.
func (c *Client) Health(ctx context.Context, r fernmoor.Range, progress func(answered int)) (fernmoor.Health, error) {
	var fullest *fernmoor.Health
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
			return report, report.Err()
		case fullest == nil || report.Answered > fullest.Answered:
			fullest = &report
		}
	}
	if fullest == nil {
		return fernmoor.Health{}, errors.Join(failures...)
	}
	return *fullest, fullest.Err()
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
