package check_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The members of a leafy history are the first gateways, and its leaves those from firstLeaf up to leavesEnd.
const firstLeaf, leavesEnd = 16, 48

// newLeafyHistory has a host in each site. Its first leaf is on an APN, and the others are behind NAT.
func newLeafyHistory() *history {
	h := newHistory(leavesEnd)
	h.Length, h.events = 600*sec, nil
	for gateway := firstLeaf; gateway < leavesEnd; gateway++ {
		h.Fleet[gateway].Role = scenario.NAT
	}
	h.Fleet[firstLeaf].Role = scenario.APN
	h.AddHosts(1)
	h.settleMembers(0)
	return h
}

// settleMembers gives the members their exact tables, without the hosts of some sites.
func (h *history) settleMembers(at time.Duration, lostSites ...int) {
	members := slices.Clone(h.Fleet[:firstLeaf])
	for site, host := range h.Fleet[leavesEnd:] {
		if !slices.Contains(lostSites, site) {
			members = append(members, host)
		}
	}
	var ids []skipplus.ID
	for _, g := range members {
		ids = append(ids, g.ID)
	}
	for i, neighbors := range oracle.Fleet(skipplus.DefaultNetwork, ids) {
		table := record.Table{At: at, Gateway: ids[i]}
		for _, neighbor := range neighbors {
			table.Neighbors = append(table.Neighbors,
				scenario.Pointer{ID: ids[neighbor], Slot: members[neighbor].Slot})
		}
		h.add(table)
	}
}

func (h *history) loseSites(at time.Duration, sites ...int) {
	for _, site := range sites {
		h.fault(scenario.Fault{At: at, Op: scenario.OpStop, ID: h.Fleet[leavesEnd+site].ID})
	}
	h.settleMembers(at+5*sec, sites...)
}

func (h *history) blockLeaves(at time.Duration, to string, leaves ...int) {
	h.fault(scenario.Fault{At: at, Op: scenario.OpBlock, Group: h.group(leaves), To: to})
}

func foundLeaf(leaf int, slot scenario.Slot) record.Reply {
	return record.Reply{Outcome: record.Found, Gateways: []scenario.Pointer{{ID: id(leaf), Slot: slot}}}
}

func runLeafStories(t *testing.T, stories []story) {
	t.Helper()
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			h := newLeafyHistory()
			s.tell(h)
			requireBroken(t, h.check(t), s.breaks)
		})
	}
}

const (
	leaf   = firstLeaf + 1
	hidden = record.NoAddress
)

var deniedWithMark = record.Reply{Outcome: record.NotFound, Partitioned: true}

func TestAFoundLeafHasRunWithinItsMaxAge(t *testing.T) {
	foundAfterDeath := func(maxAge, later time.Duration) func(*history) {
		return func(h *history) {
			h.Leaves.MaxAge = maxAge
			h.on(10*sec, scenario.OpStop, leaf)
			h.lookup(10*sec+later, 0, leaf, foundLeaf(leaf, hidden))
		}
	}
	runLeafStories(t, []story{
		{"living", "", func(h *history) { h.lookup(sec, 0, leaf, foundLeaf(leaf, hidden)) }},
		{"dead", "L1", foundAfterDeath(0, ms)},
		{"dead within the age", "", foundAfterDeath(30*sec, 30*sec)},
		{"dead for longer", "L1", foundAfterDeath(30*sec, 31*sec)},
		{"at an address behind its NAT", "L1", func(h *history) { h.lookup(sec, 0, leaf, foundLeaf(leaf, leaf)) }},
		{"on its APN", "", func(h *history) { h.lookup(sec, 0, firstLeaf, foundLeaf(firstLeaf, firstLeaf)) }},
		{"at another's address", "L1", func(h *history) { h.lookup(sec, 0, firstLeaf, foundLeaf(firstLeaf, 3)) }},
		{"a dead member, through a host", "P1", func(h *history) {
			h.Length = 20 * sec
			h.on(10*sec, scenario.OpStop, 5)
			h.lookup(11*sec, leaf, 5, h.found(5, 0))
		}},
	})
}

func TestARunningLeafIsDeniedUnmarkedOnlyWhereNoProtocolCouldTell(t *testing.T) {
	denyAfter := func(trouble func(*history)) func(*history) {
		return func(h *history) {
			trouble(h)
			h.lookup(200*sec, 0, leaf, notFound)
		}
	}
	runLeafStories(t, []story{
		{"for no cause", "L2", denyAfter(func(*history) {})},
		{"left out of a range", "L2", func(h *history) {
			h.ask(scenario.Request{
				At: sec, Origin: id(0), IsRange: true, Range: skipplus.Range{From: id(15), To: id(leaf)},
			}, roundTrip, h.complete(15, firstLeaf))
		}},
		{"a member, through a host", "P4", func(h *history) { h.lookup(200*sec, leaf, 5, notFound) }},
		{"with all hosts off", "L2", denyAfter(func(h *history) { h.loseSites(100*sec, 0, 1) })},
		{
			"in an outage of the whole carrier", "L2", denyAfter(func(h *history) {
				h.blockLeaves(100*sec, "hosts", span(firstLeaf, leavesEnd)...)
			}),
		},
		{"in its own outage", "", denyAfter(func(h *history) { h.blockLeaves(100*sec, "hosts", leaf) })},
		{"after a fade of 5 s", "L2", denyAfter(func(h *history) { h.fade(190*sec, 5*sec, leaf) })},
		{"after a longer one", "", denyAfter(func(h *history) { h.fade(190*sec, 6*sec, leaf) })},
		{"it lost a site, and then the other failed", "L2", denyAfter(func(h *history) {
			h.blockLeaves(50*sec, "site1", leaf)
			h.loseSites(150*sec, 0)
		})},
		{"it lost both, and one failed before it was back there", "", denyAfter(lostBothUntil(110*sec, 100*sec))},
		{"that failed long after it was back", "L2", denyAfter(lostBothUntil(100*sec, 190*sec))},
		{"it lost a site, and the other only once that had failed", "L2", denyAfter(func(h *history) {
			h.blockLeaves(5*sec, "site1", leaf)
			h.loseSites(65*sec, 0)
			cut := scenario.Fault{At: 70 * sec, Op: scenario.OpBlock, Group: h.group([]int{leaf}), To: "site0"}
			h.fault(cut)
			cut.At, cut.Op = 80*sec, scenario.OpUnblock
			h.fault(cut)
		})},
		{"a site failed, and then it lost the other", "", denyAfter(func(h *history) {
			h.loseSites(50*sec, 0)
			h.blockLeaves(150*sec, "site1", leaf)
		})},
		{"it lost a site, the other failed, and the first restarted", "L2", denyAfter(restartOfTheLost(scenario.DiskKept))},
		{"that, with an empty disk", "L2", denyAfter(restartOfTheLost(scenario.DiskEmpty))},
		{"it lost a site while the other blinked, and that is back", "L2", denyAfter(func(h *history) {
			h.blockLeaves(50*sec, "site1", leaf)
			h.fault(scenario.Fault{At: 55 * sec, Op: scenario.OpPause, ID: h.Fleet[leavesEnd].ID})
			h.fault(scenario.Fault{At: 56 * sec, Op: scenario.OpResume, ID: h.Fleet[leavesEnd].ID})
		})},
		{"the hosts' whole links have failed", "L2", denyAfter(hostsLose(1, "site0", "site1"))},
		{"one site's link is lossy", "L2", denyAfter(hostsLose(0.8, "site0"))},
		{"both are", "", denyAfter(hostsLose(0.8, "site0", "site1"))},
		{"the carrier lost half of the leaves", "", denyAfter(carrierLoses(100*sec, 16))},
		{"it lost one more", "L2", denyAfter(carrierLoses(100*sec, 17))},
		{"that, before all were overdue", "", denyAfter(carrierLoses(171*sec, 17))},
		{"that, just after", "L2", denyAfter(carrierLoses(169*sec, 17))},
	})
}

func lostBothUntil(backAt, failsAt time.Duration) func(*history) {
	return func(h *history) {
		h.blockLeaves(5*sec, "site1", leaf)
		cut := scenario.Fault{At: 65 * sec, Op: scenario.OpBlock, Group: h.group([]int{leaf}), To: "site0"}
		h.fault(cut)
		cut.At, cut.Op = backAt, scenario.OpUnblock
		if backAt < failsAt {
			h.fault(cut)
		}
		if h.loseSites(failsAt, 0); backAt >= failsAt {
			h.fault(cut)
		}
	}
}

func hostsLose(share float64, sites ...string) func(*history) {
	return func(h *history) {
		for _, site := range sites {
			h.fault(scenario.Fault{At: 150 * sec, Op: scenario.OpDegrade, Group: site, Extra: scenario.Link{Loss: share}})
		}
	}
}

func carrierLoses(at time.Duration, leaves int) func(*history) {
	return func(h *history) { h.blockLeaves(at, "hosts", span(firstLeaf, firstLeaf+leaves)...) }
}

func restartOfTheLost(disk scenario.Disk) func(*history) {
	return func(h *history) {
		host := h.Fleet[leavesEnd+1]
		h.blockLeaves(50*sec, "site1", leaf)
		h.loseSites(110*sec, 0)
		h.fault(scenario.Fault{At: 120 * sec, Op: scenario.OpStop, ID: host.ID})
		h.fault(scenario.Fault{At: 121 * sec, Op: scenario.OpStart, ID: host.ID, Slot: host.Slot, Disk: disk})
		h.add(record.Join{At: 122 * sec, Gateway: host.ID})
		h.settleMembers(122*sec, 0)
	}
}

// addHosts returns those that it adds, which serve the ids of one region.
func (h *history) addHosts(first skipplus.ID) (hosts []scenario.Gateway) {
	for site := range skipplus.ID(hostid.Sites) {
		host := h.Fleet[leavesEnd]
		host.ID, host.Feeder, host.Slot = first+site, first+site, scenario.Slot(h.Slots)
		h.Fleet, h.Slots, hosts = append(h.Fleet, host), h.Slots+1, append(hosts, host)
	}
	h.events = nil
	h.settleMembers(0)
	return hosts
}

func TestOnlyALeafsOwnHostsExcuseAnything(t *testing.T) {
	const sameRegion, otherRegion = 2, 0x8000_01_00
	afterLossOf := func(region skipplus.ID, sites int, tell func(*history)) func(*history) {
		return func(h *history) {
			var lost []int
			for site, host := range h.addHosts(hostid.Reserved.From + region)[:sites] {
				h.fault(scenario.Fault{At: 5 * sec, Op: scenario.OpStop, ID: host.ID})
				lost = append(lost, hostid.Sites+site)
			}
			h.settleMembers(10*sec, lost...)
			tell(h)
		}
	}
	refuse := func(h *history) { h.lookup(200*sec, 0, leaf, retry) }
	refuseTheDead := func(h *history) {
		h.on(100*sec, scenario.OpStop, leaf)
		h.lookup(200*sec, 0, leaf, retry)
	}
	runLeafStories(t, []story{
		{"a refusal with a host lost in each site", "", afterLossOf(sameRegion, 2, refuse)},
		{"that, in another region", "L4", afterLossOf(otherRegion, 2, refuse)},
		{"a long wait for the dead, with one host of a site lost", "L3", afterLossOf(sameRegion, 1, refuseTheDead)},
	})
}

func TestADeadLeafIsDeniedInTime(t *testing.T) {
	refusedAfter := func(gasp bool, later time.Duration) func(*history) {
		return func(h *history) {
			h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpStop, ID: id(leaf), LastGasp: gasp})
			h.ask(lookupOf(10*sec+later, 0, leaf), 3*sec, retry, notFound)
		}
	}
	runLeafStories(t, []story{
		{"while its lease lasts", "", refusedAfter(false, 39*sec)},
		{"after that", "L3", refusedAfter(false, 41*sec)},
		{"after its last gasp", "L3", refusedAfter(true, ms)},
		{"just as a site fails", "L3", func(h *history) {
			h.on(10*sec, scenario.OpStop, leaf)
			h.loseSites(100*sec, 0)
			h.ask(lookupOf(100*sec+ms, 0, leaf), 3*sec, retry, notFound)
		}},
		{"its feeder, for good", "L3", func(h *history) {
			h.on(10*sec, scenario.OpStop, leaf)
			h.ask(scenario.Request{
				At: 56 * sec, Origin: id(0), IsRange: true, Range: skipplus.Range{From: id(15), To: id(20)},
			}, roundTrip, retry)
		}},
	})
}

func TestLosingASiteExcusesNoRefusalAndNoMark(t *testing.T) {
	after := func(sites []int, target int, reply record.Reply) func(*history) {
		return func(h *history) {
			h.on(10*sec, scenario.OpStop, leaf+1)
			h.loseSites(100*sec, sites...)
			h.lookup(200*sec, 0, target, reply)
		}
	}
	runLeafStories(t, []story{
		{"a living leaf is refused", "L4", after([]int{0}, leaf, retry)},
		{"a living leaf is denied with the mark", "L4", after([]int{0}, leaf, deniedWithMark)},
		{"a dead leaf is denied with the mark", "L4", after([]int{0}, leaf+1, deniedWithMark)},
		{"that, with both sites lost", "", after([]int{0, 1}, leaf+1, deniedWithMark)},
		{"a dead leaf is marked, since a site has lost one other", "L4", func(h *history) {
			h.blockLeaves(50*sec, "site1", leaf)
			after([]int{0}, leaf+1, deniedWithMark)(h)
		}},
		{"an id that no leaf has, even so", "L4", after([]int{0, 1}, leavesEnd+1, deniedWithMark)},
	})
}

func TestALeafWithALongKeepaliveIsFoundSoonAfterItsHostsRestart(t *testing.T) {
	deniedAfter := func(disk scenario.Disk, later time.Duration) func(*history) {
		return func(h *history) {
			h.Leaves.Keepalive = 2 * time.Minute
			for _, host := range h.Fleet[leavesEnd:] {
				h.fault(scenario.Fault{At: 100 * sec, Op: scenario.OpStop, ID: host.ID})
				h.fault(scenario.Fault{At: 101 * sec, Op: scenario.OpStart, ID: host.ID, Slot: host.Slot, Disk: disk})
				h.add(record.Join{At: 102 * sec, Gateway: host.ID})
			}
			h.settleMembers(102 * sec)
			h.lookup(102*sec+later, 0, firstLeaf, deniedWithMark)
		}
	}
	bereft := func(later time.Duration) func(*history) {
		return func(h *history) {
			h.on(90*sec, scenario.OpPause, 1, 2, 3, 4, 5)
			h.on(91*sec, scenario.OpResume, 1, 2, 3, 4, 5)
			deniedAfter(scenario.DiskEmpty, later)(h)
		}
	}
	runLeafStories(t, []story{
		{"with new disks and many members off", "", bereft(123 * sec)},
		{"that, after its keep-alive", "L4", bereft(128 * sec)},
		{"within 30 s", "", deniedAfter(scenario.DiskKept, 29*sec)},
		{"after that", "L4", deniedAfter(scenario.DiskKept, 31*sec)},
		{"with new disks, within 30 s", "", deniedAfter(scenario.DiskEmpty, 29*sec)},
		{"with new disks, after that", "L4", deniedAfter(scenario.DiskEmpty, 31*sec)},
	})
}

func TestLeavesKeepToTheirData(t *testing.T) {
	use := func(planMB, usedMB float64, asked bool) func(*history) {
		return func(h *history) {
			h.Length, h.Leaves.MonthlyMB = time.Hour, planMB
			for gateway := firstLeaf; gateway < leavesEnd; gateway++ {
				h.add(record.Usage{Until: h.Length, Gateway: id(gateway), Bytes: int(usedMB * 1e6 / 720)})
				if asked {
					h.lookup(sec, 0, gateway, retry, h.foundAsItIs(gateway))
				}
			}
		}
	}
	idleAt := func(leaves scenario.Leaves, usedMB float64, ipv6 bool) func(*history) {
		return func(h *history) {
			h.Length, h.Leaves = 24*time.Hour, leaves
			packets, headers := int(usedMB*1e6/30/52), 0
			if ipv6 {
				headers = 20 * packets
			}
			for gateway := firstLeaf; gateway < leavesEnd; gateway++ {
				h.add(record.Usage{
					Until: h.Length, Gateway: id(gateway), Bytes: 52*packets + headers, Packets: packets, IPv6: ipv6,
				})
			}
		}
	}
	forgotten := scenario.Leaves{Keepalive: 5 * time.Minute}
	runLeafStories(t, []story{
		{"behind a NAT that forgets", "", idleAt(forgotten, 2, false)},
		{"behind that, and over", "L5", idleAt(forgotten, 2.01, false)},
		{"on IPv6", "", idleAt(scenario.Leaves{}, 23, true)},
		{"on IPv6, and over", "L5", idleAt(scenario.Leaves{}, 23.05, true)},
		{"idle", "", use(0, 22.9, false)},
		{"idle, and over", "L5", use(0, 23.3, false)},
		{"called, with no plan", "", use(0, 500, true)},
		{"called, within a plan", "", use(50, 50, true)},
		{"called, and over it", "L5", use(50, 56, true)},
	})
}

func (h *history) foundAsItIs(leaf int) record.Reply {
	if h.Fleet[leaf].Role == scenario.NAT {
		return foundLeaf(leaf, hidden)
	}
	return foundLeaf(leaf, h.slots[leaf])
}

func TestAWatchIsHeldToThePromisesForLeaves(t *testing.T) {
	// The watch at gateway 0 has one leaf, which is up and synced from the start unless it is told otherwise.
	watchOf := func(tell func(h *history, say func(time.Duration, record.News, bool))) func(*history) {
		return func(h *history) {
			h.Watches = map[skipplus.ID][]skipplus.Range{id(0): {skipplus.Only(id(leaf))}}
			say := func(at time.Duration, news record.News, marked bool) {
				h.add(record.Watched{
					At: at, Gateway: id(0), News: news, Partitioned: marked,
					Peer: scenario.Pointer{ID: id(leaf), Slot: hidden},
				})
			}
			say(0, record.Up, false)
			say(0, record.Synced, false)
			tell(h, say)
		}
	}
	type sayer = func(time.Duration, record.News, bool)
	runLeafStories(t, []story{
		{"a death, told", "", watchOf(func(h *history, say sayer) {
			h.on(10*sec, scenario.OpStop, leaf)
			say(50*sec, record.Silent, false)
		})},
		{"a death, missed", "L3", watchOf(func(h *history, _ sayer) { h.on(10*sec, scenario.OpStop, leaf) })},
		{"a death, told as a goodbye", "L1", watchOf(func(h *history, say sayer) {
			h.on(10*sec, scenario.OpStop, leaf)
			say(50*sec, record.Left, false)
		})},
		{"up after its lease", "L1", watchOf(func(h *history, say sayer) {
			h.on(10*sec, scenario.OpStop, leaf)
			say(56*sec, record.Up, false)
			say(57*sec, record.Silent, false)
		})},
		{"up after its lease, by what lay in a frozen host's socket", "L1", watchOf(func(h *history, say sayer) {
			h.fault(scenario.Fault{At: 5 * sec, Op: scenario.OpPause, ID: h.Fleet[leavesEnd].ID})
			h.on(10*sec, scenario.OpStop, leaf)
			h.fault(scenario.Fault{At: 55 * sec, Op: scenario.OpResume, ID: h.Fleet[leavesEnd].ID})
			say(56*sec, record.Up, false)
			say(57*sec, record.Silent, false)
		})},
		{"down while it runs", "L2", watchOf(func(_ *history, say sayer) {
			say(50*sec, record.Silent, false)
			say(51*sec, record.Up, false)
		})},
		{
			"down with the mark, for good", "L4", watchOf(func(_ *history, say sayer) {
				say(50*sec, record.Silent, true)
			}),
		},
	})
}
