package node

import (
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A folder that was kept under none of the present keys and authorities may be a bench's, or may only have missed a rotation.
// Until a hearing has shown which, it is in doubt: this gateway's own lists go by it, but it and the fleet get nothing of each other.

// heritage is which fleet the data folder is of. No other mutex may be taken under its own.
type heritage struct {
	mu sync.Mutex
	// present is that of the settings, and lineage has the earlier ones too.
	present, lineage store.Lineage
	doubt            *doubt
}

// doubt is what a folder in doubt holds.
type doubt struct {
	lineage store.Lineage
	roster  gateway.Roster
	// size is its fleet's, or zero if that was never counted.
	size int
	// stayed: it had counted a fleet, with the seeds that the gateway still has.
	stayed bool
	// retirements are under the heritage's mutex.
	retirements register.Table
}

func sumOfSeeds(seeds []string) uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(slices.Sorted(slices.Values(seeds)), " ")))
}

// noteKeys follows the start, and any change of the keys.
func (n *Node) noteKeys() {
	var tags []uint32
	for _, key := range n.keys {
		tags = append(tags, wire.KeyFingerprint(key))
	}
	if n.credentials != nil {
		tags = append(tags, n.credentials.Trust.Tags()...)
	}
	h := &n.heritage
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.present.Tags = tags; len(h.lineage.Tags) > 0 {
		h.lineage = h.lineage.Then(h.present)
	}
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
	if err := n.disk.folder.TakeBack(tags); err != nil {
		n.log.Warn("cannot take back the files that were set aside for this fleet", "error", err)
	}
}

// recallLineage has the disk's turn. It holds back the legacy's roster if the folder is in doubt.
func (n *Node) recallLineage(l *legacy) {
	h, stored := &n.heritage, n.disk.folder.LoadLineage()
	n.disk.savedLineage = stored
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(stored.Tags) == 0 || stored.Has(h.present.Tags) || l.roster.Known.Len() <= 1 {
		h.lineage = stored.Then(h.present)
		return
	}
	h.lineage, h.doubt = h.present, &doubt{lineage: stored, roster: l.roster, size: l.fleet.Size, stayed: l.fleet.Size > 0 && stored.Seeds == h.present.Seeds}
	// Its own id tells the core that it has been in a fleet.
	if l.roster = n.disk.folder.LoadInterimRoster(n.network, h.present); l.roster.Known.Len() == 0 && h.doubt.roster.Known.Has(n.id) {
		l.roster.Known, _ = l.roster.Known.With(n.id)
		l.roster.Renewed = l.roster.Known
	}
}

// recallInterim follows recall.
func (n *Node) recallInterim() {
	_, lineage, d := n.heritage.read()
	if err := n.disk.record.LoadInterim(lineage, d != nil, n.setClock()); err != nil {
		n.log.Warn("cannot use the data folder's interim files", "error", err)
	}
}

// acceptInterim has the disk's turn.
func (n *Node) acceptInterim() error {
	if n.heritage.doubted() != nil {
		return nil
	}
	return n.disk.record.Accept()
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

// acceptFolder ends the doubt, and gives the fleet what the folder holds.
func (n *Node) acceptFolder() {
	n.call(func() {
		h := &n.heritage
		h.mu.Lock()
		d := h.doubt
		h.lineage, h.doubt = d.lineage.Then(h.present), nil
		h.mu.Unlock()
		n.core.AdoptRoster(n.now, d.roster)
		n.core.WriteRetirements(n.now, slices.Collect(d.retirements.All())...)
		n.memory.compared = rosterMark{}
		n.noticeRegister()
		n.saveSoon()
	})
}

// rejectFolder puts the files aside, and goes on with any that were put aside under one of the fleet's tags, or else with none.
// All watches end, since they are entered in the old record.
func (n *Node) rejectFolder(fleetTags []uint32) error {
	d, m, h := n.disk, &n.memory, &n.heritage
	return d.write(func(folder *store.Folder) (err error) {
		if err = folder.PutAside(h.doubted().lineage); err != nil {
			return err
		}
		n.log.Warn("the data folder was kept in another fleet, as on a test bench: its roster, record and retirements are set aside as former-*")
		n.takeBackFiles(fleetTags)
		next := &doubt{lineage: folder.LoadLineage()}
		next.roster, _ = folder.LoadRoster(n.network) // The fleet's is at hand.
		d.savedFleet, d.savedRoster, d.savedLineage = gateway.FleetMemory{}, gateway.Roster{}, store.Lineage{}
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
		if d.historyGrown != nil {
			close(d.historyGrown)
			d.historyGrown = nil
		}
		n.acceptFolder()
		return nil
	})
}

func (n *Node) closeFeeds() {
	for f := range n.feeds.open {
		f.close()
	}
}
