//go:build linux

package main

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// longOutage outlasts every lease.
const longOutage = 5 * time.Minute

// leafActs follow the cold start of a run that has leaves. Each needs only the first.
var leafActs = []act{
	{phase: phase{Name: "leaves"}, deal: (*schedule).addHostsAndLeaves, stream: 30, always: true},
	{phase: phase{Name: "leaf theft"}, deal: (*schedule).stealLeaf, stream: 36, needsCertificates: true},
	{phase: phase{Name: "leaf storm"}, deal: (*schedule).leafStorm, stream: 31},
	{phase: phase{Name: "nat"}, deal: (*schedule).troubleNAT, stream: 32},
	{phase: phase{Name: "crowd"}, deal: (*schedule).crowdLeaf, afterRepair: (*schedule).rest, stream: 33},
	{phase: phase{Name: "sites apart", Merges: true}, deal: (*schedule).partSites, afterRepair: (*schedule).rest, stream: 34},
	{phase: phase{Name: "site off"}, deal: (*schedule).loseSite, afterRepair: (*schedule).rest, stream: 35},
	{phase: phase{Name: "hosts off"}, deal: (*schedule).killHosts, afterRepair: (*schedule).rest, stream: 37},
	{phase: phase{Name: "hosts frozen"}, deal: (*schedule).freezeHosts, afterRepair: (*schedule).rest, stream: 38},
	{phase: phase{Name: "carrier"}, deal: (*schedule).loseCarrier, afterRepair: (*schedule).rest, stream: 39},
	{phase: phase{Name: costsPhase}, deal: (*schedule).measureCosts, stream: 40, onRequest: true},
}

func (s *schedule) addHostsAndLeaves() {
	each(s.hosts, func(_ int, i id) { s.start(i, s.fieldSlot(i), emptyDisk, s.agent(s.hot).slot) })
	s.awaitJoins(s.hosts)
	leaves := append(shuffled(s.leaves, s.random), s.metered)
	each(leaves, func(_ int, i id) { s.start(i, s.fieldSlot(i), emptyDisk) })
	s.awaitJoins(leaves)
	s.awaitListening()
}

// awaitListening follows a return of the hosts or the carrier, and ends when L4 allows no more marks.
func (s *schedule) awaitListening() { time.Sleep(s.rec.Keepalive + marksEndAfter) }

// leafDraft hands out leaves that have the usual terms.
func (s *schedule) leafDraft() *draft {
	thrifty := func(i id) bool { return s.terms[i].Keepalive != usualKeepalive }
	return &draft{s.random, slices.DeleteFunc(slices.Clone(s.leaves), thrifty)}
}

// leafStorm kills a fifth of the leaves and a tenth of the members, while two centers keep the record.
// Other leaves fade, pause and restart.
func (s *schedule) leafStorm() {
	members, leaves := s.draft(s.random), s.leafDraft()
	centers := members.scattered(2)
	defer s.makeCenters(centers...)()
	victims, few := leaves.scattered(len(s.leaves)/5), len(s.leaves)/25
	for _, i := range leaves.scattered(few) {
		s.later(s.random.Float64()*30, func() { s.hurt(i, leafFade, longestLeafFade) })
	}
	for _, i := range leaves.scattered(few) {
		s.later(s.random.Float64()*30, func() { s.hurt(i, paused, coveredFade) })
	}
	for n, i := range leaves.scattered(len(disks)) {
		s.later(s.random.Float64()*30, func() { s.restartNow(i, disks[n]) })
	}
	returnLeaves := s.strike(victims)
	s.pending.Wait()
	returnMembers := s.blackOut(members.scattered(s.percent(10))...)
	s.awaitLists("after a storm among leaves and members", nil, centers...)
	returnLeaves()
	returnMembers()
	s.awaitLists("after all have returned", nil, centers...)
}

// strike ends leaves, a third of them with a goodbye. It streams their feeders, and asks for each until it is denied.
func (s *schedule) strike(victims []id) (bringBack func()) {
	signals := []syscall.Signal{syscall.SIGKILL, syscall.SIGPWR, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}
	began, askers := s.now(), s.upgraded()
	s.scan(250*time.Millisecond, grace, func() func() {
		return s.asking(survivorsTag, askers, streamed(listFeeder), s.oneOf(victims))
	})
	var asking sync.WaitGroup
	for n, i := range victims {
		origin := s.agent(s.oneOf(askers))
		asking.Go(func() { s.takeDown(i, signals[n%len(signals)]) })
		asking.Go(func() {
			r, path := lookup(origin, i)
			r.Tag = deathTag
			for s.ask(origin, r, path).Answer.Status != notFound && s.now() < began+longOutage {
				time.Sleep(round / 2)
			}
		})
	}
	asking.Wait()
	s.sleepUntil(began + usualKeepalive + deniedAfter + commandTimeout)
	return func() { each(victims, func(_ int, i id) { s.bringBack(i, s.fieldSlot(i), keptDisk) }) }
}

// troubleNAT has the NAT lose all mappings, then change its address, and then forget sooner than keep-alives come.
func (s *schedule) troubleNAT() {
	const poorTime = 4 * usualKeepalive
	upset := func(fault string, length time.Duration, change func()) {
		s.count(fault, s.metered)
		began := s.now()
		change()
		s.must(forgetMappings())
		time.Sleep(length)
		s.must(forgetAfter(usualBinding))
		s.locked(func() { s.rec.Forgets = append(s.rec.Forgets, span{began, s.now()}) })
		time.Sleep(usualKeepalive + renewalTime + commandTimeout)
	}
	upset("NAT reset", 0, func() {})
	upset("NAT with a new address", 0, func() { s.must(translateTo(outerSlots + 2)) })
	s.expectWarning(s.metered, poorTime+usualKeepalive, "a NAT that forgets it", "short_binding")
	upset("NAT that soon forgets", poorTime, func() { s.must(forgetAfter(shortBinding)) })
}

// crowdLeaf has the members ask for the leaf with a plan 2,000 times a second, and then for one with none.
func (s *schedule) crowdLeaf() {
	const gap, length = 500 * time.Microsecond, 5 * time.Second
	crowd := func(target id) {
		s.count("crowd on a leaf", target)
		s.scan(gap, length, func() func() { return s.asking("crowd", s.line, lookup, target) })
		s.scans.Wait()
	}
	s.meter([]id{s.metered}, nil, func() { crowd(s.metered) })
	crowd(s.oneOf(s.leaves))
}

// partSites cuts one site and a third of the members from the rest. The leaves reach both.
func (s *schedule) partSites() {
	sides := map[id]int{}
	for _, i := range slices.Concat(s.hostsOf(1), s.draft(s.random).adjacent(s.percent(33))) {
		sides[i] = farSide
	}
	s.count("sites cut apart", firstHost)
	heal := s.cut(sides, parts(s.liveIDs(), sides, nil))
	time.Sleep(2 * quietTime)
	heal()
}

// loseSite has a host lose its link to the carrier, pause and die, and then the rest of its site.
// Ten leaves then get the worst links that L2 covers, and others die.
func (s *schedule) loseSite() {
	const step, weakLeaves = 20 * time.Second, 10
	site, d := s.hostsOf(0), s.leafDraft()
	s.cutFromCarrier(site[0], step)
	s.hurt(site[0], paused, step)
	returnFirst := s.blackOut(site[0])
	time.Sleep(step)
	returnRest := s.blackOut(site[1:]...)
	for _, i := range d.scattered(weakLeaves) {
		s.later(0, func() { s.weaken(i, 3*usualKeepalive) })
	}
	returnLeaves := s.strike(d.scattered(len(s.leaves) / 10))
	s.pending.Wait()
	returnLeaves()
	returnFirst()
	returnRest()
}

// upgraded returns the members that clients may ask.
func (s *schedule) upgraded() []id {
	return slices.DeleteFunc(slices.Clone(s.line), func(i id) bool { return s.listener(i) == nil })
}

func (s *schedule) cutFromCarrier(host id, length time.Duration) {
	a := s.agent(host)
	s.impose(a, offCarrier, length, func(on bool) { s.router.radios[a.slot].offCarrier.Store(on) })
}

// weaken gives a leaf 30% loss each way, and a round trip of 3 s.
func (s *schedule) weaken(leaf id, length time.Duration) {
	const delay = 1500*time.Millisecond - linkDelay - linkJitter - 5*time.Millisecond
	radio := &s.router.radios[s.agent(leaf).slot]
	radio.delay.Store(int64(delay))
	s.hurt(leaf, lossiest, length)
	radio.delay.Store(0)
}

func (s *schedule) killHosts() {
	returnHosts := s.blackOut(s.hosts...)
	time.Sleep(longOutage)
	returnHosts()
	s.awaitJoins(s.hosts)
	s.awaitListening()
}

// freezeHosts keeps clients from the hosts meanwhile, since none waits that long for an answer.
func (s *schedule) freezeHosts() {
	each(s.hosts, func(_ int, i id) {
		a := s.agent(i)
		s.locked(func() { a.listening = false })
		time.Sleep(commandTimeout + requestTimeout)
		s.hurt(i, paused, longOutage)
		s.locked(func() { a.listening = true })
	})
	s.awaitListening()
}

// loseCarrier drops all the traffic of all leaves. Meanwhile a host restarts with an empty disk.
func (s *schedule) loseCarrier() {
	for _, i := range append(slices.Clone(s.leaves), s.metered) {
		s.later(0, func() { s.hurt(i, carrierOut, longOutage) })
	}
	s.later(longOutage.Seconds()/5, func() { s.restartNow(s.hosts[0], emptyDisk) })
	s.pending.Wait()
	s.awaitListening()
}

// stealLeaf revokes a leaf that goes on running, which may cost the idle others nothing. A spare then takes its id.
func (s *schedule) stealLeaf() {
	const length = 4 * usualKeepalive
	d := s.leafDraft()
	stolen, asker := s.agent(d.scattered(1)[0]), s.upgraded()[0]
	s.idle.Store(true)
	defer s.idle.Store(false)
	time.Sleep(commandTimeout + requestTimeout) // The last calls end.
	s.scan(round, length, func() func() {
		return s.asking("near trouble", []id{asker}, []question{lookup, aged(lookup)}[s.random.IntN(2)], stolen.ID)
	})
	s.meter(d.left, nil, func() {
		s.impose(stolen, revoked, length, func(on bool) {
			if on {
				s.administer("revoke", stolen.ID.String(), "--authority", s.authority(), "--api", s.agent(asker).api)
				time.Sleep(revokedWithin)
			}
		})
	})
	s.takeDown(stolen.ID, syscall.SIGKILL)
	s.must(os.RemoveAll(s.credentials(stolen.ID)))
	s.bringBack(stolen.ID, stolen.slot, emptyDisk)
}
