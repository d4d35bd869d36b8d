// Package outages pairs the events of a history into outages, each with its start, end and length.
package outages

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Unseen ends an outage of a gateway that was found dark in another run, and so had returned during a gap.
const Unseen fernmoor.EventKind = "unseen"

// Outage is one time that a gateway was dark.
type Outage struct {
	// Gateway lacks its ports.
	Gateway fernmoor.Member `json:"gateway"`
	Reason  string          `json:"reason"`
	Start   fernmoor.Date   `json:"start"`
	// ID is that of its last events, if they have one.
	ID string `json:"outage,omitempty"`
	// End and EndedBy are zero while it lasts. EndedBy is up, retired, unlisted or unseen.
	End     fernmoor.Date      `json:"end,omitzero"`
	EndedBy fernmoor.EventKind `json:"ended_by,omitempty"`
	// Seconds lie between the times of Start and End, or the present.
	Seconds float64 `json:"seconds"`
	// Exact says that both were witnessed, with no gap between them. A silence is not: it began some seconds before its verdict.
	Exact bool `json:"exact"`
	// Partitioned says that the agent was cut off when it began. KeptRunning says that the gateway returned in the same run, so it was only out of reach.
	Partitioned bool `json:"partitioned,omitempty"`
	KeptRunning bool `json:"kept_running,omitempty"`

	// The gaps from firstGap up to endGap were entered while it lasted.
	firstGap, endGap int
	// undated: it is known only from a retirement that release 0.6.0 has restated.
	undated bool
	// ranAt, if it began with the end of a retirement, is when the agent heard that the gateway had run.
	ranAt time.Time
}

// Gap is a time for which outages may be missing. From is zero if it is not known.
type Gap struct {
	From   time.Time       `json:"from,omitzero"`
	To     time.Time       `json:"to"`
	Ranges []fernmoor.Span `json:"ranges"`
	Reason string          `json:"reason"`
}

// Report is what a history comes to.
type Report struct {
	// Outages are in the order in which the agent learned of them.
	Outages []*Outage `json:"outages"`
	Gaps    []Gap     `json:"gaps"`
	// Complete says that the history reaches the present, so the outages with no end are all who are dark.
	Complete bool `json:"complete"`

	// latest has each gateway's outage that no return has ended.
	latest map[fernmoor.ID]*Outage
	// named is nil unless release 0.6.0 has trimmed the history, which left no sign of who was dark. It has the gateways of the events since.
	named map[fernmoor.ID]bool
}

const (
	// clockStep is the most by which a date that was witnessed follows a correction of the clock.
	clockStep = 5 * time.Second
	// An agent that hears of a retirement later than spreadTakes was not watching then.
	spreadTakes = 10 * time.Second
)

// NewReport is for a history that is read from its oldest event, which is then added like the rest. It lacks all that came before that was noted.
func NewReport(oldest fernmoor.StoredEvent) *Report {
	before := Gap{To: oldest.Noted, Ranges: []fernmoor.Span{fernmoor.Span(fernmoor.Prefix(0, 0))}, Reason: "unrecorded"}
	r := &Report{Outages: []*Outage{}, Gaps: []Gap{before}, latest: map[fernmoor.ID]*Outage{}}
	if oldest.Kind != fernmoor.EventGap || !oldest.After.IsZero() {
		r.named = map[fernmoor.ID]bool{}
	}
	return r
}

// Add takes in the next stored event.
func (r *Report) Add(e fernmoor.StoredEvent) {
	if r.named != nil && !r.named[e.Gateway.ID] && e.Kind != fernmoor.EventGap && e.Stored() {
		// It may end an outage whose start has been trimmed.
		if r.named[e.Gateway.ID] = true; e.Kind == fernmoor.EventUp || e.Kind == fernmoor.EventUnlisted {
			r.Gaps[0].To = e.Noted
		}
	}
	switch o := r.latest[e.Gateway.ID]; {
	case e.Kind == fernmoor.EventGap:
		// A history's very first event says no more than the report's own first gap.
		if !e.After.IsZero() || !e.Time.Equal(r.Gaps[0].To) {
			r.Gaps = append(r.Gaps, Gap{e.After, e.Time, e.Ranges, e.Reason})
		}
	case e.Kind == fernmoor.EventDown || e.Kind == fernmoor.EventUnretired:
		o = r.darken(o, e)
		o.End, o.EndedBy, o.undated = fernmoor.Date{}, "", false
		o.ID = cmp.Or(e.Outage, o.ID)
	case e.Kind == fernmoor.EventRetired:
		r.retire(r.darken(o, e), e)
	case o != nil && e.Kind == fernmoor.EventUp:
		o.KeptRunning = o.Gateway.Boot == e.Gateway.Boot
		r.end(o, e.Kind, e.Date)
		delete(r.latest, e.Gateway.ID)
	case o != nil && e.Kind == fernmoor.EventUnlisted:
		r.end(o, e.Kind, fernmoor.Date{Time: e.Noted})
	}
}

// darken returns the outage that an event tells of, which may be the gateway's latest.
func (r *Report) darken(latest *Outage, e fernmoor.StoredEvent) *Outage {
	if latest != nil {
		if latest.isRedatedBy(e) {
			latest.Start = e.Date
		}
		if !latest.isFollowedBy(e) {
			return latest
		}
		r.end(latest, Unseen, fernmoor.Date{Time: e.Time})
	}
	e.Gateway.Ports = nil // They would take more memory than all the rest.
	o := &Outage{ID: e.Outage, Gateway: e.Gateway, Reason: e.Reason, Start: e.Date, Partitioned: e.Partitioned, firstGap: len(r.Gaps)}
	if latest != nil && e.Kind == fernmoor.EventUnretired {
		o.ranAt = e.Noted
	}
	if e.Restated {
		o.firstGap = 0 // It began before some of them.
		o.undated = e.Kind == fernmoor.EventRetired && e.RetiredAt.IsZero()
	}
	r.Outages, r.latest[e.Gateway.ID] = append(r.Outages, o), o
	return o
}

// isRedatedBy reports whether an event has the true start of an outage that a clock had dated before it was first set.
func (o *Outage) isRedatedBy(e fernmoor.StoredEvent) bool {
	start := cmp.Or(earliest(e.Date), e.Time)
	return e.Gateway.Boot == o.Gateway.Boot && start.Sub(o.Start.Time) >= ledger.MaxStandstill
}

// isFollowedBy reports whether an event shows that the gateway ran after the outage began. An agent whose record was lost or restored
// tells of the same outage again with no run, or with an earlier one.
func (o *Outage) isFollowedBy(e fernmoor.StoredEvent) bool {
	if o.EndedBy == fernmoor.EventRetired && !e.After.Before(o.End.Time) {
		return true
	}
	if e.Gateway.Boot == o.Gateway.Boot || e.Gateway.Boot == 0 || o.Gateway.Boot == 0 {
		return earliest(e.Date).After(o.Start.Time.Add(clockStep))
	}
	return e.Witnessed || e.After.IsZero() || e.After.After(earliest(o.Start))
}

func earliest(d fernmoor.Date) time.Time {
	if d.Witnessed {
		return d.Time
	}
	return d.After
}

// retire ends an outage when that was decided, which may be long before the agent told of it.
func (r *Report) retire(o *Outage, e fernmoor.StoredEvent) {
	end := fernmoor.Date{Time: e.Noted, Witnessed: !e.Restated}
	if !e.RetiredAt.IsZero() {
		end.Witnessed = end.Witnessed && e.Noted.Sub(e.RetiredAt) < spreadTakes
		// Another agent's clock may be wrong.
		if !e.RetiredAt.Before(earliest(o.Start)) && !e.RetiredAt.After(e.Noted) {
			end.Time = e.RetiredAt
		}
	}
	if r.end(o, e.Kind, end); o.Start.Time.After(o.End.Time) && !o.Start.Witnessed {
		o.Start.Time = o.End.Time
	}
}

// overBeforeItWasSeen is true where the agent first learned of a gateway as retired, or knows no date of that.
func (o *Outage) overBeforeItWasSeen() bool {
	return o.EndedBy == fernmoor.EventRetired && (o.undated || earliest(o.Start).IsZero() && !o.End.Time.After(o.Start.Time))
}

// wasOnlyAReturn is true where the neighbors' word that a retired gateway runs has come before the watch saw it.
func (o *Outage) wasOnlyAReturn() bool {
	return o.EndedBy == fernmoor.EventUp && o.End.Time.Sub(o.ranAt) < directory.NoticeWithin
}

func (r *Report) end(o *Outage, by fernmoor.EventKind, date fernmoor.Date) {
	if o.EndedBy == "" {
		o.End, o.EndedBy, o.endGap = date, by, len(r.Gaps)
	}
}

// Finish takes in the event that says synced, and leaves out what had ended before a time.
func (r *Report) Finish(synced fernmoor.StoredEvent, since time.Time) {
	if r.Complete = synced.Complete; !r.Complete {
		// The gap that has begun is not stored until it ends.
		r.Gaps = append(r.Gaps, Gap{From: synced.After, To: synced.Noted, Ranges: synced.Ranges, Reason: "unwatched"})
	}
	for _, o := range r.Outages {
		o.doubtReturn(r.Gaps[o.endGap:])
		end := o.End
		if o.EndedBy == "" {
			end, o.endGap = fernmoor.Date{Time: synced.Noted, Witnessed: r.Complete}, len(r.Gaps)
		}
		length := end.Time.Sub(o.Start.Time) // It is negative if the agent's clock was set back.
		o.Seconds = float64(max(length, 0).Milliseconds()) / float64(time.Second.Milliseconds())
		sawBoth := o.Start.Witnessed && o.Reason != watch.ReasonSilent && end.Witnessed
		o.Exact = sawBoth && length >= 0 && !slices.ContainsFunc(r.Gaps[o.firstGap:o.endGap], o.liesIn)
	}
	r.Outages = slices.DeleteFunc(r.Outages, func(o *Outage) bool {
		return o.EndedBy != "" && o.End.Time.Before(since) || o.overBeforeItWasSeen() || o.wasOnlyAReturn()
	})
	r.Gaps = slices.DeleteFunc(r.Gaps, func(g Gap) bool { return g.To.Before(since) })
}

// doubtReturn takes the gaps that were entered after the outage. That of a cut comes only once the survivors show it, which may be just after a return beyond it.
func (o *Outage) doubtReturn(later []Gap) {
	for _, g := range later {
		if o.EndedBy != fernmoor.EventUp || o.KeptRunning || !o.End.Witnessed || g.To.Sub(o.End.Time) > directory.NoticeWithin {
			return
		}
		// A gap begins early, for the sake of deaths.
		if o.liesIn(g) && g.Reason == "unwatched" && o.End.Time.Sub(g.From) > directory.NoticeWithin+clockStep {
			o.End.Witnessed, o.End.After = false, slices.MaxFunc([]time.Time{g.From, earliest(o.Start)}, time.Time.Compare)
		}
	}
}

func (o *Outage) liesIn(g Gap) bool {
	return slices.ContainsFunc(g.Ranges, func(ids fernmoor.Span) bool { return fernmoor.Range(ids).Contains(o.Gateway.ID) })
}
