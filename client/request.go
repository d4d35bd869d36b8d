package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/directory"
)

const (
	// maxReplyMargin is left for the agent's answer to cross a slow link.
	maxReplyMargin = 300 * time.Millisecond
	// loserLingers lets the slower agents finish, since hanging up on them would cost a handshake for each request.
	loserLingers = time.Second
)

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
	caveats func(*Value) *directory.Caveats
	// thorough has any answer need every agent's word.
	thorough bool
	// long has the client's timeout start afresh with each piece of an answer, which may be a list of any length.
	long bool
	// ofIsolated, if set, asks an isolated agent that was passed over for the part that it can answer.
	ofIsolated func(ctx context.Context, a *agent, own directory.ID) reply[Value]
	// review, if set, is told every so often which agents are excused.
	review func(excused need)
}

// ask returns the first final reply, or else the best once no agent that is still out could better it.
func ask[Value any](ctx context.Context, c *Client, q question[Value]) (Value, error) {
	ctx, cancel, deadline := c.timeLimit(ctx, q.long)
	defer cancel()
	attempts, hangUp := ctx, cancel
	if !q.long {
		attempts, hangUp = context.WithDeadline(context.WithoutCancel(ctx), deadline())
	}
	read := make([]readings, len(c.agents))
	p := convene(ctx, c.agents, errand[reply[Value]]{
		deadline: deadline,
		try: func(a *agent, tell func(reply[Value]) bool) error {
			r := q.try(read[slices.Index(c.agents, a)].attempt(attempts), a)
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

func tallyOf[Value any](replies []reply[Value]) tally {
	words := make(tally, len(replies))
	for i, r := range replies {
		words[i] = r.worth
	}
	return words
}

// questionDenials turns the negative replies, which are in the order of their agents, into retries if there is dissent.
func questionDenials[Value any](p *panel[reply[Value]], replies []reply[Value], findsToo bool) {
	words := tallyOf(replies)
	if words.best() < cutOff || words.best() == final && !findsToo {
		return
	}
	if retry := p.dissent(words); retry != nil {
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
			asking.Go(func() { parts[i] = q.pressIsolated(ctx, a) })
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

// pressIsolated asks again after a retry, for as long as a whole attempt fits in. An agent with no address would only say so again.
func (q question[Value]) pressIsolated(ctx context.Context, a *agent) reply[Value] {
	deadline, _ := ctx.Deadline()
	for {
		own, patience := a.pulse.ownGateway()
		attempt, cancel := context.WithTimeout(ctx, patience)
		part := q.ofIsolated(attempt, a, own)
		cancel()
		if !isRetry(part.err) || isUnreached(part.err) || time.Until(deadline) < maxBackoff+patience || !sleep(ctx, maxBackoff) {
			return part
		}
	}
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
			if q.review != nil && len(p.agents) > 1 {
				q.review(p.excused)
			}
		case <-ctx.Done():
			if best < final && !isTimeUp(ctx) {
				return replies, ctx.Err()
			}
			return replies, nil
		}
		switch {
		case best == final && q.caveats != nil && awaitsTwins(p, replies, foundAt):
		case best == final && !q.thorough, best >= cutOff && len(tallyOf(replies).holdouts(p.awaits)) == 0, best < cutOff && p.exhausted():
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
		return &directory.RetryError{Reason: err.Error()}
	}
	return err
}

// aboutGateway is the question for a path below a gateway's, whose positive answer is found. Parts returns the gateway and the caveats of such an answer.
func aboutGateway[Value any](id directory.ID, path string, query url.Values, parts func(*Value) (directory.Record, *directory.Caveats)) question[Value] {
	try := func(ctx context.Context, a *agent) (r reply[Value]) {
		partitioned, err := a.ask(ctx, "v1/gateways/"+id.String()+path, query, "found", &r.value)
		if gateway, caveats := parts(&r.value); isRetry(err) && isTwinned(gateway.Peer, *caveats) {
			err = nil
		}
		r.err, r.worth = err, worthOf(err, partitioned)
		return r
	}
	return question[Value]{
		try: try,
		ofIsolated: func(ctx context.Context, a *agent, own directory.ID) (part reply[Value]) {
			if own != id {
				return part
			}
			r := try(ctx, a)
			if retry, refused := errors.AsType[*directory.RetryError](r.err); refused {
				part.err = a.ownRetry(retry)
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
					caveats.Conflict = joinConflicts(gateway.Peer, slices.Concat(caveats.Conflict, []directory.Peer{placeOf(other, gateway)}, its.Conflict))
				} else if r.worth >= cutOff {
					caveats.SilentMs = min(caveats.SilentMs, its.SilentMs)
				}
			}
			return value
		},
		caveats: func(value *Value) *directory.Caveats {
			_, caveats := parts(value)
			return caveats
		},
	}
}

// isTwinned tells the retry for an id that two gateways use, which is a whole answer, from any other.
func isTwinned(gateway directory.Peer, caveats directory.Caveats) bool {
	return wasFound(gateway, caveats) && len(caveats.Conflict) > 0
}

// wasFound reports whether an answer has a gateway. Only a leaf behind NAT has no address.
func wasFound(gateway directory.Peer, caveats directory.Caveats) bool {
	return gateway.Address.IsValid() || slices.Contains(caveats.Translated, gateway.ID)
}

// joinConflicts pairs the gateway of an answer with each other address that was given for its id.
func joinConflicts(shown directory.Peer, given []directory.Peer) (conflict []directory.Peer) {
	for _, other := range given {
		if other != shown && !slices.Contains(conflict, other) {
			conflict = append(conflict, shown, other)
		}
	}
	return conflict
}

// withTimeout gives the agent all the time that is left, less a round trip, since a second attempt would start its search afresh.
func withTimeout(ctx context.Context, query url.Values, roundTrip time.Duration) url.Values {
	deadline, _ := ctx.Deadline()
	left, query := max(time.Until(deadline), time.Millisecond), maps.Clone(query)
	left -= min(left/10, maxReplyMargin) + min(left/2, roundTrip)
	query.Set("timeout", min(left, directory.MaxTimeout).Truncate(time.Microsecond).String())
	setMaxAge(ctx, query)
	return query
}

// setMaxAge leaves out a zero, since agents of earlier releases refuse that parameter.
func setMaxAge(ctx context.Context, query url.Values) {
	if age := directory.MaxAgeOf(ctx); age > 0 {
		query.Set("max_age", age.String())
	}
}

// timed tells the agent its time, and corrects that once there is a connection, since the handshakes may have taken much of it.
func (a *agent) timed(request *http.Request, query url.Values) *http.Request {
	ctx := request.Context()
	setTimeout := func() { request.URL.RawQuery = withTimeout(ctx, query, a.pulse.leastRoundTrip()).Encode() }
	setTimeout()
	correct := sync.OnceFunc(setTimeout)
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { correct() }}))
}

func (a *agent) ask(ctx context.Context, path string, query url.Values, success string, body any) (partitioned bool, err error) {
	response, err := a.fetch(ctx, call{method: http.MethodGet, path: path, query: query, timed: true}, body)
	if err == nil && (response.code != http.StatusOK || response.Outcome != success) {
		err = a.refusal(response)
	}
	return response.Partitioned, err
}
