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

// manyPerHost is how many keep-alives in 25 s let a host tell the loss of three quarters of
// its leaves before a lease lapses.
const manyPerHost = 64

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
	promise, excuse := "L2", j.excuseUnmarked(f.origin, leaf, during)
	if a.Partitioned {
		promise, excuse = "L4", report.LeafMarked
		if j.mayAsk(f.origin, during) && j.callable(f.origin, leaf, during) {
			excuse = ""
		}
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
	lost := [2][]*leafCut{j.lostSite(leaf, 0, recent), j.lostSite(leaf, 1, recent)}
	hostOnBadLink := slices.ContainsFunc(j.allHosts(), func(host int32) bool { return j.onBadLink(host, recent) })
	switch {
	case t.beyond[leaf].touch(recent), t.junk[leaf].touch(recent), hostOnBadLink, lost[0] != nil && lost[1] != nil:
		return report.LeafOutOfReach
	case j.mayLackLeaf(origin, leaf, during):
		return report.DeniedInUpheaval
	}
	for site, cuts := range lost {
		if slices.ContainsFunc(cuts, func(k *leafCut) bool { return !j.toldOfLoss(leaf, site, k, during) }) {
			return report.LeafOnOneSite
		}
	}
	return ""
}

// onBadLink reports whether a host's own link was rough while it ran. A pause is not that.
func (j *leafJudge) onBadLink(host int32, during span) bool {
	return slices.ContainsFunc(j.truth.rough[host], func(s span) bool {
		return s.touches(during) && !slices.Contains(j.lives[host].pauses, s)
	})
}

// lostSite returns the cuts that have kept a leaf from a host of a site, and that the
// host could not tell from a storm.
// A site that has no host is lost for good.
func (j *leafJudge) lostSite(leaf int32, site int, during span) (cuts []*leafCut) {
	if len(j.hosts[site]) == 0 {
		return []*leafCut{{cut: &cut{span: span{longAgo, forever}}}}
	}
	many := time.Duration(j.perHost())*scenario.DefaultKeepalive >= manyPerHost*j.settings.Keepalive
	for i, k := range j.truth.cuts {
		for _, host := range j.hosts[site] {
			most := many && 4*k.parted[host] >= 3*len(j.leaves)
			told := k.parted[host] == len(j.leaves) || most
			if !told && k.touches(during) && k.parts(host, leaf) {
				cuts = append(cuts, &j.truth.cuts[i])
			}
		}
	}
	return cuts
}

// toldOfLoss reports whether the other site could tell a site that a leaf has lost it, and
// that site has kept its memory since.
func (j *leafJudge) toldOfLoss(leaf int32, site int, k *leafCut, during span) bool {
	if len(j.hosts[site]) == 0 {
		return true
	}
	from := max(k.from, j.lives[leaf].bootAt(during.from).from)
	telling := span{from - calledAfterReturn, from + j.settings.Keepalive + calledAfterReturn}
	told := j.serves(1-site, telling, append(j.allHosts(), leaf)...) && !j.truth.rough[leaf].touch(telling)
	return told && j.serves(site, span{telling.from, during.to})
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
