package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"strconv"

	"fernmoor.example/fernmoor/directory"
)

// cursorError is [directory.ErrCursorGone] in the agent's words.
type cursorError string

func (e cursorError) Error() string { return string(e) }

func (cursorError) Unwrap() error { return directory.ErrCursorGone }

// History is [fernmoor.example/fernmoor.Gateway.History] of the first agent, since each has its own cursors. It asks once.
// After any error but [directory.ErrCursorGone], ask again with the cursor of the last event, and nothing is missed or repeated.
func (c *Client) History(ctx context.Context, request directory.HistoryRequest) iter.Seq2[directory.StoredEvent, error] {
	query := rangesQuery(request.Ranges...)
	query.Set("after", request.After)
	query.Set("follow", strconv.FormatBool(request.Follow))
	// They tell a quiet history from a frozen agent, and its end from a broken connection.
	query.Set("heartbeats", "true")
	return func(yield func(directory.StoredEvent, error) bool) {
		patience := c.patience() + directory.HeartbeatEvery
		err := c.agents[0].follow(ctx, stream{call{method: http.MethodGet, path: "v1/events", query: query, lasting: true}, patience, patience, func(line []byte) error {
			var event directory.StoredEvent
			switch {
			case json.Unmarshal(line, &event) != nil || event.Kind == "":
				return errGarbled
			case event.Kind == "error":
				return &directory.RetryError{Reason: event.Reason}
			case (event.Stored() || request.Heartbeats) && !yield(event, nil), event.Kind == directory.EventSynced && !request.Follow:
				return errEnough
			}
			return nil
		}})
		if err != nil {
			yield(directory.StoredEvent{}, err)
		}
	}
}
