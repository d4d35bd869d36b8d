package recorded_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A confirmed revocation is on its agent's disk and half of its neighbors' then, and outlasts blackouts.
func TestNoConfirmedRevocationIsLost(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const gateways, revocations = 5, 10
		p := &play{Fleet: recorded.NewFleet(seed), t: t, random: rand.New(rand.NewPCG(seed, 0)), truth: newTruth()}
		authority := issuer.New("fleet")
		for id := range skipplus.ID(gateways) {
			a := p.Add(1+id, sim.FieldLink, false)
			a.Node.Config.Credentials, a.Node.Config.Keys = authority.Enroll(1+id), nil
			p.Seeds = append(p.Seeds, a.Node.Address())
		}
		p.start(p.Agents...)
		p.RunFor(time.Minute)
		var confirmed []register.Entry
		for spare := range skipplus.ID(revocations) {
			entry := authority.Revocation(authority.Enroll(ghost + spare).Number)
			if p.revokeAmidFaults(entry) {
				confirmed = append(confirmed, entry)
			}
		}
		p.mendDisks()
		p.RunFor(settles)
		p.mustAllHold(confirmed)
		t.Logf("%d of %d were confirmed", len(confirmed), revocations)
	})
}

func (p *play) mendDisks() {
	for _, a := range p.Agents {
		a.DiskWait, a.Disk.Capacity = 0, memdisk.Unlimited
		a.Disk.FailAfter(memdisk.Unlimited / 2)
	}
	p.start(p.Agents...)
}

// revokeAmidFaults reports whether it was confirmed. All may lose power as soon as it has ended.
func (p *play) revokeAmidFaults(entry register.Entry) (confirmed bool) {
	p.mendDisks()
	p.RunFor(apart)
	for range p.random.IntN(4) {
		a := pick(p, p.Agents)
		switch p.random.IntN(3) {
		case 0:
			a.Disk.Capacity = a.Disk.Used()
		case 1:
			a.Disk.FailAfter(p.random.IntN(12))
		default:
			a.DiskWait = pick(p, diskWaits)
		}
	}
	agent := pick(p, p.Agents)
	neighbors := len(agent.Node.Status().Neighbors)
	q := agent.Revoke(entry)
	if !p.RunUntil(time.Minute, func() bool { return q.Done || !agent.Running() }) {
		p.fail("a revocation does not end")
	}
	p.say("%d revokes; done: %t, %v", agent.Node.ID(), q.Done, q.Err)
	confirmed = q.Done && q.Err == nil
	lacks := func(a *recorded.Agent) bool { return a.SyncedRevocations().Get(entry.Key).Version == 0 }
	others := len(slices.DeleteFunc(slices.Clone(p.Agents), lacks)) - 1
	if confirmed && (lacks(agent) || others == 0 || 2*others < neighbors) {
		p.fail("its own disk lacks it: %t, and %d of %d neighbors have it", lacks(agent), others, neighbors)
	}
	if p.oneIn(2) {
		p.say("all lose power")
		for _, a := range p.Agents {
			a.PowerCut()
		}
	}
	return confirmed
}

func (p *play) mustAllHold(confirmed []register.Entry) {
	for _, a := range p.Agents {
		held, _ := a.Keeper().Keyring() // It has a certificate.
		for i, entry := range confirmed {
			if held.Revocations.Get(entry.Key).Version == 0 || a.SyncedRevocations().Get(entry.Key).Version == 0 {
				p.fail("%d lacks confirmed revocation %d", a.Node.ID(), i)
			}
		}
	}
}
