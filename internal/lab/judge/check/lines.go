package check

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// judgeLines holds each line of a stream to the promise for an answer that ended with it: up to P1, and down to P8.
func (j *requestJudge) judgeLines(r *record.Request, a *record.Attempt, f *finding) {
	// A denial that P8 excuses, and that a later line takes back, leaves the answer right.
	defer func(missed bool) { f.missed = missed }(f.missed)
	for _, line := range a.Lines {
		so := &record.Attempt{Sent: a.Sent, Answered: line.At, Reply: record.Reply{Partitioned: line.Partitioned}}
		switch target, inFleet := j.places[line.Gateway.ID]; {
		case f.wrong:
			return
		case !r.Range.Contains(line.Gateway.ID):
			j.wrongf("P1", r, so, f, "streamed %s, which lies outside its range", line.Gateway.ID)
		case line.State == record.StateUp:
			j.judgeListed(r, so, f, line.Gateway)
		case line.State == record.StateDown && inFleet:
			if promise := j.judgeDenial(r, so, f, target); promise != "" {
				j.wrongf(promise, r, so, f, "streamed %s as down, %s", line.Gateway.ID, j.standing(target, a.Sent, f))
			}
		}
	}
}

// survivorsKnown returns how long the client of a stream waited until it knew every member that it could reach throughout, if there is one.
func (c *checker) survivorsKnown(r *record.Request, origin int32, during span) (o outcome, exist bool) {
	knownAt := map[skipplus.ID]time.Duration{}
	know := func(id skipplus.ID, at time.Duration) {
		if _, known := knownAt[id]; !known {
			knownAt[id] = at
		}
	}
	for _, a := range r.Attempts {
		for _, line := range a.Lines {
			if line.State == record.StateUp {
				know(line.Gateway.ID, line.At)
			}
		}
		for _, member := range a.Gateways {
			know(member.ID, a.Answered)
		}
	}
	o = outcome{class: timed, hops: -1}
	for member, end := c.within(r.Range); member < end; member++ {
		if c.lives[member].findable(during) && c.reachable(origin, member, during) {
			at, known := knownAt[c.ids[member]]
			o.wait, o.gaveUp, exist = max(o.wait, at-r.At), o.gaveUp || !known || at-r.At > record.Patience, true
		}
	}
	if o.gaveUp {
		o.wait = record.Patience
	}
	return o, exist
}
