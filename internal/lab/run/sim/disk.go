package sim

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// disk holds a gateway's remembered peers, its fleet's size, its roster and its link's rate.
type disk struct {
	peers, heard []wire.Pointer
	fleet        gateway.FleetMemory
	roster       gateway.Roster
	retirements  register.Table
	// witnessed goes by the world's clock.
	witnessed  register.Witnessed
	keyring    gateway.Keyring
	leaves     leafDisk
	keyringDue bool
	rate       int
	saves      recorder.SavePlan
}

// Save writes the gateway's peers to disk now. Like the agent, it keeps old peers in place of none.
func (n *Node) Save() {
	n.disk.saves.DueAt = base.Never
	if n.core != nil {
		n.disk.roster, n.disk.rate = n.core.Roster(), n.core.OwnLink().MeasuredRate
	}
	if g := n.current(); g != nil {
		n.disk.retirements, n.disk.witnessed = g.Retirements(), g.Witnessed()
		n.disk.heard = g.Heard()
		n.disk.witnessed.Began -= n.clockOffset
	}
	if peers := n.Remembered(); len(peers) > 0 {
		n.disk.peers = peers
	}
}

// Disk returns the peers last saved.
func (n *Node) Disk() []wire.Pointer { return slices.Clone(n.disk.peers) }

// SetDisk replaces the saved peers, and loses all else. Nil wipes the disk.
func (n *Node) SetDisk(peers []wire.Pointer) {
	n.disk.peers, n.disk.fleet, n.disk.roster, n.disk.rate = slices.Clone(peers), gateway.FleetMemory{}, gateway.Roster{}, 0
	n.disk.heard, n.disk.leaves = nil, leafDisk{}
	n.disk.retirements, n.disk.witnessed, n.disk.keyring = register.Table{}, register.Witnessed{}, gateway.Keyring{}
}

// SetGeneration dates the saved roster, as if its fleet had run for so many weeks.
func (n *Node) SetGeneration(generation uint64) { n.disk.roster.Generation = generation }

// SetRoster replaces the saved roster by these ids, which are in order.
func (n *Node) SetRoster(ids []skipplus.ID) { n.disk.roster = rosterOf(ids) }

// TearDisk cuts each file to half, which leaves half the peers and nothing else.
func (n *Node) TearDisk() { n.SetDisk(n.disk.peers[:len(n.disk.peers)/2]) }
