// Package register keeps a table that every gateway has a copy of. Any may write it, and copies merge with no clock:
// of two entries for a key, the one with the higher version stands. So an old copy, as from a backup, overrules nothing.
//
// A change spreads as news, which is told to a few neighbors a few times. Behind that, neighbors now and then show
// their digests, and the lighter of two copies fetches what it lacks. An empty register sends nothing.
//
// Each instance has its own topic, table and rule of admission, so one cannot crowd out or undo another.
package register

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Parts are the layers below.
type Parts struct {
	Self    *base.Self
	Port    *session.Port
	Pacer   *pacer.Pacer
	Overlay *overlay.Table
}

// Config makes one instance.
type Config struct {
	Topic wire.Topic
	// Admits is asked about each entry from outside that would change the table. Its answer must be the same on every gateway.
	Admits func(Entry) bool
	// Urgent entries go ahead of lookups, however full the link. A gateway that lacks a revocation gets no further key.
	Urgent bool
	// Private: only a few gateways have a copy, and its owner shows them the digest. Neither neighbors nor the driver hear of changes.
	Private bool
}

// Register is one gateway's copy.
type Register struct {
	Parts
	config Config
	table  Table
	// began is when this run did, and changedAt when the table last changed.
	began, changedAt base.Time
	// caughtUp: in this run it has had all that its neighbors showed.
	caughtUp   bool
	amidChange bool

	gossip gossip
	// offer is the heaviest copy that has been shown, until its pull begins.
	offer offer
	pull  pull
}

// New returns a register that begins with what the disk held.
func New(parts Parts, config Config, saved Table) Register {
	saved = saved.redated(func(item) tick { return 0 }) // It may have the ticks of an earlier run.
	return Register{Parts: parts, config: config, table: saved, began: parts.Self.Now, changedAt: base.LongAgo, gossip: newGossip()}
}

// Table returns the content, at no cost.
func (r *Register) Table() Table { return r.table }

// CaughtUp reports whether this copy has, once in this run, had all that its neighbors have. Until then it may be a backup's.
func (r *Register) CaughtUp() bool { return r.caughtUp }

// Fetching reports whether it is known to lack something.
func (r *Register) Fetching() bool { return r.offer.source.IsValid() || r.pull.source.IsValid() }

// Write merges entries of this gateway's own making, or from its disk, and spreads those that are new.
func (r *Register) Write(entries ...Entry) { r.spread(r.merge(r.ageless(entries))) }

// hear merges entries from another gateway, and returns those that were new.
func (r *Register) hear(entries []wire.AgedEntry) []Entry {
	return r.merge(func(yield func(Entry, tick) bool) {
		for _, e := range entries {
			if r.config.Topic != retirementTopic {
				e.Follows = "" // No signature covers it.
			}
			if outranks(e.Entry, r.table.Get(e.Key)) && r.config.Admits(e.Entry) && !yield(e.Entry, r.madeBy(e.Age)) {
				return
			}
		}
	})
}

func (r *Register) merge(entries iter.Seq2[Entry, tick]) (news []Entry) {
	if r.table, news = r.table.with(entries); len(news) > 0 {
		if r.changedAt = r.Self.Now; !r.amidChange && !r.config.Private {
			r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
		}
	}
	return news
}

// asOneChange tells the driver of several merges only when all are done, so that it never sees a decision that one brings and the next overrules.
func (r *Register) asOneChange(merges func()) {
	before := r.table.summary
	r.amidChange = true
	merges()
	if r.amidChange = false; r.table.summary != before {
		r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
	}
}

// Hear takes in a message of any register, and ignores it unless it is for this one.
func (r *Register) Hear(from *session.Sender, message wire.Message) {
	switch m := message.(type) {
	case *wire.Digest:
		if m.Topic == r.config.Topic {
			r.onDigest(from.Address, m)
		}
	case *wire.Fetch:
		if m.Topic == r.config.Topic {
			r.onFetch(from.Address, m)
		}
	case *wire.Excerpt:
		if m.Topic == r.config.Topic {
			r.onExcerpt(from.Address, m)
		}
	}
}

// Advance sends what is due, and returns when it is next needed.
func (r *Register) Advance() base.Time {
	next := min(r.tell(), r.advancePull())
	// Every neighbor shows its digest to a gateway that is joining.
	r.caughtUp = r.caughtUp || r.Self.Joined && !r.Fetching()
	return next
}

// Audit drops junk, and pulls the timers back into their range. What junk has replaced is fetched again, since the copy is then lighter.
func (r *Register) Audit() {
	now, before := r.Self.Now, r.table.summary
	if r.table = r.table.Mended(); r.table.summary != before {
		r.changedAt = now
		r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
	}
	r.changedAt, r.amidChange = min(r.changedAt, now), false
	r.offer.dueAt, r.pull.dueAt = min(r.offer.dueAt, now+newsTakes), min(r.pull.dueAt, now+r.patience())
	r.auditGossip()
}
