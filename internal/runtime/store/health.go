package store

import "sync/atomic"

// Part is a bit for one of a folder's files.
type Part uint32

// OutageFile stands for the history and the retirements too, and KeyringFile for the revocations.
const (
	PeersFile Part = 1 << iota
	FleetFile
	RosterFile
	RunsFile
	OutageFile
	LinkFile
	KeyringFile
	SightingsFile
	LineageFile
	LeavesFile
	HostingFile

	AnyFile = ^Part(0)
)

// Health says how the writes to a folder have gone. Any goroutine may use it.
type Health struct {
	// Saves counts those of a [Snapshot] that wrote something, and Errors the files that could not be written.
	Saves, Errors atomic.Uint64
	failing       atomic.Uint32
}

// Note takes in how the write of a file went, and returns its error.
func (h *Health) Note(file Part, err error) error {
	if err == nil {
		h.failing.And(^uint32(file))
		return nil
	}
	h.Fail(file)
	h.Errors.Add(1)
	return err
}

// Fail notes that a file cannot be written.
func (h *Health) Fail(file Part) { h.failing.Or(uint32(file)) }

// Failing reports whether the last write of any of some files has failed.
func (h *Health) Failing(parts Part) bool { return h.failing.Load()&uint32(parts) != 0 }
