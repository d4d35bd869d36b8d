package node

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// startPatience is how long a start waits for the data folder. The gateway then runs without, and takes it in once it answers.
const startPatience = 2 * time.Second

// legacy is what an earlier run has left for the core.
type legacy struct {
	peers     store.Peers
	fleet     gateway.FleetMemory
	roster    gateway.Roster
	rate      int
	leaves    gateway.LeafList
	keyring   gateway.Keyring
	witnessed register.Witnessed
	// read: all those files have been. Refused is why the folder may not be used.
	read    bool
	refused error

	// These come from the outage record.
	kept        map[skipplus.Range]time.Time
	retirements register.Table
	recalled    bool
	recorded    bool
	// unfetched: the folder has never had the fleet's retirements.
	unfetched bool
}

// openDisk returns what it has found by the end of its patience. Unless that is all, the rest comes through later.
func (n *Node) openDisk(dir string, skipLock bool) (found legacy, later <-chan legacy) {
	d := new(disk)
	d.fleet.Store(new(gateway.FleetMemory))
	n.disk = d
	n.memory.recalling.Store(true)

	const steps = 3
	progress := make(chan legacy, steps)
	d.mu.Lock()
	d.busySince.Store(int64(max(clock.Now(), 1)))
	go func() {
		defer close(progress)
		defer d.mu.Unlock()
		defer d.busySince.Store(0)
		n.readFolder(dir, skipLock, progress)
	}()
	for patience := time.After(startPatience); ; {
		select {
		case more, open := <-progress:
			if !open {
				return found, nil
			}
			found = more
		case <-patience:
			n.log.Warn("the data folder is slow to answer: starting without waiting for it", "folder", dir)
			return found, progress
		}
	}
}

// readFolder has the disk's turn. It reads what matters most first, and writes last.
func (n *Node) readFolder(dir string, skipLock bool, progress chan<- legacy) {
	d, open := n.disk, store.Open
	if skipLock {
		open = store.OpenUnlocked
	}
	var l legacy
	var err error
	if d.folder, err = open(dir); d.folder == nil {
		progress <- legacy{refused: err}
		return
	} else if err != nil {
		d.health.Fail(store.PeersFile)
		n.log.Warn("cannot write the data folder: going on without", "error", err)
	}
	d.saver = store.Saver{Folder: d.folder, Network: n.network, Clock: machineClock(), Health: &d.health}
	saved := &d.saver.Saved
	if l.peers, err = d.folder.Load(); err != nil {
		n.log.Warn("the peers file is damaged: going on with what is left", "error", err, "peers", len(l.peers.All))
	} else {
		saved.Peers = l.peers
	}
	l.keyring = n.recallKeyring()
	progress <- l

	present, _, _ := n.heritage.read()
	n.takeBackFiles(present.Tags)
	if l.fleet, err = d.folder.LoadFleet(); err != nil {
		n.log.Warn("the fleet's size is lost: going by the seeds until it has been counted again", "error", err)
	}
	if l.roster, err = d.folder.LoadRoster(n.network); err != nil {
		n.log.Warn("the roster is lost: fetching it from the neighbors", "error", err)
	}
	l.rate, l.witnessed, l.read = d.folder.LoadRate(), d.folder.LoadSightings(machineClock()), true
	saved.Fleet, saved.Roster, saved.Rate = l.fleet, l.roster, l.rate
	if errors.Is(err, store.ErrForeignRoster) {
		// The size names no network. Recalled, it would let this gateway found a fleet behind a silent seed. The next save clears it.
		l.fleet = gateway.FleetMemory{}
	}
	n.recallLineage(&l)
	l.leaves = n.recallLeafList()
	progress <- l

	l.retirements = n.recall()
	if n.recallInterim(); n.heritage.doubted() != nil {
		n.heritage.holdBack(slices.Collect(l.retirements.All())...)
		l.retirements = register.Table{}
	}
	l.kept, l.recalled, l.recorded = n.memory.ledger.Kept(), true, !n.memory.ledger.Empty()
	l.unfetched = d.record.Unfetched(len(l.peers.All) > 0)
	progress <- l

	if err = d.countRun(); err != nil {
		n.log.Warn("cannot count this run", "error", err)
	}
}

// inherit puts a legacy into the settings of a core that is about to start.
func (n *Node) inherit(core *gateway.Config, l legacy) {
	if n.disk == nil {
		return
	}
	core.Remembered, core.Heard = l.peers.All, l.peers.Heard
	core.Fleet, core.Roster, core.MeasuredRate, core.LeafList = l.fleet, l.roster, l.rate, l.leaves
	core.Retirements, core.Witnessed, core.Keyring = l.retirements, l.witnessed, l.keyring
	core.Withholds = func() bool { return n.heritage.doubted() != nil }
	n.disk.fleet.Store(new(l.fleet))
	n.record(recorder.RosterLoaded{Roster: l.roster})
	n.remembers = len(l.peers.All) > 0 || !l.read
	// With no seed, it would take itself for a new fleet, and deny all the one that its disk knows of.
	if !l.read && len(core.Seeds) == 0 {
		core.Seeds = []netip.AddrPort{{}}
	}
}

// Recalling reports whether the stored record has yet to be read.
func (n *Node) Recalling() bool { return n.memory.recalling.Load() }

// Remembers reports whether the gateway's data folder shows, or may show, that it has been in a fleet.
func (n *Node) Remembers() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.remembers
}

// takeUpRecord goes on from the outage record once that has been read, and has the standing ranges watched in any case.
func (n *Node) takeUpRecord(l legacy) {
	if n.dateRegister(); l.recalled {
		n.memory.recalling.Store(false)
		n.record(recorder.RecordLoaded{Unfetched: l.unfetched})
		n.takeUpKept(l.kept)
		if d := n.heritage.doubted(); d != nil {
			n.log.Info("the data folder was kept under another key or authority: asking the fleet whether it is theirs")
			go n.checkFolder(d)
		}
	}
	if len(n.memory.kept) > 0 || l.recorded {
		n.tendKept()
		n.record(recorder.ListChanged{})
	}
}

// awaitLegacy takes in what a slow data folder yields after the start.
func (n *Node) awaitLegacy(later <-chan legacy, seedless bool) {
	for l := range later {
		n.call(func() {
			switch {
			case n.closing:
			case l.refused != nil:
				n.disk.health.Fail(store.PeersFile)
				n.log.Error("going on without the data folder", "error", l.refused)
			case l.recalled:
				n.takeUpRecord(l)
				n.record(recorder.FolderChanged{})
			case !l.read:
				n.core.Introduce(n.now, l.peers.All)
				n.core.RecallHeard(l.peers.Heard)
				n.core.RecallKeyring(n.now, l.keyring)
			default:
				n.takeInLate(l, seedless)
			}
		})
	}
}

// takeInLate starts the core anew if its disk knows of gateways that it has not found, such as the dark. Only a start can take that in.
func (n *Node) takeInLate(l legacy, seedless bool) {
	if seedless {
		n.coreConfig.Seeds = nil
		n.core.SetSeeds(n.now, nil)
	}
	if n.disk.fleetMemory() == (gateway.FleetMemory{}) {
		n.disk.fleet.Store(new(l.fleet))
	}
	n.core.RecallWitnessed(n.now, l.witnessed)
	n.core.RecallLeafList(n.now, l.leaves)
	if n.rejoin != nil || !hasMore(l.roster, n.core.Roster()) {
		return
	}
	n.log.Info("the data folder has answered: joining again with what it knows")
	config := n.coreConfig
	l.peers.All = slices.Concat(l.peers.All, n.core.Remembered())
	n.inherit(&config, l)
	n.joinAnew(config)
}

// joinAnew ends all requests, and replaces the core.
func (n *Node) joinAnew(config gateway.Config) {
	n.waiting.dismissAll(search.ReasonStopping)
	if n.seen.joined {
		n.seen.joined = false
		n.publish(Observation{Kind: Unjoined})
	}
	n.replaceCore(config)
}

func hasMore(stored, found gateway.Roster) bool {
	for id := range stored.Known.Within(skipplus.WholeLine) {
		if !found.Known.Has(id) {
			return true
		}
	}
	return false
}
