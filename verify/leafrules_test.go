//go:build linux

package main

import (
	"testing"
	"time"
)

// In a record with leaves, gateway 20 is one, and the lookup is at 500 s. Faults go on, so only L1 to L5 bite.
const firstHostLife = 3

func withLeaf(network string) doctor {
	return func(rec *record, r *request) {
		rec.Keepalive, rec.End = usualKeepalive, 1000*time.Second
		rec.Phases[0].Faults, rec.Phases[0].Repaired = seconds(0, 1000), 1000*time.Second
		for host := firstHost; isHost(host); host++ {
			rec.Lives = append(rec.Lives, &life{pointer: pointer{host, slotAddress(hostSlots + int(host-firstHost))}})
		}
		for who := range rec.Lives {
			lived(who, 0, 1000)(rec, r)
		}
		leaf := rec.Lives[target]
		leaf.leafTerms, r.During = leafTerms{Network: network, Keepalive: usualKeepalive}, seconds(500, 501)
		if network == behindNAT {
			leaf.Address, r.Answer.Gateway.Address = "", ""
		}
	}
}

func maxAge(age time.Duration) doctor { return func(_ *record, r *request) { r.MaxAge = age } }

func markedUnsure(_ *record, r *request) { r.Answer.Partitioned = true }

func saidGoodbye(rec *record, _ *request) { rec.Lives[target].Goodbye = left }

func planned(rec *record, _ *request) { rec.Lives[target].PlanMB = smallPlanMB }

func natForgot(at float64) doctor {
	return func(rec *record, _ *request) { rec.Forgets = []span{seconds(at, at)} }
}

// hostsPaused takes hosts by their numbers, of which the even ones are one site.
func hostsPaused(from, to float64, hosts ...int) doctor {
	return func(rec *record, r *request) {
		for _, n := range hosts {
			suffers(firstHostLife+n, paused, from, to)(rec, r)
		}
	}
}

func used(terms leafTerms, length float64, bytes int) doctor {
	return func(rec *record, _ *request) { rec.Usages = []usage{{terms, seconds(0, length), 2, 2 * bytes}} }
}

func TestDoctoredLeavesThatAreFound(t *testing.T) {
	nat := withLeaf(behindNAT)
	mustJudge(t, []doctored{
		{"honest", "", []doctor{nat}},
		{"honest on an APN", "", []doctor{withLeaf(onAPN)}},
		{"at its private address", "L1", []doctor{nat, func(_ *record, r *request) { r.Answer.Gateway = at(20) }}},
		{"after its death", "L1", []doctor{nat, lived(target, 0, 499)}},
		{"within its max age", "", []doctor{nat, lived(target, 0, 471), maxAge(30 * time.Second)}},
		{"past its max age", "L1", []doctor{nat, lived(target, 0, 469), maxAge(30 * time.Second)}},
		{"while the carrier is out", "L1", []doctor{nat, suffers(target, carrierOut, 460, 600), maxAge(30 * time.Second)}},
		{"within its max age, but after its goodbye", "L3", []doctor{nat, lived(target, 0, 498), saidGoodbye, maxAge(time.Minute)}},
		{"a member within a max age", "P1", []doctor{lived(target, 0, 49), maxAge(time.Minute)}},
	})
}

func TestDoctoredLeavesThatAreDenied(t *testing.T) {
	nat, allHosts := withLeaf(behindNAT), hostsPaused(100, 400, 0, 1, 2, 3)
	mustJudge(t, []doctored{
		{"running", "L2", []doctor{nat, denied}},
		{"left out of its feeder", "L2", []doctor{nat, lists(10, 30)}},
		{"after all hosts were out", "L2", []doctor{nat, denied, allHosts}},
		{"after that, with the mark", "", []doctor{nat, denied, allHosts, markedUnsure}},
		{"while the carrier is out", "L2", []doctor{nat, denied, suffers(target, carrierOut, 400, 600)}},
		{"while that is, with the mark", "", []doctor{nat, denied, suffers(target, carrierOut, 400, 600), markedUnsure}},
		{"in a fade", "L2", []doctor{nat, denied, suffers(target, leafFade, 498, 503)}},
		{"at 30% loss", "L2", []doctor{nat, denied, suffers(target, lossiest, 400, 600)}},
		{"across a cut", "L2", []doctor{nat, denied, merge, cutAt(400, 600)}},
		{"out of reach by itself", "", []doctor{nat, denied, suffers(target, severed, 400, 600)}},
		{"dead", "", []doctor{nat, denied, lived(target, 0, 480)}},
		{"marked while both sites listen", "L4", []doctor{nat, denied, markedUnsure, lived(target, 0, 400)}},
		{"marked while one site is out", "L4", []doctor{nat, denied, markedUnsure, lived(target, 0, 400), hostsPaused(450, 600, 0, 2)}},
		{"marked 276 s after the hosts' return", "L4", []doctor{nat, denied, markedUnsure, hostsPaused(100, 224, 0, 1, 2, 3)}},
		{"a feeder of members marked for lack of hosts", "L4", []doctor{nat, allHosts, lists(30), markedUnsure, func(_ *record, r *request) { r.From = 21 }}},
	})
}

func TestDoctoredLeavesThatAreRefused(t *testing.T) {
	nat := withLeaf(behindNAT)
	mustJudge(t, []doctored{
		{"44 s after its death", "", []doctor{nat, refused, lived(target, 0, 456)}},
		{"46 s after its death", "L3", []doctor{nat, refused, lived(target, 0, 454)}},
		{"2 s after its goodbye", "L3", []doctor{nat, refused, lived(target, 0, 498), saidGoodbye}},
		{"dead, having lost a site", "", []doctor{nat, refused, lived(target, 0, 260), hostsPaused(100, 600, 0, 2)}},
		{"long dead, having lost a site", "L3", []doctor{nat, refused, lived(target, 0, 280), hostsPaused(100, 600, 0, 2), sentAt(526, 527)}},
		{"2 s after its goodbye, as a site fails", "L3", []doctor{nat, refused, lived(target, 0, 498), saidGoodbye, hostsPaused(497, 600, 0, 2)}},
		{"dead, as a site fails", "L3", []doctor{nat, refused, lived(target, 0, 400), hostsPaused(499, 600, 0, 2)}},
		{"dead, having lost one host", "L3", []doctor{nat, refused, lived(target, 0, 454), hostsPaused(100, 600, 0)}},
		{"dead since before all hosts were out", "L3", []doctor{nat, refused, lived(target, 0, 50), hostsPaused(100, 200, 0, 1, 2, 3)}},
		{"dead in a standing cut", "L3", []doctor{nat, refused, lived(target, 0, 454), merge, cutAt(100, 600)}},
		{"dead while no site listens", "", []doctor{nat, refused, lived(target, 0, 400), hostsPaused(300, 400, 0, 1)}},
		{"running", "L4", []doctor{nat, refused}},
		{"while a site is out", "L4", []doctor{nat, refused, hostsPaused(400, 600, 0, 2)}},
		{"for 10 s as a site fails", "P9", []doctor{nat, refused, hostsPaused(499, 600, 0, 2), insisted(500, 511)}},
		{"29 s after the hosts' return", "", []doctor{nat, refused, hostsPaused(400, 471, 0, 1, 2, 3)}},
		{"31 s after the hosts' return", "L4", []doctor{nat, refused, hostsPaused(400, 469, 0, 1, 2, 3)}},
		{"29 s after a NAT's reset", "", []doctor{nat, refused, natForgot(471)}},
		{"31 s after a NAT's reset", "L4", []doctor{nat, refused, natForgot(469)}},
		{"on an APN, just after that", "L4", []doctor{withLeaf(onAPN), refused, natForgot(499)}},
		{"for its plan", "", []doctor{nat, refused, planned}},
		{"for its plan, with a max age", "L4", []doctor{nat, refused, planned, maxAge(30 * time.Second)}},
	})
}

func TestDoctoredUsage(t *testing.T) {
	const tenMinutes = 600
	usual, long := leafTerms{onAPN, usualKeepalive, 0}, leafTerms{behindNAT, longKeepalive, 0}
	metered := leafTerms{behindNAT, usualKeepalive, smallPlanMB}
	mustJudge(t, []doctored{
		{"22.9 MB", "", []doctor{used(usual, tenMinutes, 5300)}},
		{"23.1 MB", "L5", []doctor{used(usual, tenMinutes, 5350)}},
		{"2.03 MB at 5 minutes", "L5", []doctor{used(long, tenMinutes, 470)}},
		{"its saved calls", "", []doctor{used(metered, 5, 4600)}},
		{"more than those", "L5", []doctor{used(metered, 5, 4800)}},
		{"MQTT, which promises nothing", "", []doctor{used(leafTerms{Keepalive: usualKeepalive}, tenMinutes, 9000)}},
	})
}
