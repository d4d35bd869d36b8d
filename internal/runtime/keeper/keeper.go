package keeper

import (
	"cmp"
	"crypto/x509"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// HungAfter is how long a write may take before the disk counts as failing.
const HungAfter = 10 * time.Second

var (
	// ErrStopping says that the gateway has stopped, or is stopping.
	ErrStopping = watches.ErrStopping
	// ErrHung says that a write has taken too long. Nothing can interrupt it, so it goes on.
	ErrHung = errors.New("the data folder's disk does not answer")
)

// Config makes a keeper.
type Config struct {
	ID      skipplus.ID
	Network string
	Keys    []wire.Key
	// Credentials is nil in a fleet with only a key. A turn may replace it.
	Credentials *credential.Credentials
	// Center says that the gateway asks about so many others that their checked certificates are worth keeping.
	Center bool
	// Seeds are as the settings give them.
	Seeds []string
	// Picture and Inventory say what is watched for as long as the gateway runs, and who is expected there.
	Picture   []skipplus.Range
	Inventory []skipplus.ID

	// Open is nil without a data folder. It is called once, in the disk's turn, and is like [store.Open].
	Open func() (*store.Folder, error)
	// Shared says that others may change that folder, as by a late mount or a restore.
	Shared bool
	// HistoryGrown is called in the disk's turn, when the history has another newest event.
	HistoryGrown func()

	// Boot tells this boot of the machine from others, for the outage list. Clock does so for the sightings.
	Boot   uint32
	Clock  store.MachineClock
	Random *rand.Rand
	Log    *slog.Logger

	// Unless they are zero, these replace HungAfter, SteadyRun and [store.KeptEntries], for tests.
	HungAfter, SteadyRun time.Duration
	KeptEvents           uint64
}

// Keeper is the half that is used in the gateway's turns. The methods that are called outside them say so.
type Keeper struct {
	// Ledger may be locked for long, so in a turn it is reached only through Watches.
	Ledger  *ledger.Ledger
	Watches *watches.Set
	Folder  *Folder
	// Health may be used at any time.
	Health store.Health

	// revokers are all that the gateway has trusted.
	revokers []*x509.Certificate

	config   Config
	driver   Driver
	log      *slog.Logger
	recorder *recorder.Recorder
	timers   timers
	requests []request

	// It has started once it has a core, and is closing from its goodbye until it has stopped.
	started, closing, stopped bool
	opening                   opening
	heritage                  heritage
	pictures                  pictures
	saves                     saves

	checked savedChecked

	// keys are the key file's. keysEnded is known long before many revocations have been checked.
	keys      []wire.Key
	keysEnded bool
	// checking: the disk has revocations, which the core has yet to get.
	checking bool
	// fleet is the latest word on the fleet's size.
	fleet gateway.FleetMemory
	// leafListSum is that of the core's list of leaves, when last noticed.
	leafListSum uint32
	looping     bool
	// asking: the ledger's doubted ids are being looked up.
	asking bool
}

// request is an operator's that is under way.
type request interface {
	// stop ends it as soon as its answer is known. That is at once, unless a change is just being made.
	stop()
}

// New returns one that has read nothing. [Keeper.Open] comes next.
func New(config Config, driver Driver) *Keeper {
	config.HungAfter, config.SteadyRun = cmp.Or(config.HungAfter, HungAfter), cmp.Or(config.SteadyRun, SteadyRun)
	k := &Keeper{Ledger: ledger.New(), config: config, driver: driver, log: config.Log, keys: config.Keys}
	k.Watches = watches.NewSet(driver, k.Ledger)
	k.Folder = &Folder{k: k}
	k.timers.wakeAt = base.Never
	k.heritage.present = store.Lineage{Tags: k.tags(), Seeds: sumOfSeeds(config.Seeds)}
	k.recorder = recorder.New(recorder.Config{
		Host: (*host)(k), Random: config.Random, HasFolder: k.HasFolder(), Shared: k.HasFolder() && config.Shared,
	})
	k.SetClock()
	k.keepStanding(config.Picture, config.Inventory)
	if k.HasFolder() {
		k.Ledger.Chronicle(k.pictures.standing)
		k.opening.loading = true
	}
	return k
}

// HasFolder may be called at any time.
func (k *Keeper) HasFolder() bool { return k.config.Open != nil }

// host is the gateway as the recorder sees it.
type host Keeper

func (h *host) Core() *gateway.Gateway { return h.driver.Core() }

func (h *host) Situation() recorder.Situation {
	s := h.driver.Situation()
	s.Loading, s.Remembers, s.Inventoried = h.opening.loading, h.opening.remembers, h.pictures.inventoried
	if d := h.heritage.doubt; d != nil {
		s.Doubted = &recorder.Doubted{Roster: d.roster, Retirements: d.retirements}
	}
	return s
}

// leaving reports whether the gateway has said goodbye, for good or in a last gasp.
func (k *Keeper) leaving() bool { return k.driver.Situation().Leaving }

func (k *Keeper) status() gateway.Status {
	status := k.driver.Role().Status(k.driver.Clock())
	status.Joined = status.Joined && !k.leaving()
	return status
}

func (k *Keeper) record(in recorder.Input) {
	k.recorder.Step(k.driver.Clock(), in)
	k.wakeBy(k.recorder.WakeAt())
}

// report is record from outside a turn.
func (k *Keeper) report(in recorder.Input) { k.driver.Turn(func() { k.record(in) }) }

// Run does all that is due.
func (k *Keeper) Run() {
	now := k.driver.Clock()
	k.ringTimers(now)
	ready := k.recorder.Ready(now)
	if ready.SavePeers {
		k.savePeers()
	}
	if ready.Sightings != nil {
		k.saveSightings(ready.Sightings)
	}
	if ready.Tick != nil {
		k.beginTick(*ready.Tick)
	}
	if save := ready.SaveRecord; save != nil {
		k.driver.Write(func() { _ = k.Folder.saveRecord(*save, false, nil) }) // It is logged.
	}
	k.planRun()
}

// Notice takes in an event of the core, which may be in the middle of a call.
func (k *Keeper) Notice(event base.Event) {
	if event.Kind != base.EventRegisterChanged {
		k.record(recorder.Event(event))
		return
	}
	k.noticeRegister()
	k.noticeLeafList()
	k.noticeKeyring(recorder.FirstSavePause)
}

// NoticeFleet follows each turn of the core, which has no event for a new count.
func (k *Keeper) NoticeFleet() {
	fleet := k.driver.Core().Fleet()
	if k.HasFolder() && fleet != (gateway.FleetMemory{}) && fleet != k.fleet {
		k.fleet = fleet
		k.record(recorder.Resized{})
	}
}

// Hung reports whether a write has taken too long. It may be called at any time.
func (k *Keeper) Hung() bool {
	since := k.driver.BusySince()
	return k.HasFolder() && since != 0 && k.driver.Clock()-since > k.config.HungAfter
}

// CannotSave reports whether a write hangs, or a file could not be written when that was last tried.
func (k *Keeper) CannotSave() bool { return k.Health.Failing(store.AnyFile) || k.Hung() }

// Leave comes just before the core's goodbye in a clean stop, which ends with [Keeper.Stop] and [Folder.SaveLast].
func (k *Keeper) Leave() {
	k.saves.last, k.saves.checked = k.snapshot(), k.checkedToSave(true)
	k.saves.leases = k.lastLeasesToSave()
	k.closing = true
	k.stopRequests()
	k.Watches.EndAll()
}

// Stop comes after the last turn, under the driver's mutex. [Folder.Close] must follow.
func (k *Keeper) Stop() {
	k.closing, k.stopped = true, true
	k.stopRequests()
	k.Watches.EndAll()
}

func (k *Keeper) stopRequests() {
	for _, r := range slices.Clone(k.requests) {
		r.stop()
	}
}

func (k *Keeper) dropRequest(r request) {
	k.requests = slices.DeleteFunc(k.requests, func(other request) bool { return other == r })
}
