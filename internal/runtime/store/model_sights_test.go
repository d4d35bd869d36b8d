package store_test

import (
	"os"
	"path/filepath"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	// The mover's port counts its moves.
	moverPlace, firstPort = 4, 7000
	// A history may take promisedBytes for each event, and fixedBytes more.
	promisedBytes, fixedBytes = 200_000_000 / store.KeptEntries, 40 << 10
)

func (m *model) interlude() {
	switch c := m.centers[m.interludes.IntN(len(m.centers))]; m.interludes.IntN(8) {
	case 0:
		m.move()
	case 1:
		if m.heal == nil && c.ledger != nil {
			c.raiseFalseAlarm()
		}
	}
}

// move gives a gateway another address in the same run.
func (m *model) move() {
	mover := m.Nodes()[moverPlace]
	m.log("%d moves", mover.ID())
	m.moves = append(m.moves, m.now())
	for _, c := range m.centers {
		if c.ledger != nil && c.told[mover.ID()] != 0 {
			c.tell(watch.Up, mover, "")
		}
	}
}

// raiseFalseAlarm has a center mark itself for a moment, as when most of its neighbors stop. That must change no date.
func (c *center) raiseFalseAlarm() {
	c.log("center %d is marked for a moment", c.node.ID())
	dates := func() (dates []ledger.Date) {
		for d := range c.ledger.Deaths(ledger.Dark, 0, nil) {
			dates = append(dates, d.Date)
		}
		return dates
	}
	c.pass() // Those of a heal have settled by then.
	before := dates()
	c.alarmed = true
	c.tick()
	c.alarmed = false
	if c.pass(); !slices.Equal(before, dates()) {
		c.t.Errorf("alarm: center %d had %v, and has %v", c.node.ID(), before, dates())
	}
}

func (m *model) judgeFile(c *center) {
	events, err := c.record.History.Read(store.Cursor{}, 100*keptEntries, m.now())
	m.must(err)
	for _, e := range events {
		if e.Kind != ledger.KindUp || e.IDs.From != m.Nodes()[moverPlace].ID() || e.Restated {
			continue
		}
		if moves := int(e.Address.Port()) - firstPort; moves > 0 && e.Time.Before(m.moves[moves-1]) {
			m.t.Errorf("move: center %d dates that of %s at %s", c.node.ID(), m.moves[moves-1], e.Time)
		}
	}
	paths, err := filepath.Glob(filepath.Join(c.dir, "history-*"))
	m.must(err)
	file, err := os.Stat(paths[0])
	if m.must(err); file.Size() > int64(len(events)*promisedBytes+fixedBytes) {
		m.t.Errorf("size: at center %d, %d events take %d bytes", c.node.ID(), len(events), file.Size())
	}
	c.record.History.ReadOnly(m.t, func() {
		if served, err := c.folder.History(network, c.ledger).Read(store.Cursor{}, len(events), m.now()); len(served) != len(events) {
			m.t.Errorf("withheld: center %d serves %d of %d events from a disk that it cannot write: %v", c.node.ID(), len(served), len(events), err)
		}
	})
}

// retireUnwatched ends a play. One center stops watching, and the other retires all the targets.
func (m *model) retireUnwatched() {
	blind, other := m.centers[0], m.centers[1]
	blind.watch.Close(m.now())
	m.centers = []*center{other}
	for _, g := range m.targets {
		if g.Up() {
			m.comeOrGo(g)
		}
	}
	m.pass()
	_, err := other.ledger.Retire(skipplus.WholeLine, m.now())
	m.must(err)
	m.pass()
	blind.save(false)
	for _, g := range m.targets {
		if !blind.has(ledger.Retired, g.ID()) {
			m.t.Errorf("unwatched: center %d does not have %d as retired", blind.node.ID(), g.ID())
		}
	}
}
