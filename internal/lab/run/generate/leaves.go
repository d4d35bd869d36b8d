package generate

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// Of six feeders, one has only members and one has both kinds.
	// Of the leaves, one feeder in apnOneIn is on a private APN.
	feederKinds, apnOneIn = 6, 4
	// leaseLength outlasts the lease of a leaf that has died.
	leaseLength = time.Minute
	// carrierSpread is the time over which a carrier lets its leaves back in.
	carrierSpread, carrierWaves = 2 * time.Minute, 4
)

func leafKinds() []Kind {
	return []Kind{
		{"leaves-idle", "four in five are leaves; no load and no fault for 20 minutes (simulator only)", withLeaves(idleLeaves)},
		{"leaves-storm", "four in five are leaves, and half the feeders lose some gateways (simulator only)", withLeaves(leafStorm)},
		{"leaves-site", "four in five are leaves, and a site of hosts is lost as a few leaves die (simulator only)", withLeaves(leafSiteLoss)},
		{"leaves-carrier", "four in five are leaves, whose carrier fails for a minute and takes them back over two (simulator only)", withLeaves(leafCarrierLoss)},
		{"leaves-outages", "the storm, the loss of a site and that of the carrier, one after another (simulator only)", withLeaves(leafOutages)},
	}
}

// withLeaves makes about four gateways in five leaves, before a scenario is built.
func withLeaves(build func(*builder)) func(*builder) {
	return func(b *builder) {
		b.chooseHubs(places(0, len(b.fleet)/2))
		for number, feeder := range b.feeders {
			role := scenario.NAT
			if b.random.IntN(apnOneIn) == 0 {
				role = scenario.APN
			}
			for _, gateway := range feeder {
				if b.becomesLeaf(number%feederKinds, gateway) {
					b.Fleet[gateway].Role = role
				}
			}
		}
		b.replaceLastByHosts()
		build(b)
	}
}

// replaceLastByHosts keeps the fleet's size and order. Rollouts leave the hosts alone.
func (b *builder) replaceLastByHosts() {
	perSite := scenario.HostsPerSite(len(b.fleet) * 4 / 5)
	others := len(b.fleet) - 2*perSite
	b.Fleet = b.fleet[:others:others]
	b.AddHosts(perSite)
	b.fleet, b.spared = b.Fleet, places(others, len(b.fleet))
}

func (b *builder) becomesLeaf(feederKind, gateway int) bool {
	const membersInMixedFeeder = 8
	switch {
	case slices.Contains(b.hubs, gateway) || feederKind == 0:
		return false
	case feederKind == 1:
		return b.random.IntN(membersInMixedFeeder) > 0
	}
	return true
}

func idleLeaves(b *builder) {
	const length = 20 * time.Minute
	b.Length, b.Phases = length, []scenario.Phase{{Name: "idle", To: length}}
}

// leafStorm takes three in ten of every feeder in half of the fleet, so that many feeders
// are damaged and have survivors.
func leafStorm(b *builder) {
	const share, spread = 0.3, 5 * time.Second
	b.calm()
	var dead []int
	for _, gateway := range b.others(b.hubs) {
		if gateway < len(b.fleet)/2 && b.random.Float64() < share {
			dead = append(dead, gateway)
		}
	}
	b.phase("storm", leaseLength, func(from, _ time.Duration) {
		for _, gateway := range dead {
			b.Faults = append(b.Faults, scenario.Fault{
				At: from + b.within(spread), Op: scenario.OpStop, ID: b.fleet[gateway].ID,
			})
		}
	})
	b.phase("return", repairLength, func(from, _ time.Duration) {
		for _, gateway := range dead {
			b.Faults = append(b.Faults, scenario.Fault{
				At: from + b.within(spread), Op: scenario.OpStart, ID: b.fleet[gateway].ID,
				Slot:  b.fleet[gateway].Slot,
				Seeds: []scenario.Slot{b.fleet[b.hubs[0]].Slot}, Disk: scenario.DiskKept, Clock: scenario.ClockRight,
			})
		}
	})
}

// leafSiteLoss has one leaf in a hundred die just before, so that the other site must deny those alone.
func leafSiteLoss(b *builder) {
	const deadOneIn = 100
	leaves := slices.DeleteFunc(b.everyone(), func(gateway int) bool { return !b.fleet[gateway].Role.IsLeaf() })
	dead := b.sample(leaves, len(leaves)/deadOneIn+1)
	b.spared = append(b.spared, dead...)
	b.phase("calm", calmLength, func(from, to time.Duration) {
		b.usualRollout(from, to)
		b.cutPower(to-time.Second, dead)
	})
	b.usualRollout(b.Length, b.Length+leaseLength)
	b.loseSite()
}

func leafCarrierLoss(b *builder) {
	b.calm()
	b.loseCarrier()
}

// leafOutages leaves the site off for good, so the other takes all leaves back alone.
func leafOutages(b *builder) {
	leafStorm(b)
	b.loseSite()
	b.loseCarrier()
}

func (b *builder) loseSite() {
	b.phase("site lost", leaseLength, func(from, _ time.Duration) {
		for _, id := range b.Groups[scenario.GroupSite0] {
			b.Faults = append(b.Faults, scenario.Fault{At: from, Op: scenario.OpStop, ID: id})
		}
	})
}

func (b *builder) loseCarrier() {
	b.phase("carrier lost", leaseLength, func(from, to time.Duration) {
		leaves := b.Groups[scenario.GroupLeaves]
		for wave := range carrierWaves {
			group := "wave" + string(rune('0'+wave))
			for i := wave; i < len(leaves); i += carrierWaves {
				b.Groups[group] = append(b.Groups[group], leaves[i])
			}
			back := to + carrierSpread*time.Duration(wave)/carrierWaves
			b.Faults = append(b.Faults, scenario.Fault{At: from, Op: scenario.OpPartition, Group: group})
			b.Faults = append(b.Faults, scenario.Fault{At: back, Op: scenario.OpHeal, Group: group})
		}
	})
	b.quiet("carrier returns", carrierSpread+repairLength)
}
