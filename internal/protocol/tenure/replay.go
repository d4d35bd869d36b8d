package tenure

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// lastRun is what tells a former neighbor's new datagrams from recorded ones.
type lastRun struct {
	// boot is that of the run that last echoed here, if any did. Its datagrams below next have been overtaken.
	boot uint64
	next uint32
	// unsure: since unsureSince, only datagrams that could be of any age have come.
	unsure      bool
	unsureSince base.Time
}

// MayBeFresh reports whether a datagram counts as a sign that its sender runs, though it echoes no challenge.
// One that may be a replay counts for as long as a neighbor that is only heard would be kept.
func (t *Tenure) MayBeFresh(from *session.Sender) bool {
	f := t.find(from.ID)
	if f == nil {
		return true
	}
	run := &f.run
	switch {
	case from.Boot == run.boot && from.Counter < run.next:
		return false
	case from.Boot == run.boot && from.Counter > run.next:
		run.next, run.unsure = from.Counter, false
	case !run.unsure:
		run.unsure, run.unsureSince = true, t.Self.Now
	}
	return !run.unsure || (t.Self.Now-run.unsureSince).Abs() < safety.FloodedPatience
}
