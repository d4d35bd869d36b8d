package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/loopback"
	"fernmoor.example/fernmoor/internal/base/permit"
)

// Retire is like [fernmoor.example/fernmoor.Gateway.Retire], at each agent that is no leaf. It returns the largest count, and the errors of those that failed.
// An agent wants its token for this, on loopback too. One on this machine also yields to a program that may write its data folder.
// Of several agents, none retires a gateway that another reaches.
func (c *Client) Retire(ctx context.Context, r directory.Range) (int, error) {
	const path = "v1/picture/retire"
	if len(c.agents) == 1 {
		return c.changeAll(ctx, path, allOf(r))
	}
	outage, unsure, err := c.presentOutage(ctx, r)
	if err != nil {
		return 0, err
	}
	return c.changeAll(ctx, path, func(ctx context.Context, a *agent) ([]directory.Range, error) {
		ctx, cancel, _ := c.timeLimit(ctx, true)
		defer cancel()
		own, err := a.outage(ctx, []directory.Range{r})
		parts := sparing(own.Dark, func(id directory.ID) bool {
			_, dark := search(id, outage.Dark, idOfDark)
			return !dark || has(unsure, id)
		})
		if err != nil || len(parts) > 0 {
			return parts, err
		}
		return a.lastRetired(ctx, r)
	})
}

// lastRetired returns the gateways of a range that an agent has retired last. Retiring them again changes nothing, but confirms an earlier try.
func (a *agent) lastRetired(ctx context.Context, r directory.Range) ([]directory.Range, error) {
	const sameCommand = time.Minute
	retired, err := a.retired(ctx, []directory.Range{r})
	if len(retired) == 0 {
		return nil, err
	}
	last := slices.MaxFunc(retired, func(a, b directory.Dark) int { return a.RetiredAt.Compare(b.RetiredAt) })
	retired = slices.DeleteFunc(retired, func(d directory.Dark) bool { return last.RetiredAt.Sub(d.RetiredAt) > sameCommand })
	return sparing(retired, func(directory.ID) bool { return false }), err
}

// presentOutage has the agents watch the range first, if they have only what they last saw there.
func (c *Client) presentOutage(ctx context.Context, r directory.Range) (directory.Outage, []directory.ID, error) {
	outage, unsure, err := c.outage(ctx, []directory.Range{r}, true)
	if err != nil || !outage.Since.IsZero() {
		return outage, unsure, err
	}
	// The watch must outlast the time for its list, or the agents would stop watching before they are asked.
	watching, stop := context.WithCancel(ctx)
	defer stop()
	overdue := time.AfterFunc(c.timeFor(ctx), stop)
	defer overdue.Stop()
	for event, failure := range c.Watch(watching, r) {
		if event.Kind == directory.EventSynced && overdue.Stop() {
			return c.outage(ctx, []directory.Range{r}, true)
		} else if failure != nil && watching.Err() == nil {
			return outage, unsure, failure
		}
	}
	return outage, unsure, cmp.Or[error](ctx.Err(), &directory.RetryError{Reason: "no agent can tell yet who is dark there", After: maxBackoff})
}

// sparing returns ranges that hold just those of an agent's dark that are not spared. Any other id might turn dark there before the change is made.
func sparing(dark []directory.Dark, spared func(directory.ID) bool) (parts []directory.Range) {
	for _, d := range dark {
		switch id := d.Gateway.ID; {
		case spared(id):
		case len(parts) > 0 && parts[len(parts)-1].To == id-1:
			parts[len(parts)-1].To = id
		default:
			parts = append(parts, directory.Range{From: id, To: id})
		}
	}
	return parts
}

// Unretire undoes [Client.Retire], in the same way.
func (c *Client) Unretire(ctx context.Context, r directory.Range) (int, error) {
	return c.changeAll(ctx, "v1/picture/unretire", allOf(r))
}

// scope returns the ranges that an agent is to change.
type scope func(context.Context, *agent) ([]directory.Range, error)

func allOf(r directory.Range) scope {
	return func(context.Context, *agent) ([]directory.Range, error) { return []directory.Range{r}, nil }
}

// changeAll goes on with an agent that takes decisions without confirming them, so that it takes all of them.
// Those agents' errors come first, so that [errors.As] finds a retry with Taken set if there is any.
func (c *Client) changeAll(ctx context.Context, path string, rangesOf scope) (most int, _ error) {
	var unconfirmed, failures error
	for _, a := range c.withoutLeaves(ctx).agents {
		parts, err := rangesOf(ctx, a)
		var taken error
		for total := 0; err == nil && len(parts) > 0; parts = parts[1:] {
			ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
			var count int
			count, err = a.change(ctx, call{method: http.MethodPost, path: path, query: rangesQuery(parts[0])})
			cancel()
			total += count
			most = max(most, total)
			retry, isRetry := errors.AsType[*directory.RetryError](err)
			if isRetry && retry.Taken {
				taken, err = err, nil
			}
		}
		unconfirmed, failures = errors.Join(unconfirmed, taken), errors.Join(failures, err)
	}
	return most, errors.Join(unconfirmed, failures)
}

// change tries again with a permit, if an agent on this machine refuses it and names its data folder.
func (a *agent) change(ctx context.Context, change call) (int, error) {
	count, folder, refusal := a.tryChange(ctx, change)
	if folder == "" || !loopback.IsHost(a.base.Hostname()) {
		return count, refusal
	}
	// The disk may freeze just now, and nothing interrupts a wait for it.
	type result struct {
		count int
		err   error
	}
	done := make(chan result, 1)
	go func() {
		count, err := a.changeByPermit(ctx, change, folder, refusal)
		done <- result{count, err}
	}()
	select {
	case r := <-done:
		return r.count, r.err
	case <-ctx.Done():
		return 0, fmt.Errorf("no answer from the agent, or from the disk of %s: %w", folder, ctx.Err())
	}
}

func (a *agent) changeByPermit(ctx context.Context, change call, folder string, refusal error) (int, error) {
	word, withdraw, err := permit.Make(folder, "/"+change.path+"?"+change.query.Encode())
	if err != nil {
		return 0, fmt.Errorf("%w (this user %w)", refusal, err)
	}
	defer withdraw()
	permitted := &agent{base: a.base, token: a.token, http: a.http, permit: word}
	count, _, err := permitted.tryChange(ctx, change)
	return count, err
}

func (a *agent) tryChange(ctx context.Context, change call) (count int, folder string, err error) {
	reply, err := a.send(ctx, change)
	if err != nil {
		return 0, "", err
	}
	defer reply.Body.Close()
	var body struct{ Retired, Unretired int }
	response, err := a.read(ctx, reply, &body)
	if err == nil && response.code != http.StatusOK {
		folder, _ = url.PathUnescape(reply.Header.Get(permit.FolderHeader)) // A malformed one is none.
		err = a.refusal(response)
	}
	return body.Retired + body.Unretired, folder, err
}

// Retired is like [fernmoor.example/fernmoor.Gateway.Retired]. It has each gateway that any agent has retired.
// It is a retry while an agent that is neither gone nor isolated gives no list.
// If no agent has fetched the fleet's retirements yet, it returns those of their data folders with the retry.
func (c *Client) Retired(ctx context.Context, ranges ...directory.Range) ([]directory.Dark, error) {
	list, err := ask(ctx, c.withoutLeaves(ctx), question[directory.Retirements]{
		thorough: true, long: true,
		try: func(ctx context.Context, a *agent) reply[directory.Retirements] {
			list, err := a.retirements(ctx, ranges)
			return ownReply(list, err, !list.Unfetched)
		},
		merge: func(replies []reply[directory.Retirements]) directory.Retirements {
			all, unfetched := []directory.Dark{}, replies[0].value.Unfetched
			for _, r := range replies {
				if r.value.Unfetched == unfetched {
					all = append(all, r.value.Retired...)
				}
			}
			return directory.Retirements{Retired: distinct(all, idOfDark), Unfetched: unfetched}
		},
	})
	if err == nil && list.Unfetched {
		err = &directory.RetryError{Reason: "the list may be out of date: the agent has yet to fetch the fleet's retirements", After: maxBackoff}
	}
	return list.Retired, err
}

func (a *agent) retired(ctx context.Context, ranges []directory.Range) ([]directory.Dark, error) {
	list, err := a.retirements(ctx, ranges)
	return list.Retired, err
}

func (a *agent) retirements(ctx context.Context, ranges []directory.Range) (list directory.Retirements, err error) {
	query := rangesQuery(ranges...)
	for next := directory.ID(0); ; {
		var page directory.Retirements
		query.Set("page", next.String())
		err := a.getOwn(ctx, "v1/picture/retired", query, &page, func() bool { return page.Retired != nil && (page.Next == nil || *page.Next > next) })
		if list.Retired, list.Unfetched = append(list.Retired, page.Retired...), list.Unfetched || page.Unfetched; err != nil || page.Next == nil {
			return list, err
		}
		next = *page.Next
	}
}
