package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"fernmoor.example/fernmoor/directory"
)

// muster merges the streams that several agents give of one range. Its methods are safe for concurrent use, and only those that take something wait.
type muster struct {
	ids directory.Range

	mu      sync.Mutex
	changed sync.Cond
	views   []streamView
	members map[directory.ID]*mustered
	// held have been denied by some agents, while others are needed.
	held map[directory.ID]bool
	// rivals are pairs of addresses of one id, which are yet to be looked into.
	rivals []directory.Peer
	// closed: no more of the agents' lines count.
	closed bool
	// cutOff: some agent's verdict was marked.
	cutOff bool

	// unread are for the caller. Once it has ended, the last is the verdict, which goes with err.
	unread  []directory.Line
	caveats directory.Caveats
	ended   bool
	err     error
}

// streamView is how far one agent has come.
type streamView struct {
	// rest is what it has yet to complete, unless it is done. Partitioned is the mark of all before that.
	rest                      directory.Range
	done, partitioned, needed bool
}

// mustered is one gateway: what each agent has last said of it, and what the caller has.
type mustered struct {
	words tally
	told  directory.Line
	// finder is the agent whose word told is, if that is up.
	finder int
}

func newMuster(ids directory.Range, agents int) *muster {
	m := &muster{ids: ids, members: map[directory.ID]*mustered{}, held: map[directory.ID]bool{}}
	m.changed.L, m.views = &m.mu, slices.Repeat([]streamView{{rest: ids, needed: true}}, agents)
	return m
}

// change locks the muster, and returns what unlocks it.
func (m *muster) change() (done func()) {
	m.mu.Lock()
	return func() {
		m.mu.Unlock()
		m.changed.Broadcast()
	}
}

// hear takes in an agent's line about a gateway.
func (m *muster) hear(agent int, line directory.Line) error {
	defer m.change()()
	id := line.Gateway.ID
	if !m.ids.Contains(id) {
		return errGarbled
	} else if m.closed {
		return nil
	}
	if m.members[id] == nil {
		m.members[id] = &mustered{words: make(tally, len(m.views))}
	}
	switch g := m.members[id]; line.State {
	case directory.StateUp:
		m.hearUp(agent, g, line)
	case directory.StateDown:
		g.words[agent], m.held[id] = denial(line.Partitioned), true
		fallthrough
	default:
		g.told.Gateway.ID, g.told.Gateway.Address = id, cmp.Or(g.told.Gateway.Address, line.Gateway.Address)
		if m.judge(id); g.told.State == "" {
			m.tell(g, directory.Line{State: directory.StateWaiting, Gateway: line.Gateway, Caveats: line.Caveats})
		}
	}
	return nil
}

func (m *muster) hearUp(agent int, g *mustered, line directory.Line) {
	same, fresh := g.told.Gateway.Peer == line.Gateway.Peer, g.told.State != directory.StateUp
	switch g.words[agent] = final; {
	case fresh, len(line.Conflict) > len(g.told.Conflict), !same && (agent == g.finder || g.words[g.finder] != final) && len(g.told.Conflict) == 0:
		g.finder = agent
		m.tell(g, line)
	case !same:
		m.rivals = append(m.rivals, g.told.Gateway.Peer, line.Gateway.Peer)
	}
}

// tallyOf counts an agent that has completed a gateway's part of the range without it as denying it.
func (m *muster) tallyOf(id directory.ID) tally {
	words := slices.Clone(m.members[id].words)
	for i, v := range m.views {
		if words[i] < cutOff && (v.done || id < v.rest.From) {
			words[i] = denial(v.partitioned)
		}
	}
	return words
}

// judge tells the caller of a denial that stands.
func (m *muster) judge(id directory.ID) {
	g, words := m.members[id], m.tallyOf(id)
	if !words.denies(func(agent int, _ bool) bool { return m.views[agent].needed }) {
		return
	}
	if delete(m.held, id); g.told.State != directory.StateDown {
		m.tell(g, directory.Line{State: directory.StateDown, Gateway: directory.Record{Peer: g.told.Gateway.Peer}, Caveats: directory.Caveats{Partitioned: words.marked()}})
	}
}

func (m *muster) judgeHeld() {
	for _, id := range slices.Sorted(maps.Keys(m.held)) {
		m.judge(id)
	}
}

func (m *muster) tell(g *mustered, line directory.Line) {
	g.told, m.unread, m.caveats.Conflict = line, append(m.unread, line), append(m.caveats.Conflict, line.Conflict...)
	m.caveats.Partitioned = m.caveats.Partitioned || line.Partitioned
}

// advance notes that an agent has completed all before next, or the whole range if that is nil.
func (m *muster) advance(agent int, next *directory.ID, partitioned bool) {
	defer m.change()()
	m.cutOff = m.cutOff || partitioned
	if v := &m.views[agent]; !m.closed && (next == nil || *next > v.rest.From && *next <= v.rest.To) {
		v.rest.From, v.done, v.partitioned = *cmp.Or(next, &v.rest.To), next == nil, v.partitioned || partitioned
		m.judgeHeld()
	}
}

// await takes in whom an agent's retry was waiting for.
func (m *muster) await(unconfirmed []directory.Unconfirmed) {
	defer m.change()()
	m.caveats.Unconfirmed = unconfirmed
}

// review takes in which agents a denial must wait for.
func (m *muster) review(needed func(agent int) bool) {
	defer m.change()()
	for i := range m.views {
		if v := &m.views[i]; !v.done && v.needed != needed(i) {
			v.needed = !v.needed
			m.judgeHeld()
		}
	}
}

func (m *muster) viewOf(agent int) streamView {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.views[agent]
}

// next returns the id before which all agents that are needed have completed the range.
func (m *muster) next() directory.ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	var reached []directory.ID
	for _, v := range m.views {
		if v.needed {
			reached = append(reached, v.rest.From)
		}
	}
	if len(reached) == 0 {
		return m.ids.From
	}
	return slices.Min(reached)
}

// takeRivals waits for some, and returns nil once no more can come.
func (m *muster) takeRivals() (pairs []directory.Peer) {
	defer m.change()()
	for m.rivals == nil && !m.closed {
		m.changed.Wait()
	}
	pairs, m.rivals = m.rivals, nil
	return pairs
}

// twinned names a gateway again, with its twin.
func (m *muster) twinned(pair []directory.Peer) {
	defer m.change()()
	if g := m.members[pair[0].ID]; g.told.State == directory.StateUp && len(g.told.Conflict) == 0 {
		line := g.told
		line.Conflict = joinConflicts(line.Gateway.Peer, pair)
		m.tell(g, line)
	}
}

func (m *muster) close() {
	defer m.change()()
	m.closed = true
}

// end gives the verdict. If that is complete, no more agents are needed.
func (m *muster) end(partitioned bool, err error) {
	last := directory.Line{Next: m.next()}
	defer m.change()()
	last.Unconfirmed = m.caveats.Unconfirmed
	if err == nil {
		for i := range m.views {
			m.views[i].needed = false
		}
		for id, g := range m.members {
			if g.words.best() != final {
				m.held[id] = true
			}
		}
		m.judgeHeld()
		last = directory.Line{State: directory.StateComplete}
	}
	// A complete list of several agents is marked only if all are cut off.
	partitioned = partitioned || err != nil && m.cutOff || (err != nil || len(m.views) == 1) && m.caveats.Partitioned
	last.Conflict, last.Partitioned = m.caveats.Conflict, partitioned
	m.unread, m.ended, m.err = append(m.unread, last), true, err
}

// take waits for lines.
func (m *muster) take() (lines []directory.Line, ended bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.unread == nil {
		m.changed.Wait()
	}
	lines, m.unread = m.unread, nil
	return lines, m.ended, m.err
}
