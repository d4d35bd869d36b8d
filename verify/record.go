//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
)

// never is later than any check, and safe to add to.
const never = 1000 * time.Hour

type id uint64

func (i id) String() string { return fmt.Sprintf("%016x", uint64(i)) }

func (i id) MarshalText() ([]byte, error) { return []byte(i.String()), nil } //nolint:unparam // The interface demands an error.

func (i *id) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if *i = id(value); err != nil || i.String() != string(text) {
		return fmt.Errorf("id %q is not 16 lowercase hex digits", text)
	}
	return nil
}

type pointer struct {
	ID      id     `json:"id"`
	Address string `json:"address"`
}

type span struct{ From, To time.Duration }

func (s span) overlaps(o span) bool { return s.From <= o.To && o.From <= s.To }

func (s span) within(o span) bool { return o.From <= s.From && s.To <= o.To }

func (s span) String() string { return fmt.Sprintf("%.3f-%.3f s", s.From.Seconds(), s.To.Seconds()) }

// outage is a pause, or a cut or poor link. It took effect somewhere between the starts of its two spans, and ended
// between their ends.
type outage struct {
	Kind          string
	Maybe, Surely span
}

const (
	paused  = "pause"
	mute    = "cannot send"
	deaf    = "cannot receive"
	severed = "cut both ways"
	slow    = "slow link"
	lossy   = "lossy link"
)

type datagram struct {
	At    time.Duration
	Bytes int
}

// life is one process of one gateway.
type life struct {
	pointer
	Disk       string
	Exists     span          // From before its start until it was reaped.
	UnjoinedAt time.Duration // /readyz last said no after this.
	Serves     span          // From its first acknowledgement seen, until it was told to stop.
	Outages    []outage
	Sent       []datagram `json:"-"`
}

// troubled tells whether an outage of the life may overlap s.
func (l *life) troubled(s span) bool {
	return slices.ContainsFunc(l.Outages, func(o outage) bool { return o.Maybe.overlaps(s) })
}

// silenced tells whether one pause or cut surely covers s.
func (l *life) silenced(s span) bool {
	return slices.ContainsFunc(l.Outages, func(o outage) bool { return o.Kind != slow && o.Kind != lossy && s.within(o.Surely) })
}

// answer is the body of any answer to a lookup or a range.
type answer struct {
	Status   string    `json:"status"`
	Reason   string    `json:"reason,omitempty"`
	Gateway  pointer   `json:"gateway,omitzero"`
	Hops     int       `json:"hops,omitempty"`
	Path     []id      `json:"path,omitempty"`
	Gateways []pointer `json:"gateways,omitempty"`
	Next     *id       `json:"next,omitempty"`
}

const (
	found    = "found"
	notFound = "not_found"
	complete = "complete"
	retry    = "retry"
)

// request is one HTTP request and what came back. A lookup has From = To, and no Limit.
type request struct {
	Tag        string
	Origin     int // An index into record.Lives.
	From, To   id
	Limit      int
	During     span
	Waited     time.Duration // As the kernel saw it, or 0 if unknown.
	Code       int
	RetryAfter string `json:",omitempty"`
	Failure    string `json:",omitempty"`
	Answer     answer
}

func (r *request) isLookup() bool { return r.Limit == 0 }

// phase is a stretch of faults, and the repair after it.
type phase struct {
	Name     string
	Faults   span
	Merges   bool          // The fleet is not one overlay, or holds garbage, until it is repaired.
	Repaired time.Duration // The end of the first of two exact surveys in a row, or never.
	Setbacks []setback
}

// setback is a survey that did not show exact SKIP+.
type setback struct {
	At               time.Duration
	Wrong, Unsettled int
	Example          string
}

type violation struct {
	Promise string
	At      time.Duration
	Detail  string
}

// record is all that the check did and saw.
type record struct {
	Zero     time.Time // All other times count from here.
	Gateways int
	Seed     uint64
	Lives    []*life
	Phases   []phase
	Requests []request
	Faults   map[string]int
	Stalls   []span
	Missed   int         // Datagrams that the router failed to see.
	Seen     []violation // Those found on the spot, in surveys, exit codes and the probes of the interfaces.
}

func (r *record) save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
