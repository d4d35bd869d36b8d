package node

import (
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A folder that was kept under none of the present keys and authorities may be a bench's, or may only have missed a rotation.
// Until a check has shown which, it is in doubt: this gateway's own lists go by it, but it and the fleet get nothing of each other.

// heritage is which fleet the data folder is of. No other mutex may be taken under its own.
type heritage struct {
	mu sync.Mutex
	// present is that of the settings, and lineage has the earlier ones too.
	present, lineage store.Lineage
	doubt            *doubt
}

// doubt is what a folder in doubt holds.
type doubt struct {
	lineage   store.Lineage
	roster    gateway.Roster
	witnessed register.Witnessed
	// size is its fleet's, or zero if that was never counted.
	size int
	// stayed: it had counted a fleet, with the seeds that the gateway still has.
	stayed bool
	// strayed: the record has what was seen in a fleet that the gateway has left again.
	strayed bool
	// retirements are under the heritage's mutex.
	retirements register.Table
}

func (d *doubt) again() *doubt {
	return &doubt{lineage: d.lineage, roster: d.roster, witnessed: d.witnessed, size: d.size, stayed: d.stayed}
}

func sumOfSeeds(seeds []string) uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(slices.Sorted(slices.Values(seeds)), " ")))
}

func (n *Node) tags() (tags []uint32) {
	for _, key := range n.keys {
		tags = append(tags, wire.KeyFingerprint(key))
	}
	if n.credentials != nil {
		tags = append(tags, n.credentials.Trust.Tags()...)
	}
	return tags
}

// noteKeys follows a change of the keys. One that keeps none of the old is no rotation: it puts the folder in doubt, as a start would.
func (n *Node) noteKeys() {
	h := &n.heritage
	present, lineage, before := h.read()
	present.Tags = n.tags()
	roster, d := n.core.Roster(), before
	inFleet := roster.Known.Len() > 1
	switch {
	case len(lineage.Tags) == 0:
	case lineage.Has(present.Tags) || n.Recalling() || n.closing || n.rejoin != nil:
	case before == nil && !inFleet:
		lineage = present // The old keys were no fleet's that it can vouch for.
	case before == nil:
		size := n.disk.fleetMemory().Size
		d = &doubt{lineage: lineage, roster: roster, size: size, stayed: size > 0, witnessed: n.core.Witnessed()}
	default:
		d = before.again()
		d.strayed = before.strayed || inFleet
	}
	h.mu.Lock()
	if h.present = present; d != before {
		if d.retirements = n.core.Retirements(); before != nil {
			d.retirements = before.retirements
		}
		h.lineage, h.doubt = present, d
	} else if len(h.lineage.Tags) > 0 {
		if len(lineage.Tags) == 0 { // The folder has just been read.
			lineage = h.lineage
		}
		h.lineage = lineage.Then(present)
	}
	h.mu.Unlock()
	if d == before {
		return
	}
	if inFleet {
		n.joinInDoubt(n.core.Fleet())
	}
	go n.reopen(d)
}

func (n *Node) joinInDoubt(fleet gateway.FleetMemory) {
	config := n.coreConfig
	config.Remembered, config.Fleet, config.Roster = n.core.Remembered(), fleet, n.rosterOfOne()
	config.MeasuredRate = n.core.OwnLink().MeasuredRate
	n.joinAnew(config)
}

// reopen does with the folder what a start under the new keys would, until that works.
func (n *Node) reopen(d *doubt) {
	present, _, _ := n.heritage.read()
	for ; n.turn(func() {}); time.Sleep(recorder.OpenCheckPause) {
		returned := false
		err := n.disk.write(func(folder *store.Folder) error {
			returned = !d.lineage.Has(present.Tags) && folder.HasPutAside(present.Tags)
			return nil
		})
		switch {
		case returned:
			err = n.rejectFolder(d, present.Tags)
		case d.strayed:
			err = n.dropInterim(d)
		default:
			n.checkFolder(d)
		}
		if err == nil {
			return
		}
	}
}

// rosterOfOne tells a core that it has been in a fleet, and no more.
func (n *Node) rosterOfOne() (r gateway.Roster) {
	r.Known, _ = r.Known.With(n.id)
	r.Renewed = r.Known
	return r
}

func (h *heritage) read() (present, lineage store.Lineage, _ *doubt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.present, h.lineage, h.doubt
}

// doubted returns nil unless the folder is in doubt.
func (h *heritage) doubted() *doubt {
	_, _, d := h.read()
	return d
}

// describeHeritage is for the core. Without a folder it names no tags, since the gateway cannot know what it has had.
func (n *Node) describeHeritage() (tags []uint32, displaced bool) {
	_, lineage, d := n.heritage.read()
	return lineage.Tags, d != nil && !d.stayed
}

// takeBackFiles has the disk's turn.
func (n *Node) takeBackFiles(tags []uint32) {
	present, _, _ := n.heritage.read()
	if err := errors.Join(n.disk.folder.TakeBack(tags), n.disk.folder.SortRetirements(present)); err != nil {
		n.log.Warn("cannot sort the files of this fleet from another's", "error", err)
	}
}

// recallLineage has the disk's turn. It holds back the legacy's roster if the folder is in doubt.
func (n *Node) recallLineage(l *legacy) {
	h, stored := &n.heritage, n.disk.folder.LoadLineage()
	n.disk.saver.Saved.Lineage = stored
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(stored.Tags) == 0 || stored.Has(h.present.Tags) || l.roster.Known.Len() <= 1 {
		h.lineage = stored.Then(h.present)
		return
	}
	h.lineage, h.doubt = h.present, &doubt{lineage: stored, roster: l.roster, size: l.fleet.Size, stayed: l.fleet.Size > 0 && stored.Seeds == h.present.Seeds}
	h.doubt.witnessed, l.witnessed = l.witnessed, register.Witnessed{}
	if l.roster = n.disk.folder.LoadInterimRoster(n.network, h.present); l.roster.Known.Len() == 0 && h.doubt.roster.Known.Has(n.id) {
		l.roster = n.rosterOfOne()
	}
}

// recallInterim follows recall.
func (n *Node) recallInterim() {
	_, lineage, d := n.heritage.read()
	if err := n.disk.record.LoadInterim(lineage, d != nil, n.setClock()); err != nil {
		n.log.Warn("cannot use the data folder's interim files", "error", err)
	}
}

// followDoubt comes before a save of the record, and has the disk's turn.
func (n *Node) followDoubt() error {
	switch _, lineage, d := n.heritage.read(); {
	case d == nil:
		return n.disk.record.Accept()
	case !n.disk.record.InInterim():
		return n.disk.record.LoadInterim(lineage, true, n.setClock())
	}
	return nil
}

// holdBack merges entries into the retirements of a folder in doubt, and returns those. It reports false of any other folder.
func (h *heritage) holdBack(entries ...register.Entry) (table register.Table, held bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.doubt == nil {
		return table, false
	}
	copies := make([]register.Entry, len(entries))
	for i, e := range entries {
		copies[i] = register.Copied(e)
	}
	h.doubt.retirements, _ = h.doubt.retirements.With(slices.Values(copies))
	return h.doubt.retirements, true
}

// retirements returns those that the record goes by, under the node's mutex.
func (n *Node) retirements() register.Table {
	if table, held := n.heritage.holdBack(); held {
		return table
	}
	return n.core.Retirements()
}

// acceptFolder ends a doubt, unless another has replaced it, and gives the fleet what the folder holds.
func (n *Node) acceptFolder(d *doubt) {
	n.call(func() {
		h := &n.heritage
		if h.doubted() != d {
			return
		}
		h.mu.Lock()
		h.lineage, h.doubt = d.lineage.Then(h.present), nil
		h.mu.Unlock()
		n.core.AdoptRoster(n.now, d.roster)
		n.core.RecallWitnessed(n.now, d.witnessed)
		n.core.WriteRetirements(n.now, slices.Collect(d.retirements.All())...)
		n.record(recorder.ExpectedChanged{})
		n.noticeRegister()
		n.record(recorder.FolderChanged{})
	})
}

// takeBackStrays follows acceptFolder. The next save reads them.
func (n *Node) takeBackStrays() {
	_, lineage, _ := n.heritage.read()
	// The next start tries again.
	_ = n.disk.write(func(folder *store.Folder) error { return folder.SortRetirements(lineage) })
	n.report(recorder.ListChanged{})
}

// rejectFolder puts the files aside, and goes on with any that were put aside under one of the fleet's tags, or else with none.
func (n *Node) rejectFolder(foreign *doubt, fleetTags []uint32) error {
	d := n.disk
	return d.write(func(folder *store.Folder) error {
		if n.heritage.doubted() != foreign {
			return nil
		}
		if err := folder.PutAside(foreign.lineage); err != nil {
			return err
		}
		n.log.Warn("the data folder was kept in another fleet, as on a test bench: its roster, record and retirements are set aside as former-*")
		n.takeBackFiles(fleetTags)
		next := &doubt{lineage: folder.LoadLineage(), witnessed: folder.LoadSightings(machineClock())}
		next.roster, _ = folder.LoadRoster(n.network) // The fleet's is at hand.
		saved := &d.saver.Saved
		saved.Fleet, saved.Roster, saved.Lineage = gateway.FleetMemory{}, gateway.Roster{}, store.Lineage{}
		fleet, _ := folder.LoadFleet() // It can be counted again.
		n.call(func() {
			// Back under those files' own key, it must not expect the size of the fleet that it has left.
			if next.lineage.Has(n.tags()) && !n.closing && n.rejoin == nil {
				d.fleet.Store(&fleet)
				n.joinInDoubt(fleet)
			}
		})
		n.recallAnew(next)
		n.acceptFolder(next)
		return nil
	})
}

// dropInterim goes back to the record as the folder had it, and has that checked.
func (n *Node) dropInterim(strayed *doubt) error {
	return n.disk.write(func(folder *store.Folder) error {
		if n.heritage.doubted() != strayed {
			return nil
		}
		if err := folder.DropInterim(); err != nil {
			return err
		}
		next := strayed.again()
		n.recallAnew(next)
		go n.checkFolder(next)
		return nil
	})
}

// recallAnew has the disk's turn. All watches end, since they are entered in the old record.
func (n *Node) recallAnew(next *doubt) {
	m, h := &n.memory, &n.heritage
	forget := func() {
		n.closeFeeds()
		m.scribe.post(m.ledger.Forget)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.doubt = next
	}
	if !n.call(forget) {
		n.mu.Lock() // The last save is still to come.
		forget()
		n.mu.Unlock()
	}
	m.scribe.flush()
	h.holdBack(slices.Collect(n.recall().All())...)
	n.disk.wakeReaders()
}

func (n *Node) closeFeeds() {
	for f := range n.feeds.open {
		f.close()
	}
}
