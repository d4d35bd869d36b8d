package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// The times of L2 to L4. Those named for a keep-alive come on top of one.
const (
	longestLeafFade = 5 * time.Second
	// deniedAfterKeepalive is L3's, and slowDeniedAfterKeepalive the same for a leaf that had lost a site.
	deniedAfterKeepalive, slowDeniedAfterKeepalive = 20 * time.Second, 220 * time.Second
	deniedAfterGoodbye                             = time.Second
	// These are L4's.
	calledAfterKeepalive, calledAfterReturn = 5 * time.Second, 30 * time.Second
	unmarkedAfterKeepalive                  = 250 * time.Second
	// leafRecovers is how long a leaf on a good link is given after its own outage. It holds three slow tries.
	leafRecovers = 80 * time.Second
	// membersRecover is how long after their own trouble the members may still mark answers.
	membersRecover = 3 * time.Minute
	// goodLoss is what L4 and L5 take for a good link, with room for both ends.
	goodLoss = 0.011
)

// leafTruth is what befell leaves, hosts and the ways between them. Its slices are by place.
type leafTruth struct {
	// beyond holds the times at which a gateway's own link, or a pause, was worse than L2 covers.
	// rough holds those at which it was not good.
	beyond, rough []spans
	// moved holds the moments at which its address changed or its NAT forgot it, and junk
	// those at which it was scrambled. wiped holds its starts with an empty or old disk.
	moved, junk, wiped []spans
	cuts               []leafCut
	// thin holds the times at which over a quarter of a host's leaves were off, on rough links or cut from it.
	thin map[int32]spans
	// forgotten holds those at which any NAT was reset.
	forgotten spans
	// upset holds the times at which the members may have cause for a mark of their own.
	upset spans
	// restless holds those at which a member that is no host had a fault, or a cut between members began or ended.
	restless spans
}

// leafCut is a cut, with what it does to each host.
type leafCut struct {
	*cut
	// parted counts those of a host's leaves that it parts from it.
	parted map[int32]int
}

func (j *leafJudge) findTruth() {
	t, size := &j.truth, len(j.ids)
	for _, byPlace := range []*[]spans{&t.beyond, &t.rough, &t.moved, &t.junk, &t.wiped} {
		*byPlace = make([]spans, size)
	}
	j.report.Leaves = &report.Leaves{Count: len(j.leaves), Hosts: len(j.hosts)}
	for place, role := range j.roles {
		if role != scenario.Member {
			t.beyond[place], t.rough[place] = linkTroubles(j.links.Paths(place), j.lives[place].pauses)
		}
	}
	j.findMoves()
	for _, k := range slices.Concat(j.partitions, j.blocks) {
		parted := map[int32]int{}
		for _, host := range j.hosts {
			for _, leaf := range j.served[host] {
				parted[host] += oneIf(k.parts(host, leaf))
			}
		}
		t.cuts = append(t.cuts, leafCut{k, parted})
	}
	t.thin = map[int32]spans{}
	for _, host := range j.hosts {
		t.thin[host] = j.overAQuarter(j.served[host], func(leaf int32) spans { return t.troublesBetween(leaf, host) })
	}
	j.findUpset()
	for place := range j.lives {
		if l := &j.lives[place]; len(l.stays) == 1 && l.awake.cover(span{0, j.end}) && l.stays[0].to == forever {
			j.homes[place] = l.stays[0].slot
		}
	}
}

// troublesBetween returns the times at which a leaf's way to a host was rough or cut, in no order.
func (t *leafTruth) troublesBetween(leaf, host int32) spans {
	troubles := slices.Clone(t.rough[leaf])
	for _, k := range t.cuts {
		if k.parts(leaf, host) {
			troubles = append(troubles, k.span)
		}
	}
	return troubles
}

// linkTroubles goes by a gateway's own link, with an ordinary one at the other end.
func linkTroubles(paths []scenario.Path, pauses spans) (beyond, rough spans) {
	beyond, rough = slices.Clone(pauses), slices.Clone(pauses)
	lastRough := longAgo
	for i, path := range paths {
		path.Peer = paths[0].Peer
		held := span{path.Since, forever}
		if i+1 < len(paths) {
			held.to = paths[i+1].Since
		}
		lossy := path.Loss() > goodLoss
		good := !lossy && path.RoundTrip() <= scenario.AssumedRoundTrip
		if good || held.from == held.to {
			continue
		}
		rough = append(rough, held)
		// A fade is covered if no other trouble of the kind comes within the same renewal.
		alone := held.from-lastRough > deniedAfterKeepalive
		fade := path.Loss() >= 1 && held.to-held.from <= longestLeafFade
		switch {
		case path.RoundTrip() > longestRoundTrip, lossy && !alone:
			beyond = append(beyond, held)
		case path.Loss() > heaviestLoss && !fade:
			beyond = append(beyond, held)
		}
		if lossy {
			lastRough = held.to
		}
	}
	return merged(beyond), merged(rough)
}

func (j *leafJudge) findMoves() {
	t := &j.truth
	slots := map[int32]scenario.Slot{}
	for _, g := range j.scenario.Fleet {
		slots[j.places[g.ID]] = g.Slot
	}
	for _, f := range j.faults {
		switch place := j.places[f.ID]; f.Op {
		case scenario.OpForget:
			t.forgotten.add(f.span)
			for _, id := range j.scenario.Members(f.Group) {
				t.moved[j.places[id]].add(f.span)
			}
		case scenario.OpReaddress, scenario.OpStart:
			if slots[place] != f.Slot {
				t.moved[place].add(f.span)
			}
			slots[place] = f.Slot
			if f.Op == scenario.OpStart && f.Disk != scenario.DiskKept {
				t.wiped[place].add(f.span)
			}
		case scenario.OpCorrupt:
			// Junk that is aimed at a paused gateway waits for it.
			pause := j.lives[place].pauses.lastFrom(f.span.from)
			t.junk[place].add(span{f.span.from, max(f.span.to, pause.to)})
		default:
		}
	}
}

// overAQuarter returns the times at which that many of some gateways were off or in trouble.
// Those that have yet to start do not count.
func (j *leafJudge) overAQuarter(gateways []int32, troublesOf func(int32) spans) (times spans) {
	type change struct {
		at time.Duration
		by int
	}
	var changes []change
	present := 0
	for _, gateway := range gateways {
		awake, out := j.lives[gateway].awake, troublesOf(gateway)
		present += oneIf(awake.cover(instant(-1)))
		for i, run := range awake {
			next := forever
			if i+1 < len(awake) {
				next = awake[i+1].from
			}
			out = append(out, span{run.to, next})
		}
		for _, s := range merged(out) {
			changes = append(changes, change{s.from, +1}, change{s.to, -1})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for _, c := range changes {
		count += c.by
		times.set(c.at, 4*count > present && c.at < j.end)
	}
	return times
}

func (j *leafJudge) findUpset() {
	var members []int32
	var upset, restless []span
	for place, l := range j.members.lives {
		members = append(members, j.places[j.members.ids[place]])
		if j.roles[members[place]] != scenario.Host {
			restless = slices.Concat(restless, l.troubled, j.truth.junk[members[place]])
		}
		upset = append(upset, l.badLink...)
		upset = append(upset, j.truth.junk[members[place]]...)
	}
	for _, k := range slices.Concat(j.members.partitions, j.members.blocks) {
		upset, restless = append(upset, k.span), append(restless, instant(k.from), instant(k.to))
	}
	if j.scenario.Cold {
		upset, restless = append(upset, instant(0)), append(restless, instant(0))
	}
	j.truth.restless = merged(restless)
	manyOff := j.overAQuarter(members, func(int32) spans { return nil })
	j.truth.upset = merged(slices.Concat(upset, manyOff))
}

// since returns a span that reaches further back.
func (s span) since(earlier time.Duration) span { return span{s.from - earlier, s.to} }
