//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"time"
)

// waiting is a line's state, beside up and down.
const waiting = "waiting"

// line is what a streamed range says about one gateway.
type line struct {
	pointer
	At          time.Duration
	State       string
	Partitioned bool `json:",omitempty"`
}

// streamed makes a range's question ask for a stream.
func streamed(q question) question {
	return func(origin *agent, about id) (request, string) {
		r, path := q(origin, about)
		r.Streamed = true
		return r, path + "&stream=true"
	}
}

// readStream notes when each line came. The last becomes the answer, with the conflicts of all.
func (c clock) readStream(r *request, body io.Reader) error {
	var conflicts []pointer
	for lines := json.NewDecoder(body); ; {
		var got struct {
			answer
			pointer
			State string `json:"state"`
		}
		switch err := lines.Decode(&got); {
		case errors.Is(err, io.EOF) && r.Answer.Status != "":
			return nil
		case err != nil:
			return err
		case r.Answer.Status != "":
			return errors.New("a line follows the verdict")
		}
		if conflicts = append(conflicts, got.Conflict...); got.State == up {
			got.pointer = got.Gateway
		}
		if got.Status == "" {
			r.Lines = append(r.Lines, line{got.pointer, c.now(), got.State, got.Partitioned})
		} else {
			r.Answer, r.Answer.Conflict = got.answer, conflicts
		}
	}
}

// judgeStream holds each line to the promises as of the moment that it came, and the last as a page of those that are up.
func (c *court) judgeStream(r *request) {
	last := map[id]line{}
	for _, l := range r.Lines {
		c.judgeLine(*r, l)
		last[l.ID] = l
	}
	page, vouched := *r, r.asked()
	if r.Answer.Status == retry {
		if r.Answer.Next == nil || *r.Answer.Next <= r.From {
			return
		}
		vouched.To = min(r.To, *r.Answer.Next-1)
	}
	for _, i := range slices.Sorted(maps.Keys(last)) {
		if l := last[i]; l.State != waiting { // One that is down has been judged, with its own mark.
			page.Answer.Gateways = append(page.Answer.Gateways, l.pointer)
		} else if vouched.holds(i) {
			c.blame("API", r, "the stream left %v waiting", i)
		}
	}
	c.judgeOmissions(&page, vouched.To, func(l *life) bool { return c.owed(r, l) })
}

func (c *court) judgeLine(sofar request, l line) {
	sofar.During.To, sofar.Answer = l.At, answer{Partitioned: l.Partitioned}
	switch target := c.reachable(l.ID, sofar.During); {
	case !sofar.asked().holds(l.ID) || !slices.Contains([]string{up, waiting, down}, l.State):
		c.blame("API", &sofar, "streamed %+v", l)
	case l.State == up:
		c.judgeReturned(&sofar, l.pointer)
	case l.State == down && c.owed(&sofar, target):
		c.blame("P8", &sofar, "streamed %v as down, but %s", l.ID, c.standing(&sofar, target))
	}
}
