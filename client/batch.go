package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
)

// triesPerID is how many of its timeouts an agent may spend on one id before it has a line to send.
const triesPerID = 3

// Lookups yields a result for each id, as [fernmoor.Gateway.Lookups] does. What one
// agent leaves unsure or unanswered is asked of the next. If ids are left that no
// agent answered, it ends with an error. [Config.Timeout] bounds each wait, not the batch.
func (c *Client) Lookups(ctx context.Context, b fernmoor.Batch) iter.Seq2[fernmoor.Result, error] {
	return func(yield func(fernmoor.Result, error) bool) {
		if err := b.Check(); err != nil {
			yield(fernmoor.Result{}, err)
			return
		}
		run := &batchRun{client: c, batch: b, yield: yield, open: make(map[fernmoor.ID]attempt[*fernmoor.Result], len(b.IDs))}
		for _, id := range b.IDs {
			run.open[id] = attempt[*fernmoor.Result]{}
		}
		var failures []error
		for first, asked := int(c.favorite.Load()), 0; asked < len(c.agents) && len(run.open) > 0; asked++ {
			err := run.askAgent(ctx, (first+asked)%len(c.agents), asked == len(c.agents)-1)
			if errors.Is(err, errCallerLeft) {
				return
			}
			failures = append(failures, err)
		}
		for _, id := range slices.Sorted(maps.Keys(run.open)) {
			if held := run.open[id].value; held != nil && !run.deliver(*held) {
				return
			}
		}
		if len(run.open) > 0 {
			yield(fernmoor.Result{}, errors.Join(failures...))
		}
	}
}

var errCallerLeft = errors.New("the caller wants no more results")

// batchRun is one batch under way.
type batchRun struct {
	client *Client
	batch  fernmoor.Batch
	yield  func(fernmoor.Result, error) bool
	// open holds the ids that have not been yielded, each with its best result so far.
	open map[fernmoor.ID]attempt[*fernmoor.Result]
}

func (r *batchRun) deliver(result fernmoor.Result) bool {
	delete(r.open, result.ID)
	return r.yield(result, nil)
}

// askAgent asks one agent for all the open ids.
func (r *batchRun) askAgent(ctx context.Context, index int, last bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := r.client.timeout
	if !last {
		patience = min(patience, 2*maxHeadStart)
	}
	watchdog := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	a, expected := r.client.agents[index], len(r.open)
	stream, err := a.startBatch(ctx, r.batch, slices.Sorted(maps.Keys(r.open)))
	if err != nil {
		return err
	}
	defer stream.Close()
	patience = r.client.timeout + triesPerID*cmp.Or(r.batch.Timeout, fernmoor.DefaultTimeout)
	for lines := bufio.NewScanner(stream); expected > 0; expected-- {
		watchdog.Reset(patience)
		if !lines.Scan() {
			return a.failure(ctx, "reading from", cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
		}
		watchdog.Stop() // The caller may take its time.
		result, known := parseLine(lines.Bytes())
		held, open := r.open[result.ID]
		worth := worthOf(result.Err, result.Partitioned)
		switch {
		case !known || !open:
			return fmt.Errorf("%s did not answer as an agent does: %.80q", a.base.Host, lines.Bytes())
		case worth == sure:
			r.client.favorite.Store(int32(index))
		case worth < held.worth:
			continue
		case !last:
			r.open[result.ID] = attempt[*fernmoor.Result]{value: &result, worth: worth}
			continue
		}
		if !r.deliver(result) {
			return errCallerLeft
		}
	}
	return nil
}

func (a agent) startBatch(ctx context.Context, b fernmoor.Batch, ids []fernmoor.ID) (io.ReadCloser, error) {
	query := url.Values{}
	if b.Profiles {
		query.Set("include", "profile")
	}
	if b.Timeout > 0 {
		query.Set("timeout", b.Timeout.String())
	}
	body, err := json.Marshal(map[string][]fernmoor.ID{"ids": ids})
	if err != nil {
		return nil, err
	}
	return a.stream(ctx, http.MethodPost, "v1/lookups", query, body)
}

func parseLine(text []byte) (result fernmoor.Result, known bool) {
	var line struct {
		ID             *fernmoor.ID
		Status, Reason string
		Gateway        fernmoor.Record
		fernmoor.Caveats
	}
	if json.Unmarshal(text, &line) != nil || line.ID == nil {
		return result, false
	}
	result = fernmoor.Result{ID: *line.ID, Gateway: line.Gateway, Caveats: line.Caveats}
	result.Err, known = map[string]error{
		"found": nil, "not_found": fernmoor.ErrNotFound, "retry": &fernmoor.RetryError{Reason: line.Reason, After: time.Second},
	}[line.Status]
	return result, known
}
