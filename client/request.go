package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	// maxReplyMargin is left for the agent's answer to cross a slow link.
	maxReplyMargin = 300 * time.Millisecond
	// loserLingers lets the slower agents finish, since hanging up on them would cost a handshake for each request.
	loserLingers = time.Second
)

// worth ranks the replies of several agents.
type worth int

const (
	failed worth = iota
	// unsure is a retry, which may hold part of the answer.
	unsure
	// cutOff and whole leave out what their agent does not reach. The first is from the small side of a partition.
	cutOff
	whole
	// final is a reply that no other could better.
	final
)

func worthOf(err error, partitioned bool) worth {
	switch {
	case err == nil:
		return final
	case isRetry(err):
		return unsure
	case !errors.Is(err, fernmoor.ErrNotFound):
		return failed
	case partitioned:
		return cutOff
	}
	return whole
}

// reply is what came of one attempt.
type reply[Value any] struct {
	value Value
	err   error
	worth worth
}

// question is a request with one answer.
type question[Value any] struct {
	try func(context.Context, *agent) reply[Value]
	// merge makes one value of the replies, which come best first. Without it the best stands alone.
	merge func([]reply[Value]) Value
	// caveats is set for a question to the fleet, and returns those of a value.
	// There a negative answer needs every agent's word, and a final one waits a little for twins.
	caveats func(*Value) *fernmoor.Caveats
	// thorough has any answer need every agent's word.
	thorough bool
	// ofIsolated, if set, asks an isolated agent that was passed over for the part that it can answer.
	ofIsolated func(ctx context.Context, a *agent, own fernmoor.ID) reply[Value]
}

// ask returns the first final reply, or else the best once no agent that is still out could better it.
func ask[Value any](ctx context.Context, c *Client, q question[Value]) (Value, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
	defer cancel()
	deadline, _ := ctx.Deadline()
	attempts, hangUp := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	p := convene(ctx, c.agents, errand[reply[Value]]{
		deadline: func() time.Time { return deadline },
		try: func(a *agent, tell func(reply[Value]) bool) error {
			r := q.try(attempts, a)
			if tell(r); r.worth >= cutOff {
				return nil
			}
			return r.err
		},
	})
	replies, err := gather(ctx, p, q)
	if (q.caveats != nil || q.thorough) && err == nil {
		questionDenials(p, replies, q.thorough)
	}
	if err == nil && len(c.agents) > 1 {
		replies = append(replies, askIsolated(ctx, c.agents, replies, q)...)
		time.AfterFunc(loserLingers, hangUp)
	} else {
		hangUp()
	}
	slices.SortStableFunc(replies, func(a, b reply[Value]) int { return cmp.Compare(b.worth, a.worth) })
	best := replies[0]
	if q.merge != nil && best.worth > failed {
		best.value = q.merge(replies)
	}
	if best.worth == failed {
		best.err = p.failure()
	}
	return best.value, cmp.Or(err, best.err)
}

// questionDenials turns the negative replies, which are in the order of their agents, into retries if there is dissent.
func questionDenials[Value any](p *panel[reply[Value]], replies []reply[Value], findsToo bool) {
	best := slices.MaxFunc(replies, func(a, b reply[Value]) int { return cmp.Compare(a.worth, b.worth) }).worth
	if best < cutOff || best == final && !findsToo {
		return
	}
	answered := func(i int) bool { return replies[i].worth >= cutOff }
	if retry := p.dissent(answered, best == cutOff); retry != nil {
		for i := range replies {
			replies[i].err = retry
		}
	}
}

// askIsolated returns what the agents that a negative answer has passed over know of their own gateways, which a lookup would find.
// If one is too busy to say, the replies become retries.
func askIsolated[Value any](ctx context.Context, agents []*agent, replies []reply[Value], q question[Value]) []reply[Value] {
	stands := func(r reply[Value]) bool { return r.worth >= cutOff && !isRetry(r.err) }
	found := func(r reply[Value]) bool { return q.caveats != nil && r.worth == final }
	if q.ofIsolated == nil || !slices.ContainsFunc(replies, stands) || slices.ContainsFunc(replies, found) {
		return nil
	}
	parts := make([]reply[Value], len(agents))
	var asking sync.WaitGroup
	for i, a := range agents {
		if replies[i].worth < cutOff && a.pulse.isAdrift() {
			asking.Go(func() {
				own, patience := a.pulse.ownGateway()
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				parts[i] = q.ofIsolated(ctx, a, own)
			})
		}
	}
	asking.Wait()
	for _, part := range parts {
		for i := range replies {
			if stands(replies[i]) || replies[i].err == nil {
				replies[i].err = cmp.Or(part.err, replies[i].err)
			}
		}
	}
	return parts
}

// gather returns each agent's best reply. Its error is the caller's own doing.
func gather[Value any](ctx context.Context, p *panel[reply[Value]], q question[Value]) ([]reply[Value], error) {
	replies, best := make([]reply[Value], len(p.agents)), failed
	var foundAt time.Time
	reviews := time.NewTicker(reviewEvery)
	defer reviews.Stop()
	for {
		select {
		case r := <-p.reports:
			if p.take(r) && r.news.worth >= replies[r.from].worth {
				replies[r.from], best = r.news, max(best, r.news.worth)
			}
			if mark(&foundAt, best == final); r.seat == nil && best < final {
				continue // Its seat changes next.
			}
		case <-reviews.C:
		case <-ctx.Done():
			if best < final && errors.Is(ctx.Err(), context.Canceled) {
				return replies, ctx.Err()
			}
			return replies, nil
		}
		switch {
		case best == final && q.caveats != nil && awaitsTwins(p, replies, foundAt):
		case best == final && !q.thorough, best >= cutOff && !p.awaitsAny(best == cutOff), best < cutOff && p.exhausted():
			return replies, nil
		case p.rejected() != nil:
			return replies, p.rejected()
		}
	}
}

func awaitsTwins[Value any](p *panel[reply[Value]], replies []reply[Value], foundAt time.Time) bool {
	for i, r := range replies {
		if r.worth == failed && p.awaitsTwin(i, foundAt) {
			return true
		}
	}
	return false
}

// silenceAsRetry makes running out of time a retry, as it is for an embedded gateway.
func silenceAsRetry(err error) error {
	if errors.As(err, new(silenceError)) {
		return &fernmoor.RetryError{Reason: err.Error()}
	}
	return err
}

// aboutGateway is the question for a path below a gateway's, whose positive answer is found. Parts returns the gateway and the caveats of such an answer.
func aboutGateway[Value any](id fernmoor.ID, path string, query url.Values, parts func(*Value) (fernmoor.Peer, *fernmoor.Caveats)) question[Value] {
	try := func(ctx context.Context, a *agent) (r reply[Value]) {
		partitioned, err := a.ask(ctx, "v1/gateways/"+id.String()+path, query, "found", &r.value)
		if gateway, caveats := parts(&r.value); isRetry(err) && isTwinned(gateway, *caveats) {
			err = nil
		}
		r.err, r.worth = err, worthOf(err, partitioned)
		return r
	}
	return question[Value]{
		try: try,
		ofIsolated: func(ctx context.Context, a *agent, own fernmoor.ID) (part reply[Value]) {
			if own != id {
				return part
			}
			r := try(ctx, a)
			if retry, refused := errors.AsType[*fernmoor.RetryError](r.err); refused && !cannotFindItself(retry) {
				part.err = &fernmoor.RetryError{Reason: unheard(a.base.Host, retry.Reason), After: retry.After}
			}
			if r.worth == final {
				return r
			}
			return part
		},
		merge: func(replies []reply[Value]) Value {
			value := replies[0].value
			gateway, caveats := parts(&value)
			for _, r := range replies[1:] {
				if other, its := parts(&r.value); r.worth == final {
					caveats.Conflict = joinConflicts(gateway, slices.Concat(caveats.Conflict, []fernmoor.Peer{other}, its.Conflict))
				}
			}
			return value
		},
		caveats: func(value *Value) *fernmoor.Caveats {
			_, caveats := parts(value)
			return caveats
		},
	}
}

// isTwinned tells the retry for an id that two gateways use, which is a whole answer, from any other.
func isTwinned(gateway fernmoor.Peer, caveats fernmoor.Caveats) bool {
	return gateway.Address.IsValid() && len(caveats.Conflict) > 0
}

// joinConflicts pairs the gateway of an answer with each other address that was given for its id.
func joinConflicts(shown fernmoor.Peer, given []fernmoor.Peer) (conflict []fernmoor.Peer) {
	for _, other := range given {
		if other != shown && !slices.Contains(conflict, other) {
			conflict = append(conflict, shown, other)
		}
	}
	return conflict
}

// ask gives the agent all the time that is left, since a second attempt would start its search afresh.
func (a *agent) ask(ctx context.Context, path string, query url.Values, success string, body any) (partitioned bool, err error) {
	deadline, _ := ctx.Deadline()
	left, query := max(time.Until(deadline), time.Millisecond), maps.Clone(query)
	query.Set("timeout", min(left-min(left/10, maxReplyMargin), fernmoor.MaxTimeout).Truncate(time.Microsecond).String())
	response, err := a.get(ctx, path, query, body)
	if err == nil && (response.code != http.StatusOK || response.Outcome != success) {
		err = a.refusal(response)
	}
	return response.Partitioned, err
}
