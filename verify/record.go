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
	revoked = "revoked"

	fade       = "fade"
	slowest    = "slowest link"
	lossiest   = "lossiest link"
	blocked    = "blocked from neighbors"
	lengthened = "round trip lengthened"

	leafFade   = "fade of a leaf"
	carrierOut = "carrier out"
	offCarrier = "host cut from the carrier"
)

// longestFade is also the longest pause that counts as a machine short of CPU.
const longestFade = 1500 * time.Millisecond

// tolerated tells whether P8 or L2 forbids a denial in spite of the outage.
func (o outage) tolerated() bool {
	if o.Kind == fade || o.Kind == paused {
		return o.Maybe.To-o.Maybe.From <= longestFade
	}
	return slices.Contains([]string{slow, lossy, slowest, lossiest, blocked, leafFade, carrierOut, offCarrier}, o.Kind)
}

func (o outage) silences() bool {
	return slices.Contains([]string{paused, mute, deaf, severed, fade, revoked, leafFade, carrierOut}, o.Kind)
}

type datagram struct {
	At    time.Duration
	Bytes int
}

// The reasons for a gateway's being down.
const (
	silence = "silent"
	left    = "left"
	power   = "power"
)

// life is one process of one gateway. A process that outlives its last gasp begins another.
type life struct {
	pointer // A leaf behind NAT has no address.
	leafTerms
	Disk       string
	Exists     span          // From before its start until it was reaped.
	UnjoinedAt time.Duration // /readyz last said no after this.
	Serves     span          // From its first acknowledgement seen, until it was told to stop.
	Goodbye    string        // The reason that it had to give for its end, if any.
	Heard      bool          // No other fault stood in that goodbye's way.
	CutOff     bool          // It started while cut off, and had the means to know.
	Looping    bool          // It is one turn of a crash loop.
	Outages    []outage
	Watch      *watch        `json:",omitempty"`
	History    []storedEvent `json:",omitempty"`
	Sent       []datagram    `json:"-"`
}

// touched tells whether any outage of the life may overlap s.
func (l *life) touched(s span) bool {
	return slices.ContainsFunc(l.Outages, func(o outage) bool { return o.Maybe.overlaps(s) })
}

// troubled tells whether an outage that P8 does not cover may overlap s.
func (l *life) troubled(s span) bool {
	return slices.ContainsFunc(l.Outages, func(o outage) bool { return !o.tolerated() && o.Maybe.overlaps(s) })
}

// frozen returns how much of s the process may have been paused for.
func (l *life) frozen(s span) (total time.Duration) {
	for _, o := range l.Outages {
		if o.Kind == paused {
			total += max(0, min(o.Maybe.To, s.To)-max(o.Maybe.From, s.From))
		}
	}
	return total
}

// silenced tells whether one pause or cut surely covers s.
func (l *life) silenced(s span) bool {
	return slices.ContainsFunc(l.Outages, func(o outage) bool { return o.silences() && s.within(o.Surely) })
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
	Conflict []pointer `json:"conflict,omitempty"`
	Silent   []pointer `json:"silent,omitempty"`

	Partitioned bool `json:"partitioned,omitempty"`
}

func (a *answer) lists(i id) bool {
	return a.Status == found && a.Gateway.ID == i || slices.ContainsFunc(a.Gateways, func(p pointer) bool { return p.ID == i })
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
	Streamed   bool          `json:",omitempty"`
	Timeout    time.Duration `json:",omitempty"` // 0 leaves it to the default.
	MaxAge     time.Duration `json:",omitempty"`
	During     span
	Waited     time.Duration // As the kernel saw it, or 0 if unknown.
	Code       int
	RetryAfter string `json:",omitempty"`
	Failure    string `json:",omitempty"`
	Lines      []line `json:",omitempty"` // Those of a stream, but for the last.
	Answer     answer
}

func (r *request) isLookup() bool { return r.Limit == 0 }

func (r *request) asked() idRange { return idRange{r.From, r.To} }

// vigil is a request that was repeated until it got a definite answer, or its time was up.
type vigil struct {
	request  // The last attempt, but During begins with the first.
	Patience time.Duration
}

// command is a request that `fernmoor lookup` or `range` made of two agents. Its Code is the exit code.
type command struct {
	request
	Second int // Like Origin.
}

// split is a partition, or the time before two fleets merge.
type split struct {
	Unmet  bool // Its sides were founded apart.
	Stands span
	Sides  map[id]int
	Parts  map[id]int // The same number for those that neighbors on their own side still connect.
}

// idRange includes both ends.
type idRange struct{ From, To id }

func (r idRange) holds(i id) bool { return r.From <= i && i <= r.To }

func feederOf(i id) idRange { return idRange{i &^ feederMask, i | feederMask} }

// watch is one stream of events.
type watch struct {
	Ranges  []idRange
	Open    span
	Events  []event
	Failure string // How it ended.
}

type event struct {
	At      time.Duration
	Kind    string `json:"event"`
	Reason  string `json:"reason,omitempty"`
	Gateway member `json:"gateway,omitzero"`

	Partitioned bool `json:"partitioned,omitempty"`
}

type member struct {
	pointer
	Boot uint64 `json:"boot"`
}

// phase is a stretch of faults, and the repair after it.
type phase struct {
	Name     string
	Faults   span
	Founds   bool          // There is no fleet yet, so parts may form apart. They must say so.
	Merges   bool          // The fleet is not one overlay, or holds garbage, until it is repaired.
	Junk     bool          // It plants ids and addresses that no gateway has.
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
	Zero             time.Time     // All other times count from here.
	End              time.Duration // From here on the check kills all agents.
	Gateways         int
	Seed             uint64
	Lives            []*life
	Phases           []phase
	Unplayed         []string // The phases that the run did not reach.
	Requests         []request
	Vigils           []vigil
	Commands         []command
	Splits           []split
	Mixed            span                 // When whole feeders had slow links, which are no fault.
	Distant          map[id]time.Duration // The round trips of some gateways,
	Far              span                 // and when they had them.
	Keepalive        time.Duration        // The longest that a leaf has.
	Forgets          []span               // When the NAT lost mappings.
	Usages           []usage
	Wills            []time.Duration // How long those of MQTT clients took.
	Faults           map[string]int
	Stalls           []span
	CoresFull        []span
	CoresStolen      []span
	RouterLate       []span
	Missed           int         // Datagrams that the router failed to see.
	Late, Overflowed int         // Those that it delivered late, and that found a queue full.
	Seen             []violation // Those found on the spot, in surveys, exit codes and the probes of the interfaces.
}

// stretch grows a bound in proportion to the longest round trip, over 1 s, of an origin and of those it asks about.
func (r *record) stretch(bound time.Duration, origin id, asked idRange, s span) time.Duration {
	longest := time.Second
	for i, roundTrip := range r.Distant {
		if (i == origin || asked.holds(i)) && r.Far.overlaps(s) {
			longest = max(longest, roundTrip)
		}
	}
	return time.Duration(float64(bound) * longest.Seconds())
}

func (r *record) save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func loadRecord(path string) (*record, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r record
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, fmt.Errorf("%s is no record: %w", path, err)
	}
	return &r, nil
}
