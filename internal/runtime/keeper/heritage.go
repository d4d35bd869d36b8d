package keeper

import (
	"hash/crc32"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A folder that was kept under none of the present keys and authorities may be a bench's, or may only have missed a rotation.
// Until a check has shown which, it is in doubt: this gateway's own lists go by it, but it and the fleet get nothing of each other.

// heritage is which fleet the data folder is of.
type heritage struct {
	// present is that of the settings, and lineage has the earlier ones too. That has no tags until the folder has been read.
	present, lineage store.Lineage
	doubt            *doubt
}

// doubt is what a folder in doubt holds. Only its retirements change.
type doubt struct {
	lineage     store.Lineage
	roster      gateway.Roster
	witnessed   register.Witnessed
	retirements register.Table
	// size is its fleet's, or zero if that was never counted.
	size int
	// stayed: it had counted a fleet, with the seeds that the gateway still has.
	stayed bool
	// strayed: the record has what was seen in a fleet that the gateway has left again.
	strayed bool
}

// again returns a doubt about the same files.
func (d *doubt) again() *doubt {
	return &doubt{lineage: d.lineage, roster: d.roster, witnessed: d.witnessed, size: d.size, stayed: d.stayed}
}

func sumOfSeeds(seeds []string) uint32 {
	return crc32.ChecksumIEEE([]byte(strings.Join(slices.Sorted(slices.Values(seeds)), " ")))
}

func (k *Keeper) tags() (tags []uint32) {
	for _, key := range k.keys {
		tags = append(tags, wire.KeyFingerprint(key))
	}
	if own := k.config.Credentials; own != nil {
		tags = append(tags, own.Trust.Tags()...)
	}
	return tags
}

// SetKeys follows a change of the core's. One that keeps none of the old is no rotation: it puts the folder in doubt, as a start would.
func (k *Keeper) SetKeys(keys []wire.Key) {
	k.keys = keys
	h, core := &k.heritage, k.driver.Core()
	h.present.Tags = k.tags()
	inFleet := core.Roster().Known.Len() > 1
	switch {
	case len(h.lineage.Tags) == 0:
	case h.lineage.Has(h.present.Tags) || k.opening.loading || k.leaving():
		h.lineage = h.lineage.Then(h.present)
	case h.doubt == nil && !inFleet:
		h.lineage = h.present // The old keys were no fleet's that it can vouch for.
	case h.doubt == nil:
		k.beginDoubt(inFleet, &doubt{
			lineage: h.lineage, roster: core.Roster(), witnessed: core.Witnessed(), retirements: core.Retirements(),
			size: k.fleet.Size, stayed: k.fleet.Size > 0,
		})
	default:
		next := h.doubt.again()
		next.retirements, next.strayed = h.doubt.retirements, h.doubt.strayed || inFleet
		k.beginDoubt(inFleet, next)
	}
	k.record(recorder.FolderChanged{})
}

func (k *Keeper) beginDoubt(inFleet bool, d *doubt) {
	k.heritage.lineage, k.heritage.doubt = k.heritage.present, d
	if inFleet {
		k.joinInDoubt(k.driver.Core().Fleet())
	}
	k.reopen(d)
}

func (k *Keeper) joinInDoubt(fleet gateway.FleetMemory) {
	k.driver.Rejoin(func(config *gateway.Config) { config.Fleet, config.Roster = fleet, k.rosterOfOne() })
}

// rosterOfOne tells a core that it has been in a fleet, and no more.
func (k *Keeper) rosterOfOne() (r gateway.Roster) {
	r.Known, _ = r.Known.With(k.config.ID)
	r.Renewed = r.Known
	return r
}

// reopen does with the folder what a start under the new keys would, until that works.
func (k *Keeper) reopen(d *doubt) {
	f, tags := k.Folder, k.heritage.present.Tags
	k.write(func() error {
		switch {
		case f.store == nil:
			return ErrStopping
		case !d.lineage.Has(tags) && f.store.HasPutAside(tags):
			return f.reject(d, tags)
		case d.strayed:
			return f.dropInterim(d)
		}
		k.driver.Turn(func() { k.checkFolder(d) })
		return nil
	}, func(err error) {
		if err != nil {
			k.after(recorder.OpenCheckPause, func() { k.reopen(d) })
		}
	})
}

// Heritage is for the core. Without a folder it names no tags, since the gateway cannot know what it has had.
func (k *Keeper) Heritage() (tags []uint32, displaced bool) {
	d := k.heritage.doubt
	return k.heritage.lineage.Tags, d != nil && !d.stayed
}

// retirements returns those that the record goes by.
func (k *Keeper) retirements() register.Table {
	if d := k.heritage.doubt; d != nil {
		return d.retirements
	}
	return k.driver.Core().Retirements()
}

// accept ends a doubt, unless another has replaced it, and gives the fleet what the folder holds.
func (k *Keeper) accept(d *doubt) {
	h := &k.heritage
	if h.doubt != d {
		return
	}
	h.lineage, h.doubt = d.lineage.Then(h.present), nil
	k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
		core.AdoptRoster(now, d.roster)
		core.RecallWitnessed(now, d.witnessed)
		core.WriteRetirements(now, slices.Collect(d.retirements.All())...)
	})
	k.record(recorder.ExpectedChanged{})
	k.noticeRegister()
	k.record(recorder.FolderChanged{})
}
