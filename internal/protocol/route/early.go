package route

import "fernmoor.example/fernmoor/internal/protocol/base"

const (
	// maxEarly is about as many words as a run can send in its first round.
	maxEarly = base.DefaultBudget / 2
	// After earlyRounds, a run has been there for a keeper's next call.
	earlyRounds = 3
)

// early are the calls that came before this run could give its word. They are answered as soon as it puts off the verdict on the run before,
// so one that keeps crashing is either denied or found. Otherwise they are dropped: few have heard of the run yet, and any other would misdate its silence.
type early []base.Checked[call]

// keepEarly keeps the newest calls, whose senders are likeliest to be waiting still.
func (r *Router) keepEarly(c call) {
	var kept base.Checked[call]
	kept.Set(c)
	r.early = append(r.early[max(0, len(r.early)-maxEarly+1):], kept)
}

func (r *Router) answerEarly() {
	calls := r.early
	switch {
	case (r.Self.Now - r.Self.BeganAt).Abs() > earlyRounds*r.Self.Round:
		r.early = nil
	case r.Contacts.Tried():
		r.early = nil
		for _, c := range calls {
			if c.Held() {
				r.speak(c.Get().query())
			}
		}
	}
}
