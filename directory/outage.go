package directory

import "time"

// NoticeWithin is the margin that dates allow for a watch to notice a death, or that it is cut off together with others.
// A watch whose own link fails turns stale within 4 s.
const NoticeWithin = 30 * time.Second

// Outage is what the watches of a gateway have seen go dark. It outlives them and, with a data folder, a restart.
type Outage struct {
	// Watched are the ranges that are being watched now.
	Watched []Span `json:"watched"`
	// Since is from when the ranges asked for, or else all of Watched, have been watched without a break.
	// It is zero if they are not vouched for now.
	Since time.Time `json:"since,omitzero"`
	// Gaps are earlier times in which they were not watched, oldest first. The first ends where the record begins. Beyond eight, the oldest are joined.
	Gaps []Gap `json:"gaps,omitempty"`
	// Complete says that Dark is all there is to tell of those ranges: they are vouched for, the fleet's roster has
	// been searched for gateways that were dark before, and neither Partitioned nor Lost is set.
	Complete bool `json:"complete"`
	// Filling says that the ranges are vouched for, but that those who were dark before are yet to be added.
	Filling bool `json:"filling,omitempty"`
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
	// Lost is when some of what was remembered got lost, if that was in the last day.
	Lost time.Time `json:"lost,omitzero"`
	// Dark is in id order. Of one that was dark before it was watched, only the id is known.
	Dark []Dark `json:"dark"`
	// Next is where the following page starts, if this is one and not the last.
	Next *ID `json:"next,omitempty"`
}

// Span is a [Range] as JSON has it.
type Span struct {
	From ID `json:"from"`
	To   ID `json:"to"`
}

// Dark is a gateway that was down when it was last watched.
//
// After a gap in the watching, it may have returned and gone again unseen. Its date then spans the gap, its reason is "silent", and First has what was seen.
type Dark struct {
	Gateway Member `json:"gateway"`
	// Outage is the id that its events have.
	Outage string `json:"outage,omitempty"`
	Reason string `json:"reason"`
	Date
	// First is when it was first seen dark, if it has not been watched ever since. That may be an earlier outage.
	First *Sighting `json:"first,omitempty"`
	// Seconds is the age of Time.
	Seconds int `json:"seconds"`
	// Checked is until when its return would have been seen.
	Checked time.Time `json:"checked,omitzero"`
	// RetiredAt comes with one that is retired, unless release 0.3.0 retired it.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// UnretiredAt is when its last retirement ended, if it has had one and that is known.
	UnretiredAt time.Time `json:"unretired_at,omitzero"`
	// OrderUnknown says that it was retired, but that no clock shows whether an undoing or a run beyond a partition came later.
	// It is listed in case it should be. Retire it again if it is gone for good.
	OrderUnknown bool `json:"order_unknown,omitempty"`
}

// Retirements lists the gateways that are dark on purpose.
type Retirements struct {
	// Retired is in id order.
	Retired []Dark `json:"retired"`
	// Unfetched says that the gateway has yet to fetch the fleet's retirements. It lists those of its data folder, which may be a backup.
	Unfetched bool `json:"unfetched,omitempty"`
	// Next is where the following page starts, if this is one and not the last.
	Next *ID `json:"next,omitempty"`
}

// Date says when a gateway entered its state: at Time if that was witnessed, and otherwise between After and Time.
type Date struct {
	Time time.Time `json:"time,omitzero"`
	// After is zero if no earlier bound is known.
	After     time.Time `json:"after,omitzero"`
	Witnessed bool      `json:"witnessed"`
}

// Sighting is what was seen of a death.
type Sighting struct {
	Reason string `json:"reason"`
	Date
}

// Gap is a time in which a range was not watched.
type Gap struct {
	// From is zero if it is not known.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to"`
}
