// Package watch follows the members of ranges as they come and go.
//
// A [Watcher] hails each member, and the gateway on either side of the range. The reply is the
// member's own word, and starts a lease: its [Herald] sends news whenever the neighbors next to
// it change. So two gateways announce each join, restart and death, and idle ones send nothing.
//
// News only says where to look. A gateway is up when it has answered a hail, and down when
// it has said goodbye or a search has left it out, so a watch is as sure as a lookup.
package watch

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The limits.
const (
	// MaxWatches may be open at one gateway. Together they may follow MaxRanges that do not touch, with MaxMembers in all.
	MaxWatches = 1024
	MaxRanges  = 256
	MaxMembers = 1 << 17
	// MaxWatchers is how many gateways may watch the same one.
	MaxWatchers = 8192
)

// Kind is the kind of an Event.
type Kind uint8

// The kinds.
const (
	// Up: the gateway has answered, for the first time, after a suspicion, from a new address or run, or with a twin come or gone.
	Up Kind = iota
	// Suspect: it has stopped answering.
	Suspect
	// Down: it has said goodbye, or a search has left it out.
	Down
	// Synced: the gateways that are up are all there are.
	Synced
	// Stale: that cannot be vouched for until the next Synced.
	Stale
)

// The reasons for Down, and those for Stale that a search does not give.
const (
	ReasonLeft   = "left"
	ReasonPower  = "power"
	ReasonSilent = "silent"

	ReasonDeaf    = "this gateway hears no other"
	ReasonStalled = "this gateway was paused"
	ReasonMoved   = "this gateway's address has changed"
	ReasonReach   = "this gateway has lost or regained most of the fleet"
	ReasonFlooded = "more changed at once than this gateway's link could carry"
	ReasonMute    = "a gateway of the range does not answer this one, and is not known to be down"
	ReasonPopular = "a gateway of the range already has the most watchers that it can serve"
	ReasonTooWide = "the watched ranges hold more gateways than this one can follow"
)

// Event is a change in what a watch knows.
type Event struct {
	Kind Kind
	// Gateway, Run and Profile come with Up, Suspect and Down. Run differs after each restart. The profile is read only.
	Gateway wire.Pointer
	Run     uint32
	Profile []byte
	// Twin, if valid, is where another gateway uses the same id.
	Twin   netip.AddrPort
	Reason string
	// Partitioned, with Down and Synced, is as in a search's answer.
	Partitioned bool
}

// Request opens a watch.
type Request struct {
	Tag    uint64
	Ranges []skipplus.Range
	// Emit must not call the gateway.
	Emit func(Event)
}

// Searcher runs the searches. Their answers are to be handed to [Watcher.OnAnswer].
type Searcher interface {
	Lookup(search.LookupRequest)
	Range(search.RangeRequest)
}

// Parts are the layers that watches work with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Detector *detector.Detector
	Tenure   *tenure.Tenure
	Searcher Searcher
	// Partitioned reports whether this gateway reaches less than half of the fleet that it knew.
	Partitioned func() bool
	// Loop takes in a message that this gateway has sent to itself.
	Loop func(*session.Sender, wire.Message)
}

// post keeps what a gateway tells itself off its link, where it could be lost.
func (p *Parts) post(lane pacer.Lane, to netip.AddrPort, message wire.Message) {
	if own := p.Port.Address(); to == own {
		p.Loop(&session.Sender{Pointer: wire.Pointer{ID: p.Self.ID, Address: own}, Boot: p.Port.Boot()}, message)
	} else {
		p.Pacer.Post(lane, to, message)
	}
}

// Watcher serves the watches of this gateway's clients, all from one roster.
type Watcher struct {
	*Parts
	clients []*client
	// covered is the union of their ranges.
	covered spans
	roster  roster
	surveys surveys
	// untended are the gaps of which nobody would have sent news at the last review.
	untended spans

	pace pace
	lull lull
	// heardAt is when another gateway was last heard.
	heardAt base.Time
	// address is where the leases were taken from.
	address netip.AddrPort
	// lapsed: this gateway is cut off or not acknowledged, and asks nobody.
	lapsed bool
	// partitioned is what the clients were last told of that.
	partitioned bool
	// dueAt is when there is work, and steppedAt when the roster was last gone through.
	dueAt, steppedAt, beatAt base.Time
}

// client is one open watch, and what it has been told.
type client struct {
	tag           uint64
	ranges        spans
	emit          func(Event)
	synced, stale bool
}

// NewWatcher returns a watcher with no watch open.
func NewWatcher(parts *Parts) Watcher {
	return Watcher{Parts: parts, heardAt: parts.Self.Now, steppedAt: base.LongAgo, lull: lull{base.Never}}
}

// ErrTooMany matches the refusals of [Watcher.Open].
var ErrTooMany = errors.New("this gateway is at its limit")

// Open starts a watch, and tells it at once of the members for which other watches vouch. The rest are hailed first.
func (w *Watcher) Open(request Request) error {
	c, covered := &client{tag: request.Tag, emit: request.Emit}, slices.Clone(w.covered)
	for _, r := range request.Ranges {
		c.ranges.add(r)
		covered.add(r)
	}
	switch {
	case len(w.clients) >= MaxWatches:
		return fmt.Errorf("%w of %d watches", ErrTooMany, MaxWatches)
	case len(covered) > MaxRanges:
		return fmt.Errorf("%w of %d watched ranges", ErrTooMany, MaxRanges)
	}
	if len(w.clients) == 0 {
		w.heardAt = w.Self.Now // nobody was testing the link
	}
	fresh := slices.Clone(c.ranges)
	for _, r := range w.covered {
		fresh.remove(r)
	}
	w.clients, w.covered = append(w.clients, c), covered
	for _, r := range fresh {
		w.recheck(r)
	}
	cutOff := w.whyCutOff()
	if cutOff != "" {
		c.disown(wholeLine, cutOff)
	}
	for _, r := range c.ranges {
		for _, m := range w.roster.within(r) {
			// This gateway's own address may have changed unannounced, and nobody would have told it.
			if cutOff != "" || w.lapsed || m.unsettled() || m.ID == w.Self.ID {
				m.owed, m.untold = true, true
				w.summon(m, spreadFor(m.watchers))
			} else {
				c.emit(m.event(Up))
			}
		}
	}
	w.wake()
	return nil
}

// Close ends a watch. Its leases run out by themselves.
func (w *Watcher) Close(tag uint64) {
	w.clients = slices.DeleteFunc(w.clients, func(c *client) bool { return c.tag == tag })
	w.cover()
	w.wake()
}

func (w *Watcher) cover() {
	w.covered = nil
	for _, c := range w.clients {
		for _, r := range c.ranges {
			w.covered.add(r)
		}
	}
	if len(w.clients) == 0 {
		w.roster, w.surveys, w.untended = nil, surveys{}, nil
	}
}

// tell passes an event about a gateway to the watches whose ranges hold it.
func (w *Watcher) tell(event Event) {
	for _, c := range w.clients {
		if c.ranges.contains(event.Gateway.ID) {
			c.emit(event)
		}
	}
}

// disown tells the watches that touch a range that it cannot be vouched for.
func (w *Watcher) disown(r skipplus.Range, reason string) {
	for _, c := range w.clients {
		if !c.stale {
			c.disown(r, reason)
		}
	}
}

// withdraw is disown for a mere delay, which is no news to a watch that still waits for its first list.
func (w *Watcher) withdraw(r skipplus.Range, reason string) {
	for _, c := range w.clients {
		if c.synced {
			c.disown(r, reason)
		}
	}
}

func (c *client) disown(r skipplus.Range, reason string) {
	if c.ranges.overlaps(r) {
		c.synced, c.stale = false, true
		c.emit(Event{Kind: Stale, Reason: reason})
	}
}

// vouch tells the watches that were waiting for it that their lists are whole.
func (w *Watcher) vouch() {
	unsettled := func(r skipplus.Range) bool {
		return w.surveys.touch(r) || slices.ContainsFunc(w.roster.within(r), (*member).unsettled)
	}
	for _, c := range w.clients {
		if !c.synced && !slices.ContainsFunc(c.ranges, unsettled) {
			c.synced, c.stale = true, false
			c.emit(Event{Kind: Synced, Partitioned: w.partitioned})
		}
	}
}
