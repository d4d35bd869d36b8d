package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// manyPerHost is how many keep-alives in 25 s let a host tell the loss of three quarters of
	// its leaves before a lease lapses.
	manyPerHost = 64
	// A host that has fewOwn leaves or more does not listen while half are missing.
	// One is that once its keep-alive is missedAfter late.
	fewOwn, missedAfter = 8, 5 * time.Second
)

// judgeLeaves is L1 for each leaf that an attempt lists, and L2 for each that it denies.
func (j *leafJudge) judgeLeaves(r *record.Request, a *record.Attempt, f *finding) {
	for i, p := range a.Gateways {
		outOfOrder := i > 0 && p.ID <= a.Gateways[i-1].ID
		if !r.Range.Contains(p.ID) || outOfOrder {
			j.wrongf("L1", r, a, f, "listed %s twice, out of order or outside its range", p.ID)
		}
		j.judgeFoundLeaf(r, a, f, p)
	}
	for _, line := range a.Lines {
		so := &record.Attempt{Sent: a.Sent, Answered: line.At, Reply: record.Reply{Partitioned: line.Partitioned}}
		if line.State == record.StateUp {
			j.judgeFoundLeaf(r, so, f, line.Gateway)
		} else if line.State == record.StateDown && j.isLeaf(line.Gateway.ID) {
			j.judgeDeniedLeaf(r, so, f, j.places[line.Gateway.ID])
		}
	}
	for _, leaf := range j.deniedBy(r, a) {
		j.judgeDeniedLeaf(r, a, f, leaf)
	}
}

// deniedBy returns the leaves that a definite answer leaves out.
func (j *leafJudge) deniedBy(r *record.Request, a *record.Attempt) (denied []int32) {
	page := skipplus.Range{From: a.From, To: r.Range.To}
	if a.More && a.Next > page.From {
		page.To = min(a.Next-1, page.To)
	}
	if a.Outcome != record.NotFound && a.Outcome != record.Complete {
		return nil
	}
	for _, leaf := range j.leavesIn(page) {
		if _, listed := slices.BinarySearchFunc(a.Gateways, j.ids[leaf], compareID); !listed {
			denied = append(denied, leaf)
		}
	}
	return denied
}

// judgeFoundLeaf lets a leaf go without an address only if a NAT or a move may have hidden that.
func (j *leafJudge) judgeFoundLeaf(r *record.Request, a *record.Attempt, f *finding, p scenario.Pointer) {
	if !j.isLeaf(p.ID) {
		return
	}
	leaf, during := j.places[p.ID], f.during(a).since(j.settings.MaxAge)
	hidden := j.roles[leaf] == scenario.NAT || j.truth.moved[leaf].touch(span{longAgo, during.to})
	switch l := &j.lives[leaf]; {
	case !l.mayHaveRun(during):
		j.wrongf("L1", r, a, f, "returned the leaf %s, which had not run since %v", p.ID, during.from)
	case p.Slot == record.NoAddress && hidden:
	case j.roles[leaf] == scenario.NAT || !l.mayHaveRunAt(p.Slot, during):
		j.wrongf("L1", r, a, f, "returned the leaf %s at slot %d, where nobody reached it then", p.ID, p.Slot)
	}
}

func (j *leafJudge) judgeDeniedLeaf(r *record.Request, a *record.Attempt, f *finding, leaf int32) {
	during := f.during(a)
	if f.wrong || !j.lives[leaf].findable(during) {
		return
	}
	f.missed = true
	promise, excuse := "L4", report.LeafMarked
	switch {
	case !a.Partitioned:
		promise, excuse = "L2", j.excuseUnmarked(f.origin, leaf, during)
	case j.callable(f.origin, leaf, during) && j.mayAsk(f.origin, during):
		excuse = ""
	}
	if excuse != "" {
		f.excuse = cmp.Or(f.excuse, excuse)
		return
	}
	f.denied = true
	j.wrongf(promise, r, a, f, "denied the leaf %s, which was %s (marked: %t)", j.ids[leaf],
		j.standing(leaf, a.Sent, f), a.Partitioned)
}

// excuseUnmarked has the cases that L2 leaves out. journal/leaves.md proves that no protocol could mark them.
func (j *leafJudge) excuseUnmarked(origin, leaf int32, during span) report.Excuse {
	t, slowly := &j.truth, during.since(j.settings.Keepalive+slowDeniedAfterKeepalive)
	recent := during.since(leafRecovers)
	if t.rough[leaf].touch(slowly) {
		recent = slowly
	}
	recent = j.lives[leaf].sinceBoot(recent, during.from)
	lost := [2][]*leafCut{j.lostSite(leaf, 0, recent, during.from), j.lostSite(leaf, 1, recent, during.from)}
	outOfReach := func(site int) bool {
		onBadWay := func(host int32) bool { return j.onBadWay(leaf, host, recent) }
		return lost[site] != nil || slices.ContainsFunc(j.sites[leaf][site], onBadWay)
	}
	switch {
	case t.beyond[leaf].touch(recent), t.junk[leaf].touch(recent), outOfReach(0) && outOfReach(1):
		return report.LeafOutOfReach
	case j.mayLackLeaf(origin, leaf, during):
		return report.DeniedInUpheaval
	}
	for site, cuts := range lost {
		untold := func(k *leafCut) bool { return !j.toldOfLoss(leaf, site, k, during) }
		unknown := cuts == nil || slices.ContainsFunc(cuts, untold)
		if outOfReach(site) && unknown && !j.holdsAndAnswers(origin, leaf, 1-site, during) {
			return report.LeafOnOneSite
		}
	}
	return ""
}

// holdsAndAnswers reports whether a site has been in order for long enough to hold a leaf, and to say so to an origin.
func (j *leafJudge) holdsAndAnswers(origin, leaf int32, site int, during span) bool {
	since := during.since(j.settings.Keepalive + calledAfterReturn)
	// On a rough link, all tries at a site that has returned may be lost for as long as a slow lease lasts.
	if slowly := during.since(j.settings.Keepalive + slowDeniedAfterKeepalive); j.truth.rough[leaf].touch(slowly) {
		since = slowly
	}
	return j.allServe(j.sites[leaf][site], since, slices.Concat(j.hostsOf(leaf), j.askersFor(origin), []int32{leaf})...)
}

// onBadWay reports whether a host's own link, while it ran, was worse than L2 covers, or added to a leaf's trouble.
// L2 does cover one that passes nothing.
func (j *leafJudge) onBadWay(leaf, host int32, during span) bool {
	troubles := j.truth.beyond[host]
	if j.truth.rough[leaf].touch(during) {
		troubles = j.truth.rough[host]
	}
	passesSome := func(s span) bool {
		return slices.ContainsFunc(j.links.Paths(int(host)), func(path scenario.Path) bool {
			return s.covers(instant(path.Since)) && path.Loss() < 1
		})
	}
	return slices.ContainsFunc(troubles, func(s span) bool { return s.touches(during) && passesSome(s) })
}

// lostSite returns the cuts that have kept a leaf from a host of a site, and that the site could not tell from a storm
// when it was asked. A site that has no host is lost for good.
func (j *leafJudge) lostSite(leaf int32, site int, during span, askedAt time.Duration) (cuts []*leafCut) {
	hosts := j.sites[leaf][site]
	if len(hosts) == 0 {
		return []*leafCut{{cut: &cut{span: span{longAgo, forever}}}}
	}
	many := j.hearsAtLeast(leaf, manyPerHost)
	for i, k := range j.truth.cuts {
		for _, host := range hosts {
			served := len(j.served[host])
			told := k.parted[host] == served || many && 4*k.parted[host] >= 3*served
			if !told && k.touches(during) && k.parts(host, leaf) {
				cuts = append(cuts, &j.truth.cuts[i])
			}
		}
	}
	if cuts != nil && slices.ContainsFunc(hosts, func(host int32) bool { return j.missesHalf(host, askedAt) }) {
		return nil
	}
	return cuts
}

// missesHalf reports whether cuts have surely kept the keep-alives of over half its own leaves from a host.
// No storm that demands an unmarked denial looks like that.
func (j *leafJudge) missesHalf(host int32, at time.Duration) bool {
	expected, missing := 0, 0
	for _, leaf := range j.own[host] {
		if l := &j.lives[leaf]; l.findable(instant(at)) && !l.goodbyes.touch(span{longAgo, at}) {
			expected, missing = expected+1, missing+oneIf(j.surelyMissed(leaf, host, at))
		}
	}
	return expected >= fewOwn && 2*missing > len(j.own[host])
}

func (j *leafJudge) surelyMissed(leaf, host int32, at time.Duration) bool {
	return slices.ContainsFunc(j.truth.cuts, func(k leafCut) bool {
		stops := k.parts(leaf, host) && (k.receivers == nil || anyStops([]*cut{k.cut}, leaf, host))
		late := missedAfter
		if stops && j.mayHaveLostSite(leaf, k.from-1) {
			late = slowDeniedAfterKeepalive
		}
		return stops && k.sure.covers(instant(at).since(j.settings.Keepalive+late))
	})
}

// toldOfLoss reports whether the other site could tell a site that a leaf has lost it, and
// that site has had no junk since.
func (j *leafJudge) toldOfLoss(leaf int32, site int, k *leafCut, during span) bool {
	t, hosts := &j.truth, j.sites[leaf][site]
	if len(hosts) == 0 {
		return true
	}
	from := max(k.from, j.lives[leaf].bootAt(during.from).from)
	// A leaf that has lost the other site too for a while has looked dead, and must tell it again.
	for _, other := range t.cuts {
		reaches := func(host int32) bool { return !other.parts(leaf, host) }
		brief := other.to-other.from <= longestLeafFade
		if other.from >= during.to || other.to < from || brief || slices.ContainsFunc(j.sites[leaf][1-site], reaches) {
			continue
		}
		// Only a host that has run meanwhile can have taken its word back.
		missed := span{other.from + longestLeafFade, min(other.to, during.to)}
		if !slices.ContainsFunc(j.sites[leaf][1-site], func(host int32) bool { return j.lives[host].mayHaveRun(missed) }) {
			continue
		}
		if other.to > during.to-j.settings.Keepalive-2*calledAfterReturn {
			return false
		}
		from = other.to + calledAfterReturn + 1
	}
	telling := span{from - calledAfterReturn, from + j.settings.Keepalive + calledAfterReturn}
	tells := j.allServe(j.sites[leaf][1-site], telling, append(j.hostsOf(leaf), leaf)...) && !t.rough[leaf].touch(telling)
	since := span{telling.from, during.to}
	forgot := func(host int32) bool { return t.junk[host].touch(since) }
	return tells && j.allServe(hosts, span{telling.from, min(telling.to, during.to)}) && !slices.ContainsFunc(hosts, forgot)
}

// mayLackLeaf reports whether an origin may never have learned of a leaf, or has had junk in its place.
// That is P8's time after a heal or garbage.
func (j *leafJudge) mayLackLeaf(origin, leaf int32, during span) bool {
	recent := lately(during, 1)
	isNew := j.lives[leaf].boots[0].from != longAgo || j.scenario.Cold
	apart := slices.ContainsFunc(j.members.partitions, func(k *cut) bool { return k.touches(recent) })
	return slices.ContainsFunc(j.standIns(origin, during), func(member int32) bool {
		unheard := isNew && apart
		return j.members.holdsGarbage(member, during, 1) || unheard
	})
}
