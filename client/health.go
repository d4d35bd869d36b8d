package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/directory"
)

// healthPause is how long an agent may leave out the line that it sends each second, while there is another to ask.
const healthPause = 3 * time.Second

// maxAsking gateways at a time leave most of an agent's budget to other clients.
const maxAsking = 16

// Health gathers the versions, keys and warnings of a range, as [fernmoor.example/fernmoor.Gateway.Health] does. That is much work
// for the fleet, so agents are asked in turn, until one lists the whole range and is not cut off. Otherwise
// the fullest report is taken. The gateways that only other agents reach are then asked one by one, for which
// all list the range before and after. [Config.Timeout] bounds each wait, not the whole.
func (c *Client) Health(ctx context.Context, r directory.Range, progress func(answered int)) (directory.Health, error) {
	if len(c.agents) == 1 {
		report, _, err := c.survey(ctx, r, progress)
		return report, cmp.Or(err, report.Err())
	}
	before := c.takeCensus(ctx, r)
	report, author, err := c.survey(ctx, r, progress)
	if err != nil {
		return report, err
	}
	after := before
	if before.err == nil {
		after = c.takeCensus(ctx, r)
	}
	stayed := slices.DeleteFunc(slices.Clone(after.ids), func(id directory.ID) bool { return !has(before.ids, id) })
	var missed, unsure []directory.ID
	for _, id := range stayed {
		switch early, late := before.lists(author, id), after.lists(author, id); {
		case early && late, has(report.Silent, id), has(report.Unanswered, id):
		case early || late: // A cut has begun or ended, so it may or may not be in the counts.
			unsure = append(unsure, id)
		default:
			missed = append(missed, id)
		}
	}
	c.amend(ctx, &report, missed, unsure)
	for twins := range slices.Chunk(after.conflict, 2) {
		addWarning(&report, twins[0].ID, directory.Warning{Code: directory.WarnDuplicateID, Peer: twins[1].Address})
	}
	if err = after.err; err != nil {
		report.Unlisted = append(report.Unlisted, directory.Stretch{From: after.unlistedFrom, To: r.To})
	} else if lacksSome(report, stayed) {
		err, report.Unlisted = errShort, append(report.Unlisted, directory.Stretch(r))
	}
	report.Partitioned = report.Partitioned || before.partitioned || after.partitioned
	return report, cmp.Or(err, report.Err())
}

var errShort error = &directory.RetryError{Reason: "the agents reach more gateways than were counted", After: maxBackoff}

// lacksSome reports whether a report has too few gateways to account for these.
func lacksSome(report directory.Health, ids []directory.ID) bool {
	owed := 0
	for _, id := range ids {
		if !has(report.Silent, id) && !has(report.Unanswered, id) {
			owed++
		}
	}
	return report.Answered < owed
}

// survey returns one agent's report.
func (c *Client) survey(ctx context.Context, r directory.Range, progress func(int)) (directory.Health, *agent, error) {
	var fullest *directory.Health
	var author *agent
	var failures []error
	for i, a := range c.adriftLast() {
		pause := max(c.patience(), healthPause)
		if i < len(c.agents)-1 {
			pause = healthPause
		}
		report, err := a.health(ctx, r, pause, progress)
		switch {
		case err != nil:
			failures = append(failures, err)
		case len(report.Unlisted) == 0 && !report.Partitioned:
			return report, a, nil
		case fullest == nil || report.Answered > fullest.Answered:
			fullest, author = &report, a
		}
	}
	if fullest == nil {
		return directory.Health{}, nil, errors.Join(failures...)
	}
	return *fullest, author, nil
}

// adriftLast returns the agents in their order, but for the isolated ones, which would take long to report nothing.
func (c *Client) adriftLast() []*agent {
	var others, last []*agent
	for _, a := range c.agents {
		if len(c.agents) > 1 && a.pulse.isAdrift() {
			last = append(last, a)
		} else {
			others = append(others, a)
		}
	}
	return append(others, last...)
}

// amend enters into one agent's report the gateways that only the others reach: some of its silent, and those that it has missed.
func (c *Client) amend(ctx context.Context, report *directory.Health, missed, unsure []directory.ID) {
	reached, unanswered := c.settle(ctx, report.Silent, true)
	report.Silent = slices.DeleteFunc(report.Silent, func(id directory.ID) bool { return has(reached, id) || has(unanswered, id) })
	reached, unanswered = append(reached, missed...), append(unanswered, unsure...)
	conditions := make([]*directory.Condition, len(reached))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, id := range reached {
		asking.Go(func() error {
			if condition, err := c.StatusOf(ctx, id); err == nil || errors.Is(err, directory.ErrConflict) {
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
			addCondition(report, reached[i], condition)
		}
	}
	report.Unanswered = append(report.Unanswered, unanswered...)
	slices.Sort(report.Unanswered)
}

func addCondition(report *directory.Health, id directory.ID, condition *directory.Condition) {
	report.Answered++
	join(&report.Versions, condition.Version, id)
	join(&report.Keys, strings.Join(condition.Keys, ","), id)
	if condition.Issuer != "" {
		join(&report.Issuers, condition.Issuer, id)
	}
	if condition.Settings != "" {
		join(&report.Settings, condition.Settings, id)
	}
	at, _ := slices.BinarySearchFunc(report.Gateways, id, func(g directory.GatewaySetup, id directory.ID) int { return cmp.Compare(g.ID, id) })
	report.Gateways = slices.Insert(report.Gateways, at, directory.GatewaySetup{ID: id, Setup: condition.Setup})
	for _, warning := range condition.Warnings {
		addWarning(report, id, warning)
	}
}

func addWarning(report *directory.Health, id directory.ID, warning directory.Warning) {
	if slices.ContainsFunc(report.Warnings, func(g directory.Group) bool { return g.Value == warning.Code && has(g.IDs, id) }) {
		return
	}
	group := join(&report.Warnings, warning.Code, id)
	if warning.Peer.IsValid() && len(group.Peers) < directory.MaxGroupPeers && !slices.Contains(group.Peers, warning.Peer) {
		group.Peers = append(group.Peers, warning.Peer)
	}
}

// join counts a gateway in the group with a value. One that names nobody stays so.
func join(groups *[]directory.Group, value string, id directory.ID) *directory.Group {
	i := slices.IndexFunc(*groups, func(g directory.Group) bool { return g.Value == value })
	if i < 0 {
		i, *groups = len(*groups), append(*groups, directory.Group{Value: value})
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
	directory.Health
}

// health asks again, for up to the pause, if the agent says retry.
func (a *agent) health(ctx context.Context, r directory.Range, pause time.Duration, progress func(int)) (directory.Health, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.Now().Add(pause)
	p := convene(ctx, []*agent{a}, errand[healthLine]{
		try: func(a *agent, tell func(healthLine) bool) error {
			for {
				// An agent breaks the stream off when its token is replaced.
				used, err := a.token.String(), a.followHealth(ctx, r, pause, tell)
				if !errors.Is(err, io.ErrUnexpectedEOF) || !a.token.replaces(used) {
					return err
				}
			}
		},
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
			return directory.Health{}, ctx.Err()
		}
	}
	return directory.Health{}, p.failure()
}

func (a *agent) followHealth(ctx context.Context, r directory.Range, pause time.Duration, tell func(healthLine) bool) error {
	var gateways []directory.GatewaySetup
	return a.follow(ctx, stream{
		call:    call{method: http.MethodGet, path: "v1/health", query: url.Values{"from": {r.From.String()}, "to": {r.To.String()}}},
		opening: pause, pause: pause,
		take: func(text []byte) error {
			var line healthLine
			if json.Unmarshal(text, &line) != nil || !slices.Contains([]string{"working", "complete", "retry"}, line.Status) {
				return errGarbled
			}
			gateways = append(gateways, line.Gateways...)
			if line.Gateways = gateways; !tell(line) || line.Status != "working" {
				return errEnough
			}
			return nil
		},
	})
}
