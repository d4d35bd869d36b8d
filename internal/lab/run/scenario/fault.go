package scenario

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Op is a kind of fault.
type Op string

// The kinds of fault. One that finds nothing to act on, such as a stop of a
// stopped gateway, does nothing. A start of a running gateway cuts its power first.
const (
	OpStop      Op = "stop"
	OpStart     Op = "start"
	OpPause     Op = "pause"
	OpResume    Op = "resume"
	OpReaddress Op = "readdress"
	OpPartition Op = "partition"
	OpHeal      Op = "heal"
	OpBlock     Op = "block"
	OpUnblock   Op = "unblock"
	OpDegrade   Op = "degrade"
	OpUndegrade Op = "undegrade"
	OpSteal     Op = "steal"
	OpUnsteal   Op = "unsteal"
	// OpForget has the NATs of a group's leaves forget all their mappings.
	OpForget    Op = "forget"
	OpCorrupt   Op = "corrupt"
	OpIntroduce Op = "introduce"
)

// OnGroup reports whether the op acts on the links or machines of Fault.Group, and not on Fault.ID.
func (op Op) OnGroup() bool {
	switch op {
	case OpPartition, OpHeal, OpBlock, OpUnblock, OpDegrade, OpUndegrade, OpSteal, OpUnsteal, OpForget:
		return true
	default:
		return false
	}
}

// Disk is what a starting gateway finds in its data folder.
type Disk string

// The states of a disk.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	// DiskStale is as it was at t=0.
	DiskStale Disk = "stale"
	// DiskTorn has its files cut to half.
	DiskTorn Disk = "torn"
)

// Clock is what a starting gateway's wall clock says.
type Clock string

// The states of a wall clock.
const (
	ClockRight Clock = "right"
	ClockEpoch Clock = "epoch"
	ClockAhead Clock = "ahead_1y"
)

// GaspLength is how long a gateway still has power after it is told that it is failing.
const GaspLength = 100 * time.Millisecond

// Fault is a line of faults.jsonl. Only the fields of its Op are set.
// Stored runs hold a digest of it as JSON, so a new field must be left out of that while it is zero.
type Fault struct {
	At time.Duration
	Op Op
	ID skipplus.ID
	// Clean tells a stop with goodbyes from a power cut.
	Clean bool
	// LastGasp warns a gateway of its power cut, which comes GaspLength later.
	LastGasp bool `json:",omitzero"`
	// Slot is the address after a start or readdress.
	Slot  Slot
	Seeds []Slot
	Disk  Disk
	Clock Clock
	// A block drops what Group sends to the group To.
	Group, To string
	// Extra is what a degrade adds to the links of Group. Its rate and MTU count if they are lower, and its queue if it is deeper.
	Extra Link
	// Share is what a steal takes of the time of the machines of Group.
	Share float64 `json:",omitzero"`
	// Replace says that a corrupt first erases all that the gateway knows.
	Replace  bool
	Pointers []Planted
}

// Planted is a pointer of a corrupt or an introduce.
type Planted struct {
	Pointer
	// WrongBits caches a random value as the pointer's bits.
	WrongBits bool
}
