package scenario

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Limits that keep the simulator's turns quick to pick, and its time finite.
const (
	maxMachineGateways = 10_000
	minSpeed, maxSpeed = 0.001, 1000
	maxStolenShare     = 0.999
)

// Machines says that so many rows of the fleet at a time share one core. In the zero value, computing takes no time.
type Machines struct {
	Gateways int
	// Speed is 1 for a core of a large server.
	Speed float64
	// OneProcess: each machine's gateways share a process.
	OneProcess bool
}

// OnMachinesOf returns the gateways that share a machine with a member of a group, and the members.
func (s *Scenario) OnMachinesOf(group string) (ids []skipplus.ID) {
	members := map[skipplus.ID]bool{}
	for _, id := range s.Members(group) {
		members[id] = true
	}
	for machine := range slices.Chunk(s.Fleet, max(1, s.Machines.Gateways)) {
		if slices.ContainsFunc(machine, func(g Gateway) bool { return members[g.ID] }) {
			for _, g := range machine {
				ids = append(ids, g.ID)
			}
		}
	}
	return ids
}

type machinesJSON struct {
	Gateways   *float64 `json:"gateways"`
	Speed      *float64 `json:"speed"`
	OneProcess bool     `json:"one_process,omitempty"`
}

func (f *fields) machines(in machinesJSON) Machines {
	m := Machines{Gateways: f.whole("machines.gateways", f.required("machines.gateways", in.Gateways), maxMachineGateways), Speed: 1, OneProcess: in.OneProcess}
	if m.Gateways == 0 {
		f.failf("machines.gateways", "must be at least 1")
	}
	if in.Speed != nil {
		m.Speed = *in.Speed
	}
	if m.Speed < minSpeed || m.Speed > maxSpeed {
		f.failf("machines.speed", "%v is not from %v to %v", m.Speed, minSpeed, maxSpeed)
	}
	for _, link := range f.scenario.Links {
		if link.Shared {
			f.failf("machines", "cannot be combined with a shared link")
		}
	}
	return m
}

func (f *fields) stolenShare(value *float64) float64 {
	if f.scenario.Machines.Gateways == 0 {
		f.failf("op", `a steal needs "machines" in %s`, manifestFile)
	}
	share := f.required("share", value)
	if share < 0 || share > maxStolenShare {
		f.failf("share", "%v is not from 0 to %v: to freeze a gateway, pause it", share, maxStolenShare)
	}
	return share
}
