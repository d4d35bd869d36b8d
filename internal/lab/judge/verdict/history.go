package verdict

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

type joinLine struct {
	Kind      string      `json:"kind"`
	TimeMS    float64     `json:"t_ms"`
	ID        skipplus.ID `json:"id"`
	Withdrawn bool        `json:"withdrawn"`
}

type requestLine struct {
	Kind     string        `json:"kind"`
	TimeMS   float64       `json:"t_ms"`
	Origin   skipplus.ID   `json:"origin"`
	Op       string        `json:"op"`
	Lo       skipplus.ID   `json:"lo"`
	Hi       skipplus.ID   `json:"hi"`
	Tag      string        `json:"tag"`
	Attempts []attemptJSON `json:"attempts"`
}

type attemptJSON struct {
	SentMS     float64       `json:"sent_ms"`
	AnsweredMS float64       `json:"answered_ms"`
	Status     string        `json:"status"`
	From       skipplus.ID   `json:"from"`
	Next       *skipplus.ID  `json:"next"`
	Hops       int           `json:"hops"`
	Gateways   []pointerJSON `json:"gateways"`

	Partitioned bool       `json:"partitioned,omitempty"`
	Lines       []lineJSON `json:"lines,omitempty"`
}

type lineJSON struct {
	TimeMS float64 `json:"t_ms"`
	State  string  `json:"state"`
	pointerJSON
	Partitioned bool `json:"partitioned,omitempty"`
}

var states = map[record.State]string{record.StateUp: "up", record.StateWaiting: "waiting", record.StateDown: "down"}

type pointerJSON struct {
	ID   skipplus.ID   `json:"id"`
	Slot scenario.Slot `json:"addr"`
}

var statuses = map[record.Outcome]string{
	record.NoAnswer: "none", record.Retry: "retry", record.Found: "found", record.NotFound: "not_found", record.Complete: "complete",
}

// WriteHistory writes the records in some folders as JSON Lines: the joins in time order, then
// the requests as they were recorded. The scenario may be nil unless a record is packed.
func WriteHistory(out io.Writer, s *scenario.Scenario, dirs ...string) error {
	parts, err := openParts(s, dirs)
	if err != nil {
		return invalid.Mark(err)
	}
	joins, err := joinsOf(parts)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(out)
	lines := json.NewEncoder(buffered)
	lines.SetEscapeHTML(false)
	// These types always encode, and Flush reports the first failed write.
	for _, join := range joins {
		_ = lines.Encode(join)
	}
	for _, part := range parts {
		if err := part.EachRequest(func(r record.Request) { _ = lines.Encode(lineOf(r)) }); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func joinsOf(parts []*record.Part) (joins []joinLine, err error) {
	for _, part := range parts {
		err = cmp.Or(err, part.EachFleetEvent(func(event record.Event) {
			if join, ok := event.(record.Join); ok {
				joins = append(joins, joinLine{"join", scenario.Millis(join.At), join.Gateway, join.Withdrawn})
			}
		}))
	}
	slices.SortStableFunc(joins, func(a, b joinLine) int { return cmp.Compare(a.TimeMS, b.TimeMS) })
	return joins, err
}

func lineOf(r record.Request) requestLine {
	line := requestLine{Kind: "request", TimeMS: scenario.Millis(r.At), Origin: r.Origin, Op: "lookup", Lo: r.Range.From, Hi: r.Range.To, Tag: r.Tag}
	if r.IsRange {
		line.Op = "range"
	}
	for _, a := range r.Attempts {
		attempt := attemptJSON{
			SentMS: scenario.Millis(a.Sent), AnsweredMS: scenario.Millis(a.Answered), Status: statuses[a.Outcome],
			From: a.From, Hops: a.Hops, Gateways: make([]pointerJSON, len(a.Gateways)), Partitioned: a.Partitioned,
		}
		if a.More {
			attempt.Next = &a.Next
		}
		for i, p := range a.Gateways {
			attempt.Gateways[i] = pointerJSON(p)
		}
		for _, l := range a.Lines {
			attempt.Lines = append(attempt.Lines, lineJSON{scenario.Millis(l.At), states[l.State], pointerJSON(l.Gateway), l.Partitioned})
		}
		line.Attempts = append(line.Attempts, attempt)
	}
	return line
}
