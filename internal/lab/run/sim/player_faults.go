package sim

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// faultState is how far a Player has got with its faults.
type faultState struct {
	next int
	// leaving counts the clean stops and last gasps that are not over.
	leaving int
	// undo holds the ends of the link faults in force, by the fault that calls for them.
	undo map[linkFault][]func()
	// firstDisks are the disks at t=0, by node index.
	firstDisks []disk
}

type linkFault struct {
	op        scenario.Op
	group, to string
}

func newFaultState(w *World) faultState {
	state := faultState{undo: map[linkFault][]func(){}}
	for _, n := range w.nodes {
		n.saveLeaves()
		first := n.disk
		if n.core != nil {
			first.fleet = n.core.Fleet()
		}
		state.firstDisks = append(state.firstDisks, first)
	}
	return state
}

func (p *Player) faultsLeft() bool {
	// A gateway that never finishes leaving must not keep the run going.
	waiting := p.faults.leaving > 0 && p.Now() < p.scenario.Length+record.Patience
	return waiting || p.faults.next < len(p.scenario.Faults)
}

func (p *Player) applyFaultsThrough(end time.Duration) {
	for faults := p.scenario.Faults; p.faults.next < len(faults) && faults[p.faults.next].At <= end; p.faults.next++ {
		fault := faults[p.faults.next]
		p.world.RunTo(p.world.epoch + fault.At)
		applied := record.Fault{Index: p.faults.next, Begin: fault.At, End: fault.At}
		switch {
		case fault.Op == scenario.OpStop && fault.Clean:
			p.stopSlowly(p.nodes[fault.ID].stop, applied)
		case fault.Op == scenario.OpStop && fault.LastGasp:
			p.stopSlowly(p.nodes[fault.ID].lastGasp, applied)
		case fault.Op.OnGroup():
			p.write(applied)
			p.applyToLinks(fault)
		default:
			p.write(applied)
			p.applyToGateway(p.nodes[fault.ID], fault)
		}
	}
}

// stopSlowly records a stop once the gateway is gone.
func (p *Player) stopSlowly(stop func(onGone func(at time.Duration)), applied record.Fault) {
	p.faults.leaving++
	stop(func(at time.Duration) {
		p.faults.leaving--
		applied.End = at - p.world.epoch
		p.write(applied)
	})
}

func (p *Player) applyToGateway(n *Node, fault scenario.Fault) {
	switch fault.Op {
	case scenario.OpStop:
		n.PowerCut()
	case scenario.OpStart:
		p.start(n, fault)
	case scenario.OpPause:
		n.Pause()
	case scenario.OpResume:
		n.Resume()
	case scenario.OpReaddress:
		n.Readdress(p.address(fault.Slot))
	case scenario.OpCorrupt:
		planted := make([]contact.Planted, len(fault.Pointers))
		for i, pointer := range fault.Pointers {
			planted[i] = contact.Planted{Pointer: p.pointer(pointer.Pointer), WrongBits: pointer.WrongBits}
		}
		n.Plant(planted, fault.Replace)
	case scenario.OpIntroduce:
		pointers := make([]wire.Pointer, len(fault.Pointers))
		for i, pointer := range fault.Pointers {
			pointers[i] = p.pointer(pointer.Pointer)
		}
		n.Introduce(pointers...)
	default:
		panic("the simulator lacks the fault " + fault.Op)
	}
}

// start ignores fault.Clock: the core is never told the wall time.
func (p *Player) start(n *Node, fault scenario.Fault) {
	n.PowerCut()
	n.Readdress(p.address(fault.Slot))
	switch fault.Disk {
	case scenario.DiskEmpty:
		n.SetDisk(nil)
	case scenario.DiskStale:
		first := p.faults.firstDisks[n.index]
		n.SetDisk(first.peers)
		n.disk.fleet, n.disk.roster = first.fleet, first.roster
		n.disk.leaves = first.leaves
	case scenario.DiskTorn:
		n.TearDisk()
	case scenario.DiskKept:
	}
	seeds := make([]netip.AddrPort, len(fault.Seeds))
	for i, slot := range fault.Seeds {
		seeds[i] = p.address(slot)
	}
	if n.IsLeaf() {
		seeds = p.seedsOfLeaves()
	}
	n.Start(seeds...)
}

func (p *Player) applyToLinks(fault scenario.Fault) {
	key := linkFault{fault.Op, fault.Group, fault.To}
	var undo func()
	switch fault.Op {
	case scenario.OpPartition:
		key.op, undo = scenario.OpHeal, p.world.Partition(p.members(fault.Group))
	case scenario.OpBlock:
		key.op, undo = scenario.OpUnblock, p.world.Block(p.members(fault.Group), p.members(fault.To))
	case scenario.OpDegrade:
		key.op, undo = scenario.OpUndegrade, p.world.Degrade(p.members(fault.Group), fault.Extra.Profile())
	case scenario.OpForget:
		for _, n := range p.members(fault.Group) {
			n.ResetNAT()
		}
		return
	case scenario.OpSteal:
		key.op, undo = scenario.OpUnsteal, p.world.Steal(p.members(fault.Group), fault.Share)
	default:
		for _, undo := range p.faults.undo[key] {
			undo()
		}
		delete(p.faults.undo, key)
		return
	}
	p.faults.undo[key] = append(p.faults.undo[key], undo)
}

func (p *Player) members(group string) (nodes []*Node) {
	for _, id := range p.scenario.Members(group) {
		nodes = append(nodes, p.nodes[id])
	}
	return nodes
}
