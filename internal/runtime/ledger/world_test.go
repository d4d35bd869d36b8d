package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This file plays a small fleet and its watcher, a second at a time, and keeps the truth. truth_test.go judges the ledger by it.

// lateBy is the most by which the played watch is late with a death, or with noticing that it is deaf.
const lateBy = 4 * time.Second

var (
	fleetIDs  = []skipplus.ID{1<<32 | 1, 1<<32 | 2, 1<<32 | 3, 2<<32 | 1, 2<<32 | 2, 2<<32 | 3}
	feederOne = skipplus.Prefix(1<<32, 32)
)

// outage is a true one. Its end is zero while it lasts.
type outage struct {
	from, to time.Time
	reason   string
}

func (o outage) String() string {
	return fmt.Sprintf("%s to %s (%s)", o.from.Format(time.TimeOnly), o.to.Format(time.TimeOnly), o.reason)
}

// life is a gateway's true history. Each outage ends a run.
type life []outage

func (l life) running() bool { return len(l) == 0 || !l[len(l)-1].to.IsZero() }

// playedWatch does what the core's watch does. As there, all watches share what is learned of a gateway, once it has answered since they opened.
type playedWatch struct {
	*Watch
	ids skipplus.Range
	// told has the run of each that it has called up.
	told   map[skipplus.ID]int
	synced bool
}

type world struct {
	random *rand.Rand
	now    time.Time
	lives  map[skipplus.ID]life
	// seen says of each second whether the whole fleet was watched.
	seen map[time.Time]bool

	// The watcher's machine. Its time of day is wrong by skew.
	boot     uint32
	bootedAt time.Time
	skew     time.Duration
	file     memoryFile
	// retirements is the register's file.
	retirements register.Table
	// saved is what the ledger held at its last save, and savedRight whether its clock has been right since.
	saved      []Death
	savedRight bool
	savedClock clock

	ledger  *Ledger
	watches map[skipplus.Range]*playedWatch
	roughness
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), now: start, lives: map[skipplus.ID]life{}, seen: map[time.Time]bool{}}
	w.lives[fleetIDs[0]] = life{{from: start.Add(-time.Hour), reason: watch.ReasonPower}}
	w.lives[lateID], w.hidden = slices.Clone(w.lives[fleetIDs[0]]), map[skipplus.ID]life{}
	w.reboot()
	w.ledger, w.watches = New(), map[skipplus.Range]*playedWatch{}
	return w
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) anySkew() time.Duration {
	return []time.Duration{-48 * time.Hour, 365 * 24 * time.Hour, -90 * time.Second, 3 * time.Second, time.Unix(1000, 0).Sub(w.now)}[w.random.IntN(5)]
}

func (w *world) reboot() {
	if w.rough && w.skew == 0 && w.oneIn(3) {
		w.bootedAt = w.now // Some boards give the same id at every boot.
		return
	}
	if w.boot, w.bootedAt = w.boot+1, w.now; w.oneIn(2) {
		w.skew, w.savedRight = w.anySkew(), false
	}
}

// steady tells the ledger the time of day, as the node does, and returns the time to give it.
func (w *world) steady() time.Time {
	steady := time.Unix(10, 0).Add(w.now.Sub(w.bootedAt))
	w.ledger.SetClock(w.boot, steady, w.now.Add(w.skew))
	return steady
}

// pass lets gateways die and return for some seconds.
func (w *world) pass(seconds int) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		id := fleetIDs[w.random.IntN(len(fleetIDs))]
		switch l := w.lives[id]; {
		case !w.oneIn(5) || id == w.steadfast || id == w.mortal && !l.running():
		case l.running():
			w.lives[id] = append(l, outage{from: w.now, reason: reasons[1+w.random.IntN(len(reasons)-1)]})
		default:
			l[len(l)-1].to = w.now
		}
	}
}

func (w *world) tell(p *playedWatch, kind watch.Kind, id skipplus.ID, reason string) {
	gateway := wire.Pointer{ID: id, Address: netip.MustParseAddrPort("10.0.0.1:7470")}
	p.Note(watch.Event{Kind: kind, Gateway: gateway, Run: uint32(p.told[id] + 1), Reason: reason, Partitioned: w.marked}, w.steady())
}

// open returns the watches in a seeded order.
func (w *world) open() []*playedWatch {
	open := slices.DeleteFunc([]*playedWatch{w.watches[all], w.watches[feederOne]}, func(p *playedWatch) bool { return p == nil })
	if w.oneIn(2) {
		slices.Reverse(open)
	}
	return open
}

// listen has a watch learn what has changed. One that is not synced learns only some of it, or all and is synced.
func (w *world) listen(p *playedWatch) {
	whole := p.synced || w.oneIn(4)
	for _, id := range fleetIDs {
		l := w.lives[id]
		run, told := p.told[id]
		listed := slices.ContainsFunc(w.open(), func(other *playedWatch) bool { return other.has(id) })
		switch {
		case !p.ids.Contains(id) || !whole && w.oneIn(2) || !w.reaches(id):
		case l.running() && (!told || run != len(l)):
			w.find(p, id)
		case l.running() || !listed:
		case p.synced && l[len(l)-1].reason == watch.ReasonSilent && w.now.Sub(l[len(l)-1].from) < lateBy:
			w.tell(p, watch.Suspect, id, "")
		case p.synced:
			w.lose(id, l[len(l)-1].reason)
		default:
			w.lose(id, watch.ReasonSilent)
		}
	}
	if whole && !p.synced {
		p.synced = true
		w.tell(p, watch.Synced, 0, "")
	}
	p.Search(w.roster, w.steady())
	w.ledger.Await(w.roster, true, w.steady())
}

func (w *world) roster(r skipplus.Range) iter.Seq[skipplus.ID] {
	ids := slices.Clone(fleetIDs)
	if w.lateInRoster {
		ids = append(ids, lateID)
	}
	return slices.Values(slices.DeleteFunc(ids, func(id skipplus.ID) bool { return !r.Contains(id) }))
}

func (p *playedWatch) has(id skipplus.ID) bool {
	_, told := p.told[id]
	return told
}

// find takes an answer that counts for one watch, and so for all older ones.
func (w *world) find(asker *playedWatch, id skipplus.ID) {
	for _, p := range w.open() {
		if p.ids.Contains(id) && (p.opened <= asker.opened || p.synced || p.has(id)) {
			p.told[id] = len(w.lives[id])
			w.tell(p, watch.Up, id, "")
		}
	}
}

func (w *world) lose(id skipplus.ID, reason string) {
	for _, p := range w.open() {
		if p.has(id) {
			w.tell(p, watch.Down, id, reason)
			delete(p.told, id)
		}
	}
}

func (w *world) goStale() {
	for _, p := range w.open() {
		p.synced = false
		w.tell(p, watch.Stale, 0, watch.ReasonDeaf)
	}
}

// run lets the watcher's process run for a second.
func (w *world) run(hearing bool) {
	w.pass(1)
	w.ledger.Tick(w.steady())
	for _, p := range w.open() {
		if hearing {
			w.listen(p)
		}
	}
	w.seen[w.now] = hearing && !w.marked && w.watches[all] != nil && w.watches[all].synced
	w.save(false)
}

// save sometimes finds the disk full, which leaves a replacement unused, and an addition torn.
func (w *world) save(last bool) {
	err := w.ledger.Save(w.steady(), last, func(whole bool, write func(File) error) error {
		if w.rough && w.oneIn(5) {
			return w.failingDisk(whole, write)
		}
		if !w.oneIn(30) {
			return w.file.open(whole, write)
		}
		if after := slices.Clone(w.file); !whole && write(&after) == nil && len(after) > len(w.file)+1 {
			// It ends within a record, so that what was saved stays known to the test.
			added := after[len(w.file):]
			w.file = append(w.file, added[:w.random.IntN(max(bytes.IndexByte(added, '\n'), 1))]...)
		}
		return errors.New("the disk is full")
	})
	if err == nil {
		w.confirm()
	}
}

func (w *world) confirm() {
	w.retirements, _ = w.retirements.With(slices.Values(w.ledger.Decisions()))
	w.ledger.Follow(w.retirements, w.steady())
	w.saved, w.savedRight, w.unconfirmed = w.deaths(), w.skew == 0, nil
	w.savedClock = w.ledger.clock
}

func (w *world) deaths() []Death {
	return append(slices.Collect(w.ledger.Deaths(Dark, 0, nil)), slices.Collect(w.ledger.Deaths(Retired, 0, nil))...)
}

// pause freezes the process. It may wake to goodbyes that are long outdated.
func (w *world) pause() {
	w.pass(2 + w.random.IntN(100))
	stale := w.oneIn(2)
	if stale {
		w.goStale()
	}
	for _, p := range w.open() {
		for _, id := range slices.Sorted(maps.Keys(p.told)) {
			if l, run := w.lives[id], p.told[id]; run < len(l) && l[run].reason != watch.ReasonSilent {
				w.lose(id, l[run].reason)
			}
		}
	}
	if !stale {
		w.goStale()
	}
}

func (w *world) deafen() {
	for range lateBy / time.Second {
		w.run(false)
	}
	w.goStale()
	for range w.random.IntN(60) {
		w.run(false)
	}
}

func (w *world) toggle(r skipplus.Range) {
	if p := w.watches[r]; p != nil {
		p.Close(w.steady())
		delete(w.watches, r)
	} else {
		w.watches[r] = &playedWatch{Watch: w.ledger.Open([]skipplus.Range{r}), ids: r, told: map[skipplus.ID]int{}}
	}
}

// restart stops the process, cleanly or not, and starts it again. A clock that was never set right in its boot is beyond any record.
func (w *world) restart() {
	if w.oneIn(2) {
		for _, p := range w.open() {
			w.toggle(p.ids)
		}
		w.save(true)
	}
	w.pass(1 + w.random.IntN(100))
	if w.savedRight && w.oneIn(2) {
		w.reboot()
	}
	w.ledger, w.watches = New(), map[skipplus.Range]*playedWatch{}
	if len(w.file) > 0 {
		if w.oneIn(3) {
			w.damage()
		}
		w.load()
	}
}

func (w *world) load() {
	_ = w.ledger.Load(Source{Content: bytes.NewReader(w.file)}, w.steady()) // The picture must tell of it.
	w.ledger.Follow(w.retirements, w.steady())
}

func (w *world) damage() {
	at, lines := w.random.IntN(len(w.file)), slices.Collect(bytes.Lines(w.file))
	from := w.random.IntN(len(lines))
	to := min(len(lines), from+1+w.random.IntN(4))
	switch w.random.IntN(6) {
	case 0:
		w.file[at] ^= 1 << w.random.IntN(8)
	case 1:
		w.file = w.file[:at+1]
	case 2:
		clear(w.file[at:min(at+512, len(w.file))])
	case 3:
		w.file = bytes.Join(lines[:to], nil)
	case 4:
		w.file = append(bytes.Join(slices.Delete(lines, from, to), nil), '\n')
	case 5:
		w.file = bytes.Join(append(lines, lines[from:to]...), nil)
	}
}

// stepClock sets a wrong clock right, or a right one wrong.
func (w *world) stepClock() {
	if w.skew != 0 {
		w.skew = 0
	} else {
		w.skew, w.savedRight = w.anySkew(), false
	}
}
