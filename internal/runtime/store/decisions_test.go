package store

import (
	"flag"
	"fmt"
	"iter"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// This file plays two control centers through crashes, cuts, wrong clocks, rollbacks and restores.
// The judge knows no versions. It keeps which decisions each maker knew of, and a center may show none that it has seen overruled.

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random histories")
	seedCount = flag.Uint64("seeds", 60, "how many random histories to play")
)

const playedIDs = 3

var everyID = []skipplus.Range{skipplus.WholeLine}

// build is an agent's record, in one release or another.
type build interface {
	note(event watch.Event)
	decide(id skipplus.ID, retire bool)
	state(id skipplus.ID) ledger.State
	save(last bool)
	crash()
}

// sharingBuild is one that has a register, as all have since release 0.6.0.
type sharingBuild interface {
	build
	write(entries []register.Entry) register.Table
}

// startLast starts the last release on a center's folder. It is nil unless scripts/test-rollback.sh has added that release's code.
var startLast func(c *center) sharingBuild

// set has a bit for each decision.
type set struct{ bits big.Int }

func union(sets ...*set) *set {
	all := new(set)
	for _, s := range sets {
		all.bits.Or(&all.bits, &s.bits)
	}
	return all
}

func (s *set) has(i int) bool { return s.bits.Bit(i) == 1 }

type decision struct {
	id      skipplus.ID
	retired bool
	knewOf  *set
}

// knowledge is the decisions that a folder surely has, in its checkpoint and in its register's files.
type knowledge struct{ checkpoint, register *set }

type backup struct {
	files map[string]string
	knowledge
}

type center struct {
	*play
	name, dir string
	// build is nil while it is off.
	build
	earlier, cutOff bool
	boot            uint32
	skew            time.Duration
	knowledge
	// reached are all that may ever have reached it.
	reached *set
	backups []backup
}

type play struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	centers [2]*center
	// The fleet's other gateways have one copy between them.
	fleet               register.Table
	fleetKnows, reached *set
	runs                [playedIDs]uint32
	running             [playedIDs]bool
	decisions           []decision
	steps               []string
}

func TestNoDecisionIsLostThroughCrashesCutsClocksRollbacksAndRestores(t *testing.T) {
	t.Parallel()
	// These seeds once found what the rest do not.
	seeds := []uint64{1413, 4146, 6402}
	for i := range *seedCount {
		seeds = append(seeds, *firstSeed+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := &play{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC), fleetKnows: new(set), reached: new(set)}
			for i, name := range []string{"A", "B"} {
				p.centers[i] = &center{play: p, name: name, dir: t.TempDir(), boot: 1, knowledge: knowledge{new(set), new(set)}, reached: new(set)}
				p.centers[i].start(p.oneIn(2))
			}
			for range 60 {
				p.step()
				p.spread()
			}
			p.mustEndAlike()
		})
	}
}

func (p *play) oneIn(n int) bool { return p.random.IntN(n) == 0 }

func (p *play) log(format string, values ...any) {
	p.steps = append(p.steps, fmt.Sprintf(format, values...))
}

func (p *play) fail(format string, values ...any) {
	p.t.Helper()
	p.t.Fatalf("%s, after\n%s", fmt.Sprintf(format, values...), strings.Join(p.steps, "\n"))
}

func (p *play) step() {
	p.now = p.now.Add(time.Duration(1+p.random.IntN([]int{1000, 100_000}[p.random.IntN(2)])) * time.Millisecond)
	c, id := p.centers[p.random.IntN(2)], skipplus.ID(p.random.IntN(playedIDs))
	switch kind := p.random.IntN(14); {
	case kind < 2 || kind < 6 && p.running[id]:
		p.comeOrGo(id)
	case c.build == nil && kind < 10:
		c.start(p.oneIn(4))
	case kind < 6:
		c.reverse(id)
	case kind < 8:
		c.stop(p.oneIn(2))
	case kind < 9:
		c.cutOff = !c.cutOff && p.oneIn(2)
		p.log("%s is cut off: %t", c.name, c.cutOff)
	case kind < 12 || len(c.backups) == 0:
		c.backUp()
	default:
		c.restore()
	}
}

// made adds a decision, and returns it as a set.
func (p *play) made(id skipplus.ID, retired bool, knewOf *set) *set {
	made := new(set)
	made.bits.SetBit(&made.bits, len(p.decisions), 1)
	p.decisions = append(p.decisions, decision{id, retired, knewOf})
	return made
}

func (c *center) confirm(id skipplus.ID, retired bool) {
	made := c.made(id, retired, c.checkpoint)
	c.checkpoint, c.reached = union(c.checkpoint, made), union(c.reached, made)
}

func (c *center) reverse(id skipplus.ID) {
	retire := c.state(id) == ledger.Dark
	c.log("%s retires %d: %t", c.name, id, retire)
	c.decide(id, retire)
	c.confirm(id, retire)
	c.store(false)
}

func (p *play) comeOrGo(id skipplus.ID) {
	if p.running[id] = !p.running[id]; p.running[id] {
		p.runs[id]++
	}
	p.log("%d runs: %t", id, p.running[id])
	for _, c := range p.centers {
		if c.build != nil {
			c.see(id)
			c.store(false)
		}
	}
}

// see tells a center whether a gateway runs. A sighting undoes the retirement that it shows, and may undo any that has ever reached it.
func (c *center) see(id skipplus.ID) {
	kind := watch.Down
	if c.running[id] {
		if kind = watch.Up; c.state(id) == ledger.Retired {
			c.confirm(id, false)
		} else {
			c.reached = union(c.reached, c.made(id, false, new(set)))
		}
	}
	c.note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: id}, Run: c.runs[id], Reason: watch.ReasonPower})
}

func (c *center) store(last bool) {
	if c.save(last); !c.earlier {
		c.register = union(c.register, c.checkpoint)
		c.checkpoint = c.register
	}
}

func (c *center) start(earlier bool) {
	c.log("%s starts, rolled back: %t", c.name, earlier)
	c.earlier = earlier && startLast == nil
	switch {
	case c.earlier:
		c.build = &earlierBuild{c.startBuild(false)}
	case earlier:
		c.build, c.checkpoint = startLast(c), union(c.checkpoint, c.register)
	default:
		c.build, c.checkpoint = c.startBuild(true), union(c.checkpoint, c.register)
	}
	for id := range skipplus.ID(playedIDs) {
		if c.running[id] {
			c.see(id)
		}
	}
	c.note(watch.Event{Kind: watch.Synced})
	c.store(false)
}

func (c *center) stop(clean bool) {
	if c.log("%s stops, cleanly: %t", c.name, clean); clean {
		c.store(true)
	}
	c.crash()
	if c.build = nil; c.oneIn(4) {
		c.boot++
	}
	if c.oneIn(3) {
		c.skew = []time.Duration{0, 0, -48 * time.Hour, 365 * 24 * time.Hour, -50 * 365 * 24 * time.Hour}[c.random.IntN(5)]
		c.log("its clock is wrong by %s", c.skew)
	}
}

func (c *center) backUp() {
	b := backup{map[string]string{}, c.knowledge}
	entries, err := os.ReadDir(c.dir)
	must(c.t, err)
	for _, entry := range entries {
		b.files[entry.Name()] = content(c.t, c.dir, entry.Name())
	}
	c.log("%s makes backup %d", c.name, len(c.backups))
	c.backups = append(c.backups, b)
}

// restore puts a backup back in any way. An agent that runs may crash before it notices. Release 0.5.0's own merging is not on trial, so it is stopped first.
func (c *center) restore() {
	if c.build != nil && c.earlier {
		c.stop(true)
	}
	number, emptied, moved := c.random.IntN(len(c.backups)), c.oneIn(3), c.oneIn(2)
	b, whole := c.backups[number], emptied || c.oneIn(2)
	c.log("%s restores %d; into an emptied folder: %t, all files: %t, as tar does: %t", c.name, number, emptied, whole, moved)
	stored := knowledge{b.checkpoint, c.register}
	if emptied {
		must(c.t, os.RemoveAll(c.dir))
		must(c.t, os.Mkdir(c.dir, 0o700))
		stored.register = b.register
	}
	for name, text := range b.files {
		if path := filepath.Join(c.dir, name); whole || name == outageName {
			if moved {
				_ = os.Remove(path) // It may be gone.
			}
			put(c.t, c.dir, name, text)
			// The file system's clock is too coarse to show each copy.
			must(c.t, os.Chtimes(path, time.Time{}, time.Unix(int64(len(c.steps)), 0)))
		}
	}
	if c.build != nil && c.oneIn(2) {
		c.store(false)
		return
	}
	if c.knowledge = stored; c.build != nil {
		c.stop(false)
	}
}

// spread lets the register go round, and judges what each center then shows.
func (p *play) spread() {
	for range 2 {
		for _, c := range p.centers {
			if b, shares := c.build.(sharingBuild); shares && !c.earlier && !c.cutOff {
				p.fleet = b.write(slices.Collect(p.fleet.All()))
				p.fleetKnows, p.reached = union(p.fleetKnows, c.checkpoint), union(p.reached, c.reached)
				c.checkpoint, c.reached = p.fleetKnows, p.reached
				b.save(true) // It need not wait, and a later one does no harm.
				c.register = c.checkpoint
			}
		}
		for id := range skipplus.ID(playedIDs) {
			if version := p.fleet.Get(id).Version; p.running[id] && register.IsRetired(version) {
				p.fleet, _ = p.fleet.With(slices.Values([]register.Entry{{Key: id, Version: register.Reversed(version)}}))
				made := p.made(id, false, p.fleetKnows)
				p.fleetKnows, p.reached = union(p.fleetKnows, made), union(p.reached, made)
			}
		}
	}
	for _, c := range p.centers {
		if c.build != nil {
			c.judge()
		}
	}
}

func (c *center) judge() {
	for id := range skipplus.ID(playedIDs) {
		overruled, allowed := new(set), map[ledger.State]bool{ledger.Dark: true}
		for i, d := range c.decisions {
			if d.id == id && c.checkpoint.has(i) {
				overruled, allowed[ledger.Dark] = union(overruled, d.knewOf), false
			}
		}
		for i, d := range c.decisions {
			if d.id == id && c.reached.has(i) && !overruled.has(i) {
				allowed[map[bool]ledger.State{false: ledger.Dark, true: ledger.Retired}[d.retired]] = true
			}
		}
		if got := c.state(id); c.running[id] != (got == ledger.Up) || got != ledger.Up && !allowed[got] {
			c.fail("%s has %d as %s", c.name, id, got)
		}
	}
	if b, current := c.build.(*playedBuild); current {
		b.mustReplay()
	}
}

func (p *play) mustEndAlike() {
	for _, c := range p.centers {
		if c.build != nil && c.earlier {
			c.stop(p.oneIn(2))
		}
		if c.cutOff = false; c.build == nil {
			c.start(false)
		}
	}
	p.spread()
	p.spread()
	for id := range skipplus.ID(playedIDs) {
		if a, b := p.centers[0].state(id), p.centers[1].state(id); a != b {
			p.fail("one center has %d as %s, and the other as %s", id, a, b)
		}
	}
}

// playedBuild is this release.
type playedBuild struct {
	*run
	center *center
	watch  *ledger.Watch
}

func (c *center) startBuild(whole bool) *playedBuild {
	r := &run{Ledger: ledger.New(), t: c.t, folder: openFolder(c.t, c.dir), now: c.now}
	r.outage = r.folder.Record("net", r.Ledger, r.write)
	r.SetClock(c.boot, c.now, c.now.Add(c.skew))
	if whole {
		r.Chronicle(everyID)
		r.copy, r.loadErr = r.outage.Load(c.now)
	} else {
		r.loadErr = r.outage.outage.Load(c.now)
	}
	return &playedBuild{r, c, r.Open(everyID)}
}

func (b *playedBuild) note(event watch.Event) {
	if b.watch.Note(event, b.center.now); event.Kind == watch.Synced {
		b.watch.Search(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values([]skipplus.ID{0, 1, 2}) }, b.center.now)
	}
}

func (b *playedBuild) decide(id skipplus.ID, retire bool) {
	if retire {
		_, _ = b.Retire(skipplus.Only(id), b.center.now) // The judge finds a failure.
	} else {
		b.Unretire(skipplus.Only(id), b.center.now)
	}
}

func (b *playedBuild) state(id skipplus.ID) ledger.State {
	for _, state := range []ledger.State{ledger.Dark, ledger.Retired} {
		for range b.Deaths(state, 0, []skipplus.Range{skipplus.Only(id)}) {
			return state
		}
	}
	return ledger.Up
}

func (b *playedBuild) save(last bool) {
	_, _ = b.outage.Refresh(b.center.now) // The judge finds what it has lost.
	must(b.t, b.outage.Save(b.center.now, last))
	must(b.t, b.outage.History.Save(b.center.now, false))
}

// mustReplay wants the history to add up to the picture.
func (b *playedBuild) mustReplay() {
	states := replay(b.t, b.outage.History, b.center.now)
	for id := range skipplus.ID(playedIDs) {
		if got, want := states[id], b.state(id); got != want && (got != "" || want != ledger.Up) {
			b.center.fail("%s's history has %d as %q, and its picture as %s", b.center.name, id, got, want)
		}
	}
}

// earlierBuild stands in for release 0.5.0. It has only the checkpoint, and gives each decision the Unix time, or else the next rank in the file.
type earlierBuild struct{ *playedBuild }

func (b *earlierBuild) decide(id skipplus.ID, retire bool) {
	rank := uint64(max(b.center.now.Add(b.center.skew).Unix(), 0))
	for _, e := range b.Decisions() {
		rank = max(rank, e.Version+1)
	}
	if rank += 2 - rank%2; retire {
		rank++
	}
	decided, _ := register.Table{}.With(slices.Values([]register.Entry{{Key: id, Version: rank}}))
	b.Follow(decided, b.center.now)
	b.Follow(register.Table{}, b.center.now)
}

func (b *earlierBuild) note(event watch.Event) {
	if event.Kind == watch.Up && b.state(event.Gateway.ID) == ledger.Retired {
		b.decide(event.Gateway.ID, false)
	}
	b.playedBuild.note(event)
}

func (b *earlierBuild) save(last bool) { must(b.t, b.outage.outage.Save(b.center.now, last)) }
