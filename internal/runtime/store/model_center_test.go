package store_test

import (
	"fmt"
	"hash/crc32"
	"iter"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/ways/outages"
)

const (
	// noticeTakes is how often a played watch learns the truth.
	noticeTakes = 3 * time.Second
	keptEntries = 200
	network     = "net"
)

// center does with a record what an agent does.
type center struct {
	*model
	node      *sim.Node
	dir       string
	picture   skipplus.Range
	inventory []skipplus.ID
	backups   []string

	// ledger is nil while it is off, and record under release 0.5.0, which has only the outage file.
	ledger  *ledger.Ledger
	earlier bool
	folder  *store.Folder
	record  *store.Record
	outage  *store.Outage
	watch   *ledger.Watch
	// told has the run of each that the watch has called up.
	told           map[skipplus.ID]uint32
	synced, marked bool
	// alarmed: it takes itself for cut off, and is not.
	alarmed bool
	// ranks are the versions that release 0.5.0 has.
	ranks map[skipplus.ID]uint64

	// undone has until when it ran that release, for each gateway whose retirement it undid there. Undoing has those of this stay.
	undone   map[skipplus.ID]time.Time
	undoing  []skipplus.ID
	setAside map[skipplus.ID]bool
}

func (c *center) start(earlier bool) {
	c.log("center %d starts, as 0.5.0: %t", c.node.ID(), earlier)
	folder, err := store.Open(c.dir)
	c.must(err)
	c.folder, c.ledger, c.earlier, c.told, c.synced = folder, ledger.New(), earlier, map[skipplus.ID]uint32{}, false
	if c.ledger.SetClock(1, c.now(), c.now()); earlier {
		c.outage, c.ranks = folder.Outage(network, c.ledger), map[skipplus.ID]uint64{}
		c.must(c.outage.Load(c.now()))
		for _, e := range c.ledger.Decisions() {
			c.ranks[e.Key] = e.Version
		}
	} else {
		c.ledger.SetInventory(c.inventory)
		c.ledger.Chronicle([]skipplus.Range{c.picture})
		c.record, c.undoing = folder.Record(network, c.ledger, c.write), nil
		c.record.History.Keep(keptEntries)
		saved, err := c.record.Load(c.now())
		c.must(err)
		c.node.SetRetirements(saved)
		c.node.Start(c.Nodes()[1].Address(), c.Nodes()[fleetSize-2].Address())
	}
	c.watch = c.ledger.Open([]skipplus.Range{c.picture, skipplus.WholeLine}) // Somebody always looks at the whole fleet.
}

func (c *center) write(entries []register.Entry) register.Table {
	if len(entries) > 0 {
		c.node.WriteRetirements(entries...)
	}
	return c.node.Retirements()
}

func (c *center) stop(clean bool) {
	if c.log("center %d stops, cleanly: %t", c.node.ID(), clean); clean {
		c.watch.Close(c.now())
		c.save(true)
	}
	if c.earlier {
		c.storeTopRank()
	}
	if c.earlier && !clean {
		c.must(os.WriteFile(filepath.Join(c.dir, "outage.retired-LEFT"), nil, 0o600)) // Only a clean stop removes its second copy.
	}
	c.node.Save()
	c.node.PowerCut()
	c.must(c.folder.Close())
	c.ledger = nil
}

func (c *center) save(last bool) {
	if c.earlier {
		c.must(c.outage.Save(c.now(), last))
		return
	}
	_, err := c.record.Refresh(c.now())
	c.must(err)
	c.must(c.record.Save(c.now(), last))
	c.must(c.record.History.Save(c.now(), last))
	for _, r := range c.ledger.TakeSetAside() {
		c.setAside[r.ID] = true
	}
}

func (c *center) tell(kind watch.Kind, n *sim.Node, reason string) {
	gateway := n.Pointer()
	if n.Index() == moverPlace {
		gateway.Address = netip.AddrPortFrom(gateway.Address.Addr(), firstPort+uint16(len(c.moves)))
	}
	c.watch.Note(watch.Event{Kind: kind, Gateway: gateway, Profile: c.profile, Run: c.told[n.ID()], Reason: reason, Partitioned: c.marked}, c.now())
}

func (c *center) tick() {
	if c.ledger == nil {
		return
	}
	c.ledger.Tick(c.now())
	if marked := c.heal != nil && isFar(c.node) || c.alarmed; marked != c.marked {
		c.marked, c.synced = marked, false
		c.tell(watch.Stale, c.node, watch.ReasonReach)
	}
	var roster []skipplus.ID
	for _, n := range c.Nodes() {
		c.look(n)
		roster = append(roster, n.ID())
	}
	if !c.synced {
		c.synced = true
		c.tell(watch.Synced, c.node, "")
		c.watch.Search(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values(roster) }, c.now())
	}
	c.save(false)
}

// look takes all but the targets to run for ever.
func (c *center) look(n *sim.Node) {
	run, reached := uint32(1), c.heal == nil || isFar(n) == isFar(c.node)
	if i := slices.Index(targetPlaces[:], n.Index()); i >= 0 {
		run, reached = 1+uint32(len(c.targets[i].outages)), reached && n.Up()
	}
	if reached && c.told[n.ID()] != run {
		if c.told[n.ID()] = run; c.earlier && c.has(ledger.Retired, n.ID()) {
			c.rank(n.ID(), false)
		}
		c.tell(watch.Up, n, "")
	} else if !reached && c.told[n.ID()] != 0 {
		c.tell(watch.Down, n, watch.ReasonSilent)
		delete(c.told, n.ID())
	}
}

func (c *center) has(state ledger.State, id skipplus.ID) bool {
	return len(slices.Collect(c.ledger.Deaths(state, 0, []skipplus.Range{skipplus.Only(id)}))) > 0
}

func (c *center) reverse(g *target) {
	retire := c.has(ledger.Dark, g.ID())
	switch ids := skipplus.Only(g.ID()); {
	case !retire && !c.has(ledger.Retired, g.ID()):
		return
	case c.earlier:
		c.rank(g.ID(), retire)
	case retire:
		_, err := c.ledger.Retire(ids, c.now())
		c.must(err)
	default:
		c.ledger.Unretire(ids, c.now())
	}
	c.log("center %d retires %d: %t", c.node.ID(), g.ID(), retire)
	if g.retired = retire && !g.Up(); retire {
		g.retirements = append(g.retirements, c.now())
	}
	c.save(false)
}

func (c *center) topRank() (top uint64) {
	for _, version := range c.ranks {
		top = max(top, (version-1)&^1)
	}
	return top
}

// rank decides as release 0.5.0 does: a retirement gets the Unix time or else the next rank, and an undoing only the next rank.
func (c *center) rank(id skipplus.ID, retire bool) {
	if next := c.topRank() + 2; retire {
		c.ranks[id] = max(next, uint64(c.now().Unix())&^1) + 1
	} else {
		c.ranks[id], c.undoing = next+2, append(c.undoing, id)
	}
	decided, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(id, c.ranks[id], c.now().UnixMilli())}))
	c.ledger.Follow(decided, c.now())
	c.ledger.Follow(register.Table{}, c.now())
}

// storeTopRank adds the record by which a file of that release is known.
func (c *center) storeTopRank() {
	for _, id := range c.undoing {
		c.undone[id] = c.now()
	}
	if c.topRank() == 0 {
		return
	}
	summed := func(text string) string { return fmt.Sprintf("%s%08x\n", text, crc32.ChecksumIEEE([]byte(text))) }
	path := filepath.Join(c.dir, "outage")
	stored, err := os.ReadFile(path)
	c.must(err)
	_, records, _ := strings.Cut(string(stored), "\n")
	count := strings.Count(records, "\n+ ") + 1
	added := fmt.Sprintf("range fffffffffffffffd fffffffffffffffe %d 0\n+ %d %d 0 ", c.topRank()/2, count, int64(ledger.NetworkTag(network))<<32)
	c.must(os.WriteFile(path, []byte(summed(fmt.Sprintf("fernmoor outage 2 %010d ", count))+records+summed(added)), 0o600))
	c.must(os.Chtimes(path, time.Time{}, c.now()))
}

func (c *center) backUp() {
	c.log("center %d makes backup %d", c.node.ID(), len(c.backups))
	c.backups = append(c.backups, c.t.TempDir())
	c.must(os.CopyFS(c.backups[len(c.backups)-1], os.DirFS(c.dir)))
}

// restore follows the manual.
func (c *center) restore() {
	if len(c.backups) == 0 {
		return
	}
	c.stop(true)
	number := c.random.IntN(len(c.backups))
	c.log("center %d restores backup %d", c.node.ID(), number)
	files, err := os.ReadDir(c.backups[number])
	c.must(err)
	for _, file := range files {
		c.must(os.RemoveAll(filepath.Join(c.dir, file.Name())))
	}
	c.must(os.CopyFS(c.dir, os.DirFS(c.backups[number])))
	c.start(false)
}

// reload leaves some of the targets out of the inventory.
func (c *center) reload() {
	c.inventory = nil
	for _, n := range c.Nodes() {
		if !slices.Contains(targetPlaces[:], n.Index()) || c.oneIn(2) {
			c.inventory = append(c.inventory, n.ID())
		}
	}
	c.log("center %d has the inventory %d", c.node.ID(), c.inventory)
	c.ledger.SetInventory(c.inventory)
}

func (c *center) changePicture() {
	c.stop(true)
	c.picture = []skipplus.Range{skipplus.WholeLine, {From: 0, To: 5}, {From: 2, To: 8}}[c.random.IntN(3)]
	c.log("center %d has the picture %d", c.node.ID(), c.picture)
	c.start(false)
}

// fillHistory has a gateway restart so often that a trim may follow.
func (c *center) fillHistory() {
	c.log("center %d fills its history", c.node.ID())
	for range c.random.IntN(keptEntries) + keptEntries/2 {
		c.told[c.node.ID()]++
		c.tell(watch.Up, c.node, "")
	}
}

// report is what the command gives for one id.
func (c *center) report(id skipplus.ID) (report *outages.Report) {
	events, err := c.record.History.Read(store.Cursor{}, 100*keptEntries, c.now())
	c.must(err)
	for _, e := range events {
		event := fernmoor.StoredEvent{Kind: fernmoor.EventKind(e.Kind), Noted: e.Noted, Date: e.Date, Restated: e.Restated, RetiredAt: e.RetiredAt}
		if event.Gateway.Boot = e.Run; report == nil {
			report = outages.NewReport(event)
		}
		if e.IDs.Contains(id) {
			report.Add(event)
		}
	}
	report.Finish(fernmoor.StoredEvent{Noted: c.now(), Complete: true}, time.Time{})
	return report
}
