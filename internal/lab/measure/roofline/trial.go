package roofline

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// trialKey names one loss of one gateway.
type trialKey struct {
	gateway int32
	loss    loss
}

// trial holds when any gateway first tried a lost one, first told others of its doubt, and first gave it up.
type trial struct{ probedAt, doubtedAt, verdictAt time.Duration }

// trialOf returns nil for an id that is not lost to a gateway between two times.
func (t *tap) trialOf(seeker int32, id skipplus.ID, from, to time.Duration) (*trial, loss) {
	gateway, inFleet := t.fleet.place(id)
	if !inFleet {
		return nil, loss{}
	}
	l, lost := t.fleet.lost(seeker, gateway, from, to)
	if !lost {
		return nil, loss{}
	}
	key := trialKey{gateway, l}
	if t.trials[key] == nil {
		t.trials[key] = &trial{never, never, never}
	}
	return t.trials[key], l
}

func (t *tap) noteTrial(n *note) {
	if found, _ := t.trialOf(n.gateway, n.about, n.at, n.at); n.kind == probed {
		found.probedAt = min(found.probedAt, n.at)
	} else {
		found.doubtedAt = min(found.doubtedAt, n.at)
	}
}

func (t *tap) noteRemoval(e record.Neighbor) {
	if e.Change == record.Added {
		return
	}
	judge, _ := t.fleet.place(e.Gateway)
	if found, l := t.trialOf(judge, e.Peer.ID, e.At, e.At); found != nil && (l.announced || e.Change == record.Evicted) {
		found.verdictAt = min(found.verdictAt, e.At)
	}
}

// blameTrial gives all of a wait up to the first verdict on an id to that trial, since nothing else could have ended it sooner.
// Where none of its neighbors lived to try it, there is no trial.
func (t *tap) blameTrial(origin int32, id skipplus.ID, spans []span, answered bool) []span {
	from, to := spans[0].from, spans[len(spans)-1].to
	found, l := t.trialOf(origin, id, from, to)
	if found == nil || found.verdictAt <= from || found.verdictAt > to && (answered || found.doubtedAt > to) {
		return spans
	}
	end := min(found.verdictAt, to)
	blamed := timeline{at: from}
	until := func(at time.Duration, step string) { blamed.until(min(at, end), step, -1, id) }
	if l.announced {
		until(end, "trial: goodbye on its way")
	}
	until(found.probedAt, "trial: unnoticed")
	until(found.doubtedAt, "trial: first misses")
	until(found.probedAt+safety.LongestFade, "trial: the fade")
	until(end, "trial: closing tries and helpers")
	for _, s := range spans {
		blamed.until(s.to, s.step, s.gateway, s.about)
	}
	return blamed.spans
}
