package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// hosting is who serves whom, by the hosts' ids.
type hosting struct {
	hosts []int32
	// sites has, by place, a leaf's hosts in each site.
	sites [][hostid.Sites][]int32
	// served are the leaves that have a host among theirs, and own those that rank it first.
	served, own map[int32][]int32
}

func (j *leafJudge) findHosting() {
	j.sites, j.served, j.own = make([][hostid.Sites][]int32, len(j.ids)), map[int32][]int32{}, map[int32][]int32{}
	var ids []skipplus.ID
	for place, role := range j.roles {
		if role == scenario.Host {
			j.hosts, ids = append(j.hosts, int32(place)), append(ids, j.ids[place])
		}
	}
	for _, leaf := range j.leaves {
		ranking := hostid.Rank(j.ids[leaf], ids)
		for _, id := range ranking.All() {
			host, site := j.places[id], &j.sites[leaf][hostid.Site(id)]
			*site, j.served[host] = append(*site, host), append(j.served[host], leaf)
			if ranking.First(id) {
				j.own[host] = append(j.own[host], leaf)
			}
		}
	}
}

// hostsOf returns those of both sites. A member has none.
func (j *leafJudge) hostsOf(leaf int32) []int32 { return slices.Concat(j.sites[leaf][:]...) }

// inOrder reports whether a host ran at one address, joined and on a good link, with nothing planted in it.
func (j *leafJudge) inOrder(host int32, during span) bool {
	t := &j.truth
	// Leaves learn of a new address from other hosts, once the list has spread.
	moved := t.moved[host].touch(during.since(j.settings.Keepalive + leafRecovers))
	return j.lives[host].findable(during) && !t.rough[host].touch(during) && !t.junk[host].touch(during) && !moved
}

// serves reports whether a host was in order, and in reach of some gateways.
func (j *leafJudge) serves(host int32, during span, gateways ...int32) bool {
	parted := func(gateway int32) bool { return j.cutBetween(host, gateway, during) }
	return j.inOrder(host, during) && !slices.ContainsFunc(gateways, parted)
}

// allServe reports whether there are hosts, and each of them has.
func (j *leafJudge) allServe(hosts []int32, during span, gateways ...int32) bool {
	fails := func(host int32) bool { return !j.serves(host, during, gateways...) }
	return len(hosts) > 0 && !slices.ContainsFunc(hosts, fails)
}

// bothServe is that for a leaf's hosts in both sites.
func (j *leafJudge) bothServe(leaf int32, during span, gateways ...int32) bool {
	return j.allServe(j.sites[leaf][0], during, gateways...) && j.allServe(j.sites[leaf][1], during, gateways...)
}

// siteServes is that for its hosts in one site at least, which an origin must reach too. A leaf does so by its own.
func (j *leafJudge) siteServes(origin, leaf int32, during span, others ...int32) bool {
	others = append(others, j.askersFor(origin)...)
	return slices.ContainsFunc(j.sites[leaf][:], func(hosts []int32) bool { return j.allServe(hosts, during, others...) })
}

// askersFor returns the members that may have asked the hosts for an origin.
func (j *leafJudge) askersFor(origin int32) []int32 {
	if j.roles[origin].IsLeaf() {
		return j.hostsOf(origin)
	}
	return []int32{origin}
}

func (j *leafJudge) cutBetween(a, b int32, during span) bool {
	return slices.ContainsFunc(j.truth.cuts, func(k leafCut) bool { return k.touches(during) && k.parts(a, b) })
}

// mayHaveLostSite reports whether a leaf may have a slow lease at some time. Only the loss of a whole site earns one.
func (j *leafJudge) mayHaveLostSite(leaf int32, at time.Duration) bool {
	before := instant(at).since(2 * (j.settings.Keepalive + slowDeniedAfterKeepalive))
	lost := func(hosts []int32) bool {
		return !slices.ContainsFunc(hosts, func(host int32) bool { return j.serves(host, before, leaf) })
	}
	return slices.ContainsFunc(j.sites[leaf][:], lost) || j.truth.rough[leaf].touch(before) ||
		j.truth.junk[leaf].touch(before)
}

// hearsAtLeast reports whether a leaf's hosts, in the mean, have so many keep-alives of their own leaves in 25 s.
func (j *leafJudge) hearsAtLeast(leaf int32, keepalives int) bool {
	return !slices.ContainsFunc(j.sites[leaf][:], func(hosts []int32) bool {
		own := 0
		for _, host := range hosts {
			own += len(j.own[host])
		}
		return time.Duration(own)*scenario.DefaultKeepalive < time.Duration(keepalives*len(hosts))*j.settings.Keepalive
	})
}
