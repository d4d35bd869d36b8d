// Package timing shows where the time of a run on many machines went: when each machine was done
// with each phase, what its cores did until then, and what set the last ones apart.
package timing

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/vitals"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// slowAnswer is a wait that only a fault explains on field links.
const slowAnswer = time.Second

// Machine is what one machine left of a run.
type Machine struct {
	Name     string
	Gateways []skipplus.ID
	Parts    []*record.Part
	Chart    vitals.Chart
}

// step is a kind of work that a phase asks of a machine.
type step int

const (
	verdicts step = iota
	tables
	joins
	slowAnswers
	stepCount
)

var stepNames = [stepCount]string{"Verdicts", "Changes of tables", "Joins", "Answers that took over 1 s"}

// work is one machine's part in one phase. Times count from the phase's start.
type work struct {
	machine *Machine
	count   [stepCount]int
	lastAt  [stepCount]time.Duration
	// lastPeer is the gateway that its last change of a table was about.
	lastPeer skipplus.ID
}

// repairedAt is when the machine's last table was right and its last join acknowledged.
func (w work) repairedAt() time.Duration { return max(w.lastAt[tables], w.lastAt[joins]) }

// phase has the machines that had anything to repair in it, the quickest first.
type phase struct {
	scenario.Phase

	works []work
}

// Table is the timing of each phase that ends in a repair.
type Table struct {
	phases []phase
	homes  map[skipplus.ID]*Machine
}

// Measure reads the machines' records.
func Measure(phases []scenario.Phase, machines []*Machine) (*Table, error) {
	t := &Table{homes: map[skipplus.ID]*Machine{}}
	for _, p := range phases {
		if p.ConvergedBy != nil {
			t.phases = append(t.phases, phase{Phase: p})
		}
	}
	for _, m := range machines {
		if err := t.add(m); err != nil {
			return nil, err
		}
	}
	for i := range t.phases {
		p := &t.phases[i]
		p.works = slices.DeleteFunc(p.works, func(w work) bool { return w.count[tables]+w.count[joins] == 0 })
		slices.SortStableFunc(p.works, func(a, b work) int { return cmp.Compare(a.repairedAt(), b.repairedAt()) })
	}
	return t, nil
}

func (t *Table) add(m *Machine) error {
	for _, id := range m.Gateways {
		t.homes[id] = m
	}
	for i := range t.phases {
		t.phases[i].works = append(t.phases[i].works, work{machine: m})
	}
	for _, part := range m.Parts {
		if err := cmp.Or(part.EachFleetEvent(t.noteEvent), part.EachRequest(t.noteRequest)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) noteEvent(event record.Event) {
	switch e := event.(type) {
	case record.Join:
		if !e.Withdrawn {
			t.note(joins, e.At, e.At, 0)
		}
	case record.Neighbor:
		if e.Change == record.Evicted {
			t.note(verdicts, e.At, e.At, e.Peer.ID)
		} else {
			t.note(tables, e.At, e.At, e.Peer.ID)
		}
	}
}

func (t *Table) noteRequest(r record.Request) {
	if len(r.Attempts) == 0 {
		return
	}
	// With no answer at all, its origin was down.
	if last := r.Attempts[len(r.Attempts)-1]; last.Outcome != record.NoAnswer && last.Answered-r.At > slowAnswer {
		t.note(slowAnswers, r.At, last.Answered, 0)
	}
}

// note counts work of the newest machine, for the phase in which it began.
func (t *Table) note(s step, began, ended time.Duration, peer skipplus.ID) {
	i := slices.IndexFunc(t.phases, func(p phase) bool { return p.From <= began && began < p.To })
	if i < 0 {
		return
	}
	p := &t.phases[i]
	w, at := &p.works[len(p.works)-1], ended-p.From
	if w.count[s]++; at < w.lastAt[s] {
		return
	}
	if w.lastAt[s] = at; s == tables {
		w.lastPeer = peer
	}
}
