package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"

	"fernmoor.example/fernmoor/directory"
)

// Stream yields the lines of [fernmoor.example/fernmoor.Gateway.Stream]. A gateway is up as soon as any agent reaches it, and is named again if it proves
// to have a twin. It is down once all agents agree. It asks again after a retry, until [Config.Timeout] has passed with no more of the range complete.
func (c *Client) Stream(ctx context.Context, request directory.StreamRequest) iter.Seq2[directory.Line, error] {
	// The agents are sent no tags, which could hide a twin.
	return request.Filter(func(yield func(directory.Line, error) bool) {
		if err := request.Check(); err != nil {
			yield(directory.Line{Next: request.Range.From}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		m := newMuster(request.Range, len(c.agents))
		// An agent hangs up on a reader that stalls, so its lines are taken in however slow the caller is.
		go func() { m.end(streamRun{c, m, request.Profiles || len(request.Tags) > 0}.run(ctx)) }()
		for {
			lines, ended, err := m.take()
			for i, line := range lines {
				if ended && i == len(lines)-1 {
					yield(line, err)
					return
				}
				if !yield(line, nil) {
					return
				}
			}
		}
	})
}

// streamRun does the asking for one stream, and its muster the judging.
type streamRun struct {
	client *Client
	*muster
	profiles bool
}

// run returns the verdict.
func (r streamRun) run(ctx context.Context) (partitioned bool, err error) {
	twins := make(chan error, 1)
	go func() { twins <- r.tellTwins(ctx) }()
	q := question[directory.Caveats]{
		try: r.try, ofIsolated: r.ofIsolated, caveats: itself[*directory.Caveats],
		// An isolated agent is needed until the end, when it is asked for its own gateway.
		review: func(excused need) { r.review(func(agent int) bool { return !excused(agent, true) }) },
	}
	var caveats directory.Caveats
	for more := true; more; {
		from := r.next()
		caveats, err = ask(ctx, r.client, q)
		err = silenceAsRetry(err)
		more = isRetry(err) && r.next() > from && ctx.Err() == nil
	}
	r.close()
	return caveats.Partitioned, cmp.Or(err, <-twins)
}

// tellTwins looks into each id that agents have found at two addresses. Its error says that one could not be settled.
func (r streamRun) tellTwins(ctx context.Context) (err error) {
	for pairs := r.takeRivals(); pairs != nil; pairs = r.takeRivals() {
		for i, finding := range r.client.tellTwins(ctx, pairs) {
			if err = cmp.Or(err, finding.retry); finding.twins {
				r.twinned(pairs[2*i : 2*i+2])
			}
		}
	}
	return err
}

// try asks an agent for as much of the range as it has yet to complete.
func (r streamRun) try(ctx context.Context, a *agent) reply[directory.Caveats] {
	i := slices.Index(r.client.agents, a)
	var err error
	if v := r.viewOf(i); !v.done {
		err = r.follow(ctx, i, v.rest)
	}
	partitioned := r.viewOf(i).partitioned
	return reply[directory.Caveats]{directory.Caveats{Partitioned: partitioned}, err, worthOf(cmp.Or(err, directory.ErrNotFound), partitioned)}
}

func (r streamRun) follow(ctx context.Context, agent int, rest directory.Range) error {
	query := rangesQuery(rest)
	if query.Set("stream", "true"); r.profiles {
		query.Set("include", "profile")
	}
	err := r.client.agents[agent].follow(ctx, stream{
		call: call{method: http.MethodGet, path: "v1/gateways", query: query, timed: true}, opening: directory.MaxTimeout, pause: directory.MaxTimeout,
		take: func(text []byte) error { return r.parse(agent, text) },
	})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return &directory.RetryError{Reason: err.Error()}
	}
	return err
}

// parse takes in one line.
func (r streamRun) parse(agent int, text []byte) error {
	var line struct {
		directory.Peer
		directory.Caveats
		State          directory.State
		Gateway        directory.Record
		Status, Reason string
		Next           directory.ID
	}
	switch err := json.Unmarshal(text, &line); {
	case err != nil:
	case line.State == directory.StateUp && wasFound(line.Gateway.Peer, line.Caveats):
		return r.hear(agent, directory.Line{State: line.State, Gateway: line.Gateway, Caveats: line.Caveats})
	case line.State == directory.StateWaiting, line.State == directory.StateDown:
		return r.hear(agent, directory.Line{State: line.State, Gateway: directory.Record{Peer: line.Peer}, Caveats: line.Caveats})
	case line.Status == "complete":
		r.advance(agent, nil, line.Partitioned)
		return errEnough
	case line.Status == "retry":
		r.advance(agent, &line.Next, line.Partitioned)
		r.await(line.Unconfirmed)
		return &directory.RetryError{Reason: line.Reason}
	}
	return errGarbled
}

func (r streamRun) ofIsolated(ctx context.Context, a *agent, own directory.ID) (part reply[directory.Caveats]) {
	if !r.ids.Contains(own) {
		return part
	}
	found := a.findOwn(ctx, own)
	if part.err = found.err; found.worth == final {
		line := directory.Line{State: directory.StateUp, Gateway: found.value.Gateway, Caveats: found.value.Caveats}
		if !r.profiles {
			line.Gateway.Profile = directory.Profile{}
		}
		part.err = r.hear(slices.Index(r.client.agents, a), line)
	}
	return part
}
