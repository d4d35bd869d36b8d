// Package outages pairs the events of a history into outages, each with its start, end and length.
package outages

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor"
)

// Unseen ends an outage of a gateway that was found dark in another run, and so had returned during a gap.
const Unseen fernmoor.EventKind = "unseen"

// Outage is one time that a gateway was dark.
type Outage struct {
	// Gateway lacks its ports.
	Gateway fernmoor.Member `json:"gateway"`
	Reason  string          `json:"reason"`
	Start   fernmoor.Date   `json:"start"`
	// End and EndedBy are zero while it lasts. EndedBy is up, retired, unlisted or unseen.
	End     fernmoor.Date      `json:"end,omitzero"`
	EndedBy fernmoor.EventKind `json:"ended_by,omitempty"`
	// Seconds lie between the times of Start and End, or the present.
	Seconds float64 `json:"seconds"`
	// Exact says that both were witnessed, with no gap between them.
	Exact bool `json:"exact"`
	// Partitioned says that the agent was cut off when it began. KeptRunning says that the gateway returned in the same run, so it was only out of reach.
	Partitioned bool `json:"partitioned,omitempty"`
	KeptRunning bool `json:"kept_running,omitempty"`

	// The gaps from firstGap up to endGap were entered while it lasted.
	firstGap, endGap int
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

	// latest has each gateway's outage that lasts, or that a retirement has ended.
	latest map[fernmoor.ID]*Outage
}

// NewReport is for a history that is read from its oldest event. It lacks all that came before that was noted.
func NewReport(oldest time.Time) *Report {
	before := Gap{To: oldest, Ranges: []fernmoor.Span{fernmoor.Span(fernmoor.Prefix(0, 0))}, Reason: "unrecorded"}
	return &Report{Outages: []*Outage{}, Gaps: []Gap{before}, latest: map[fernmoor.ID]*Outage{}}
}

// Add takes in the next stored event.
func (r *Report) Add(e fernmoor.StoredEvent) {
	switch o := r.latest[e.Gateway.ID]; {
	case e.Kind == fernmoor.EventGap:
		// A history's very first event says no more than the report's own first gap.
		if !e.After.IsZero() || !e.Time.Equal(r.Gaps[0].To) {
			r.Gaps = append(r.Gaps, Gap{e.After, e.Time, e.Ranges, e.Reason})
		}
	case e.Kind == fernmoor.EventDown || e.Kind == fernmoor.EventUnretired:
		o = r.darken(o, e)
		o.End, o.EndedBy = fernmoor.Date{}, ""
	case e.Kind == fernmoor.EventRetired:
		r.end(r.darken(o, e), e.Kind, fernmoor.Date{Time: e.Noted, Witnessed: !e.Restated})
	case o != nil && e.Kind == fernmoor.EventUp:
		o.KeptRunning = o.Gateway.Boot == e.Gateway.Boot
		r.end(o, e.Kind, e.Date)
		delete(r.latest, e.Gateway.ID)
	case o != nil && e.Kind == fernmoor.EventUnlisted:
		r.end(o, e.Kind, fernmoor.Date{Time: e.Noted})
		delete(r.latest, e.Gateway.ID)
	}
}

// darken returns the outage that an event tells of, which may be the gateway's latest.
func (r *Report) darken(latest *Outage, e fernmoor.StoredEvent) *Outage {
	if latest != nil {
		// An agent that has lost its record knows no run.
		if latest.Gateway.Boot == e.Gateway.Boot || e.Gateway.Boot == 0 {
			return latest
		}
		r.end(latest, Unseen, fernmoor.Date{Time: e.Noted})
	}
	e.Gateway.Ports = nil // They would take more memory than all the rest.
	o := &Outage{Gateway: e.Gateway, Reason: e.Reason, Start: e.Date, Partitioned: e.Partitioned, firstGap: len(r.Gaps)}
	r.Outages, r.latest[e.Gateway.ID] = append(r.Outages, o), o
	return o
}

func (r *Report) end(o *Outage, by fernmoor.EventKind, date fernmoor.Date) {
	if o.EndedBy == "" {
		o.End, o.EndedBy, o.endGap = date, by, len(r.Gaps)
	}
}

// Finish takes in the event that says synced, and leaves out what had ended before a time.
func (r *Report) Finish(synced fernmoor.StoredEvent, since time.Time) {
	r.Complete = synced.Complete
	for _, o := range r.Outages {
		end := o.End
		if o.EndedBy == "" {
			end, o.endGap = fernmoor.Date{Time: synced.Noted, Witnessed: r.Complete}, len(r.Gaps)
		}
		length := end.Time.Sub(o.Start.Time) // It is negative if the agent's clock was set back.
		o.Seconds = float64(max(length, 0).Milliseconds()) / float64(time.Second.Milliseconds())
		o.Exact = o.Start.Witnessed && end.Witnessed && length >= 0 && !slices.ContainsFunc(r.Gaps[o.firstGap:o.endGap], o.liesIn)
	}
	r.Outages = slices.DeleteFunc(r.Outages, func(o *Outage) bool { return o.EndedBy != "" && o.End.Time.Before(since) })
	r.Gaps = slices.DeleteFunc(r.Gaps, func(g Gap) bool { return g.To.Before(since) })
}

func (o *Outage) liesIn(g Gap) bool {
	return slices.ContainsFunc(g.Ranges, func(ids fernmoor.Span) bool { return fernmoor.Range(ids).Contains(o.Gateway.ID) })
}
