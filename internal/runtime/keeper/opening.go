package keeper

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// StartPatience is how long a start should wait for the data folder. The gateway then runs without, and takes it in once it answers.
const StartPatience = 2 * time.Second

type opening struct {
	// found is what has been read before the start.
	found legacy
	// loading: the stored record has yet to be read, so no list of the dark is complete.
	loading   bool
	remembers bool
	// answered: the folder has given its keyring, or is not to be used.
	answered bool
	// standInSeed: the core has been given a silent seed in place of none, until the folder has been read.
	standInSeed bool
}

// legacy is what an earlier run has left for the core. It is read in stages, what matters most first.
type legacy struct {
	stage stage
	// refused is why the folder may not be used.
	refused error

	peers   store.Peers
	keyring recalledKeyring

	fleet     gateway.FleetMemory
	roster    gateway.Roster
	rate      int
	leaves    gateway.LeafList
	hosting   gateway.HostSaved
	witnessed register.Witnessed
	checked   proof.Checked

	kept        map[skipplus.Range]time.Time
	retirements register.Table
	// recorded: the outage list has something. unfetched: the folder has never had the fleet's retirements.
	recorded, unfetched bool
}

type stage int

const (
	peersRead stage = iota + 1
	rosterRead
	recordRead
)

// Open must be the disk's first job. What it has not read by [Keeper.Inherit] is taken in later.
func (f *Folder) Open() {
	k := f.k
	var err error
	f.store, err = k.config.Open()
	if f.store == nil {
		f.handOver(legacy{refused: err})
		return
	}
	if err != nil {
		k.Health.Fail(store.PeersFile)
		k.log.Warn("cannot write the data folder: going on without", "error", err)
	}
	f.saver = store.Saver{Folder: f.store, Network: k.config.Network, Clock: k.config.Clock, Health: &k.Health}
	var l legacy
	for _, read := range []func(*legacy){f.readPeers, f.readRoster, f.readRecord} {
		read(&l)
		l.stage++
		f.handOver(l)
	}
	if err = f.countRun(); err != nil {
		k.log.Warn("cannot count this run", "error", err)
	}
}

func (f *Folder) readPeers(l *legacy) {
	var err error
	if l.peers, err = f.store.Load(); err != nil {
		f.k.log.Warn("the peers file is damaged: going on with what is left", "error", err, "peers", len(l.peers.All))
	} else {
		f.saver.Saved.Peers = l.peers
	}
	l.keyring = f.recallKeyring()
}

func (f *Folder) readRoster(l *legacy) {
	log, saved := f.k.log, &f.saver.Saved
	f.takeBackFiles(f.heritage().present.Tags)
	var err error
	if l.fleet, err = f.store.LoadFleet(); err != nil {
		log.Warn("the fleet's size is lost: going by the seeds until it has been counted again", "error", err)
	}
	if l.roster, err = f.store.LoadRoster(f.saver.Network); err != nil {
		log.Warn("the roster is lost: fetching it from the neighbors", "error", err)
	}
	l.rate, l.witnessed = f.store.LoadRate(), f.store.LoadSightings(f.saver.Clock)
	saved.Fleet, saved.Roster, saved.Rate = l.fleet, l.roster, l.rate
	otherNetwork := errors.Is(err, store.ErrForeignRoster)
	if otherNetwork {
		// The size names no network. Recalled, it would let this gateway found a fleet behind a silent seed. The next save clears it.
		l.fleet = gateway.FleetMemory{}
	}
	if l.leaves, err = f.saver.LoadLeafList(); err != nil {
		log.Warn("the list of leaves is damaged: fetching it from the neighbors", "error", err)
	}
	if l.hosting, err = f.store.LoadHosting(); err != nil {
		log.Warn("word of which leaves have lost this site is lost: waiting for the other site's", "error", err)
	}
	f.recallLeases(&l.hosting)
	l.checked = f.recallChecked()
	f.recallLineage(l, otherNetwork)
}

func (f *Folder) readRecord(l *legacy) {
	k := f.k
	l.retirements = f.recallRecord()
	h := f.heritage()
	if err := f.record.LoadInterim(h.lineage, h.doubt != nil, k.SetClock()); err != nil {
		k.log.Warn("cannot use the data folder's interim files", "error", err)
	}
	if f.holdBack(slices.Collect(l.retirements.All())) {
		l.retirements = register.Table{}
	}
	l.kept, l.recorded = k.Ledger.Kept(), !k.Ledger.Empty()
	l.unfetched = f.record.Unfetched(len(l.peers.All) > 0)
}

// handOver keeps a legacy for the start, or else gives it to the running gateway.
func (f *Folder) handOver(l legacy) {
	k, late := f.k, false
	k.driver.Hold(func() {
		late = k.started
		if !late {
			k.opening.found, k.opening.answered, k.checking = l, true, false
		}
	})
	if late {
		k.driver.Turn(func() { k.takeInLate(l) })
	}
}

// Refused returns why the gateway must not start with this folder, as far as that is known by now.
func (k *Keeper) Refused() error { return k.opening.found.refused }

// Inherit completes the settings of the first core. [Keeper.Start] must follow in the same turn.
func (k *Keeper) Inherit(config *gateway.Config) {
	l := k.opening.found
	// With no seed, it would take itself for a new fleet, and deny all the one that its disk knows of.
	k.opening.standInSeed = k.HasFolder() && l.stage < rosterRead && len(config.Seeds) == 0
	k.equip(config)
	if !k.HasFolder() {
		return
	}
	config.Retirements, config.Witnessed, config.Keyring = l.retirements, l.witnessed, l.keyring.Keyring
	k.inherit(config, l)
}

// equip adds what every core of a run gets.
func (k *Keeper) equip(config *gateway.Config) {
	config.Lineage, config.Keys = k.Heritage, k.usableKeys()
	if k.HasFolder() {
		config.Withholds = func() bool { return k.heritage.doubt != nil }
		config.ChecksRevocations = func() bool { return k.checking }
		config.KeyringUnread = func() bool { return !k.opening.answered }
	}
	if k.opening.standInSeed {
		config.Seeds = []netip.AddrPort{{}}
	}
}

// inherit adds what only a start can take in.
func (k *Keeper) inherit(config *gateway.Config, l legacy) {
	config.Remembered, config.Heard = slices.Concat(l.peers.All, config.Remembered), slices.Concat(l.peers.Heard, config.Heard)
	config.Fleet, config.Roster, config.MeasuredRate, config.Checked = l.fleet, l.roster, l.rate, l.checked
	if !l.leaves.Empty() {
		config.LeafList = l.leaves
	}
	handHosting(config, l.hosting)
	k.fleet, k.leafListSum = l.fleet, config.LeafList.Sum()
	k.opening.remembers = len(config.Remembered) > 0 || l.stage < rosterRead
	k.record(recorder.RosterLoaded{Roster: l.roster})
}

// Carry completes the settings of a core that is to replace the present one.
func (k *Keeper) Carry(config *gateway.Config) {
	core, role := k.driver.Core(), k.driver.Role()
	k.equip(config)
	_, hosting, _ := core.Hosting()
	handHosting(config, hosting)
	config.Keyring, config.Checked = core.Keyring(), core.Checked()
	config.Remembered, config.Heard, config.MeasuredRate = role.Remembered(), core.Heard(), role.OwnLink().MeasuredRate
	config.Fleet, config.Roster = core.Fleet(), core.Roster()
	config.Retirements, config.Witnessed, config.LeafList = core.Retirements(), core.Witnessed(), core.LeafList()
	if k.heritage.doubt != nil { // They may be another fleet's.
		config.Retirements, config.Witnessed, config.LeafList = register.Table{}, register.Witnessed{}, gateway.LeafList{}
	}
	k.leafListSum = config.LeafList.Sum()
}

// Start follows that of the first core.
func (k *Keeper) Start() {
	found := k.opening.found
	k.started, k.opening.found = true, legacy{}
	k.takeUpRecord(found)
	k.planRun()
}

// Loading reports whether the stored record has yet to be read.
func (k *Keeper) Loading() bool { return k.opening.loading }

// Remembers reports whether the data folder shows, or may show, that the gateway has been in a fleet.
func (k *Keeper) Remembers() bool { return k.opening.remembers }

// takeUpRecord goes on from the outage record once that has been read, and has the standing ranges watched in any case.
func (k *Keeper) takeUpRecord(l legacy) {
	k.dateRegister()
	if l.stage == recordRead {
		k.opening.loading = false
		k.record(recorder.RecordLoaded{Unfetched: l.unfetched})
		k.takeUpKept(l.kept)
		k.keepHosting(l.hosting)
		k.keepLeases(l.hosting)
		k.keepChecked()
		if d := k.heritage.doubt; d != nil {
			k.log.Info("the data folder was kept under another key or authority: asking the fleet whether it is theirs")
			k.checkFolder(d)
		}
	}
	if len(k.pictures.kept) > 0 || l.recorded {
		k.tendKept()
		k.record(recorder.ListChanged{})
	}
}

// takeInLate takes what a slow data folder yields after the start.
func (k *Keeper) takeInLate(l legacy) {
	switch {
	case k.closing:
	case l.refused != nil:
		k.opening.answered = true
		k.Health.Fail(store.PeersFile)
		k.log.Error("going on without the data folder", "error", l.refused)
	case l.stage == peersRead:
		k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
			core.Introduce(now, l.peers.All)
			core.RecallHeard(l.peers.Heard)
		})
		k.takeInKeyring(l.keyring)
	case l.stage == rosterRead:
		k.takeInRoster(l)
	default:
		k.takeUpRecord(l)
		k.record(recorder.FolderChanged{})
	}
}

// takeInRoster starts the core anew if its disk knows of gateways that it has not found, such as the dark.
func (k *Keeper) takeInRoster(l legacy) {
	k.fleet = cmp.Or(k.fleet, l.fleet)
	k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
		if k.opening.standInSeed {
			core.SetSeeds(now, nil)
		}
		core.RecallWitnessed(now, l.witnessed)
		core.RecallLeafList(now, l.leaves)
		core.RecallHosting(now, l.hosting)
		core.RecallChecked(l.checked)
	})
	k.opening.standInSeed = false
	if !k.leaving() && hasMore(l.roster, k.driver.Core().Roster()) {
		k.log.Info("the data folder has answered: joining again with what it knows")
		k.driver.Rejoin(func(config *gateway.Config) { k.inherit(config, l) })
	}
}

func hasMore(stored, found gateway.Roster) bool {
	for id := range stored.Known.Within(skipplus.WholeLine) {
		if !found.Known.Has(id) {
			return true
		}
	}
	return false
}
