package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// This file decides whether one gateway of a roll is up or down.

// judge tells the caller what the agents' words about a gateway now come to.
func (r *roll) judge(id directory.ID) {
	m := r.members[id]
	life, down, stands := r.weigh(m)
	switch {
	case life.Event != nil && len(r.rivals(m, life)) > 0:
		r.judgeRivals(m, life)
	case life.Event != nil:
		delete(r.doubts, id)
		m.twins = nil
		r.tellAlive(m, life.Event)
	case m.told == nil && r.doubts[id] != nil && r.doubts[id].sought:
		return
	case m.told == nil, down.Event == nil:
		delete(r.doubts, id)
	case stands && time.Since(down.at) < denialLasts:
		if m.foundAt.After(down.at) {
			down.Time = time.Time{}
		}
		r.tellDown(m, *down.Event)
	case r.doubts[id] == nil || r.doubts[id].twins || !r.doubts[id].foundAt.IsZero() && down.at.After(r.doubts[id].foundAt):
		r.doubts[id] = &doubt{since: time.Now()}
	}
	if m.told == nil && !slices.ContainsFunc(m.words, func(w word) bool { return w.Event != nil && w.Kind != directory.EventDown }) {
		delete(r.members, id)
	}
}

// weigh returns the strongest word that a gateway is there, the latest that it is not, and whether that stands.
func (r *roll) weigh(m *member) (life, down word, stands bool) {
	words := make(tally, len(m.words))
	for i, w := range m.words {
		if v := &r.views[i]; w.Event == nil && v.vouches() {
			w = word{Event: &directory.Event{Kind: directory.EventDown, Partitioned: v.partitioned}}
		} else if w.Event == nil || w.at.Before(v.trustFrom) {
			continue
		}
		if w.Kind == directory.EventDown {
			if words[i] = denial(w.Partitioned); !down.at.After(w.at) {
				down = word{Event: new(*w.Event), at: w.at}
			}
		} else if words[i] = final; life.Event == nil || compareLife(w, life) > 0 {
			life = w
		}
	}
	if down.Event != nil {
		down.Partitioned = words.marked()
	}
	return life, down, words.denies(func(i int, _ bool) bool { return !r.views[i].lapsed || r.views[i].adrift })
}

// rivals returns where else other agents have another run of the gateway up. That is a twin, or else a move that they have yet to learn of.
func (r *roll) rivals(m *member, life word) (peers []directory.Peer) {
	for i, w := range m.words {
		up := w.Event != nil && w.Kind == directory.EventUp && !w.at.Before(r.views[i].trustFrom)
		if !up || w.Gateway.Boot == life.Gateway.Boot {
			continue
		}
		if at := placeOf(w.Gateway.Record, life.Gateway.Record); at != life.Gateway.Peer {
			peers = append(peers, at)
		}
	}
	return peers
}

// judgeRivals holds a plain up back until a lookup has told twins from a move. If that fails, both addresses are given.
func (r *roll) judgeRivals(m *member, life word) {
	event, id := *life.Event, life.Gateway.ID
	if d := r.doubts[id]; d == nil || !d.twins {
		r.doubts[id], m.twins = &doubt{twins: true}, nil
	}
	d := r.doubts[id]
	if d.foundAt.IsZero() && d.failed {
		m.twins = r.rivals(m, life)
	}
	event.Conflict = joinConflicts(event.Gateway.Peer, slices.Concat(event.Conflict, m.twins))
	if len(event.Conflict) > 0 || !d.foundAt.IsZero() {
		r.tellAlive(m, &event)
	}
}

// compareLife prefers up to suspect, then news of a conflict, then marks, which release 0.6.1 never gives, and then the later word.
func compareLife(a, b word) int {
	rank := func(w word) int {
		if w.Kind == directory.EventUp {
			return 1
		}
		return 0
	}
	marks := func(w word) int { return len(w.Relayed) + len(w.Translated) }
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(len(a.Conflict), len(b.Conflict)), cmp.Compare(marks(a), marks(b)), a.at.Compare(b.at))
}

func (r *roll) tellAlive(m *member, event *directory.Event) {
	was := m.told
	if was == nil && event.Kind == directory.EventSuspect {
		return // It is down already, on better evidence.
	}
	for _, v := range r.views {
		delete(v.extra, event.Gateway.Peer)
	}
	if m.told = event; was == nil || !sayTheSame(was, event) {
		// An agent's own outage may be one that the caller was spared, or one that it was told of under another id.
		news := *event
		news.Outage = r.outages[event.Gateway.ID]
		delete(r.outages, event.Gateway.ID)
		r.tell(news)
	}
}

// sayTheSame is for two events of a gateway that is not down.
func sayTheSame(a, b *directory.Event) bool {
	sameRun := a.Gateway.Peer == b.Gateway.Peer && a.Gateway.Boot == b.Gateway.Boot
	sameMarks := slices.Equal(a.Relayed, b.Relayed) && slices.Equal(a.Translated, b.Translated)
	return a.Kind == b.Kind && sameRun && sameMarks && directory.SameProfile(a.Gateway.Profile, b.Gateway.Profile) && slices.Equal(a.Conflict, b.Conflict)
}

// lastRan returns a time at which a gateway still ran, by the agents that have had it up, and by lookups.
func (r *roll) lastRan(m *member) time.Time {
	ran := m.ranAt
	for i, w := range m.words {
		if w.Event != nil && w.Kind != directory.EventDown && !w.carried {
			upAt := w.Time
			if len(w.Leaves) == 0 { // A dead leaf stays on a list until its lease has lapsed.
				upAt = later(upAt, r.views[i].heardAt)
			}
			ran = later(upAt.Add(-mayLag), ran)
		}
	}
	return ran
}

// tellDown takes an event with no time for a death that no agent has dated.
func (r *roll) tellDown(m *member, event directory.Event) {
	// One agent's date does not hold if another has had the gateway up since.
	if ran := r.lastRan(m); event.Time.IsZero() || len(r.views) > 1 && event.Time.Before(ran.Add(mayLag)) {
		event.Time, event.After = time.Time{}, ran
	}
	event.Reason = "silent"
	if m.saidGoodbye() {
		event.Reason, event.Time, event.After = m.goodbye.Reason, m.goodbye.Time, m.goodbye.After
	}
	event.Outage = cmp.Or(event.Outage, m.outage())
	if event.Outage != "" {
		r.outages[m.told.Gateway.ID] = event.Outage
	}
	event.Kind, event.Gateway, m.told, m.goodbye = directory.EventDown, m.told.Gateway, nil, nil
	delete(r.doubts, event.Gateway.ID)
	r.tell(event)
}

// outage returns the id that some agent has for the gateway's outage, if any has.
func (m *member) outage() string {
	for _, w := range m.words {
		if w.Event != nil && w.Kind == directory.EventDown && w.Outage != "" {
			return w.Outage
		}
	}
	if m.saidGoodbye() {
		return m.goodbye.Outage
	}
	return ""
}

// saidGoodbye is for the run that the caller knows, or one that surely came after it. A goodbye tells nothing of any other.
func (m *member) saidGoodbye() bool {
	if m.goodbye == nil {
		return false
	}
	known, left := m.told.Gateway.Boot, m.goodbye.Gateway.Boot
	return known == left || known == 0 || m.restart == restart{known, left}
}

// seekOwn has the gateway of an agent that is adrift looked up, if the caller lacks it. That agent's stream lists nothing, but it still finds itself.
func (r *roll) seekOwn(agent int) {
	v := &r.views[agent]
	own, _ := r.agents[agent].pulse.ownGateway()
	if time.Since(v.soughtAt) < findLasts || !slices.ContainsFunc(r.ranges, func(ids directory.Range) bool { return ids.Contains(own) }) {
		return
	}
	if r.member(own).told == nil && r.doubts[own] == nil {
		r.doubts[own], v.soughtAt = &doubt{sought: true, since: time.Now()}, time.Now()
	}
}

// toCheck returns the ids to look up now. Their results go to checked.
func (r *roll) toCheck() (ids []directory.ID) {
	if slices.ContainsFunc(r.views, func(v view) bool { return v.restarting() }) {
		return nil
	}
	r.checkedFrom = stamp()
	for id, d := range r.doubts {
		if len(ids) < directory.MaxBatch && time.Now().After(d.checkAt) {
			ids, d.asked = append(ids, id), true
		}
	}
	return ids
}

// checked takes in a lookup's result or, if there are no more, the end of the batch.
func (r *roll) checked(result directory.Result, more bool) {
	d, m := r.doubts[result.ID], r.members[result.ID]
	switch {
	case !more:
		for _, id := range slices.Sorted(maps.Keys(r.doubts)) {
			if d := r.doubts[id]; d.asked {
				if d.asked, d.failed, d.checkAt = false, true, time.Now().Add(recheckAfter); d.twins {
					r.judge(id)
				}
			}
		}
	case d == nil || !d.asked: // An agent has spoken since.
	case d.twins && !isRetry(result.Err):
		*d, m.twins = doubt{twins: true, foundAt: time.Now(), checkAt: time.Now().Add(min(r.patience, findLasts))}, result.Conflict
		r.judge(result.ID)
	case result.Err == nil:
		*d, m.goodbye = doubt{since: time.Now().Add(findLasts), foundAt: time.Now(), checkAt: time.Now().Add(min(r.patience, findLasts))}, nil
		m.foundAt, m.ranAt = time.Now(), r.checkedFrom
		found := directory.Member{Record: result.Gateway}
		if m.told != nil && found.Peer == m.told.Gateway.Peer {
			found.Boot = m.told.Gateway.Boot
		}
		// A lookup shows no restart, and no stream does while the gateway is isolated. Its agent's status does.
		for i, a := range r.agents {
			if r.views[i].adrift && len(result.Conflict) == 0 {
				found.Boot = cmp.Or(a.pulse.bootOf(result.ID), found.Boot)
			}
		}
		r.tellAlive(m, &directory.Event{Kind: directory.EventUp, Gateway: found, Conflict: result.Conflict, AddressMarks: result.AddressMarks})
	case isUnreached(result.Err) && m.told == nil:
		delete(r.doubts, result.ID)
		r.judge(result.ID)
	case isUnreached(result.Err):
		event := directory.Event{Partitioned: result.Partitioned}
		if _, down, _ := r.weigh(m); down.Event != nil && down.at.After(m.foundAt) {
			event.Time, event.After = down.Time, down.After
		}
		r.tellDown(m, event)
		r.judge(result.ID)
	}
	r.conclude()
}
