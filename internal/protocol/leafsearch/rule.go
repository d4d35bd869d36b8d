package leafsearch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// verdict is what the hosts' words come to.
type verdict uint8

const (
	// open: some host has yet to speak. held: one has a lease, and is calling.
	open verdict = iota
	held
	// metered: there is a lease, and no host may call.
	metered
	// unsure: no lease is known, but the leaf might run even so. It becomes marked if that lasts.
	unsure
	// The rest are final.
	marked
	absent
	found
)

func (v verdict) final() bool { return v >= marked }

// word is what one host has been asked about a leaf, and has said.
type word struct {
	host skipplus.ID
	// It was last asked at askedAt, and so many times since it last spoke.
	askedAt base.Time
	tries   uint8
	// What it said was asked for at saidAt. If that was of a lease, it wants to be asked again at againAt.
	saidAt, againAt base.Time
	state           wire.LeaseState
	sure            bool
	boot            uint64
	// justLeft: it had the goodbye so lately that no later run can have joined without this site.
	justLeft bool
	// heardAt is when it had last heard the leaf, or long ago if it never has.
	heardAt base.Time
	// whole is all of the word, if that is of a goodbye, or would have found the leaf but for the other hosts.
	whole *wire.Lease
}

// stands takes nil for a host that has not been asked.
func (w *word) stands(now base.Time) bool { return w != nil && now-w.saidAt < safety.WordLasts }

// words are those on one leaf.
type words []word

// of returns nil for a host that has not been asked.
func (all words) of(host skipplus.ID) *word {
	for i := range all {
		if all[i].host == host {
			return &all[i]
		}
	}
	return nil
}

// leased reports whether a word is of a lease. A goodbye cancels its run's at every host.
func (all words) leased(w *word) bool {
	cancels := func(other word) bool { return other.state == wire.GaveUp && other.boot == w.boot }
	return w.state >= wire.Calling && !slices.ContainsFunc(all, cancels)
}

// judge is the rule for not-found.
// A leaf is absent if each of its hosts that is still waited for has lately said that it has no lease.
// That is only sure if all hosts of one site have said so, and are sure.
// The other is then waited for only briefly, and not at all if that site has just had the leaf's goodbye.
func (all words) judge(now base.Time, hosts *hostid.Ranking, waitedFor func(host skipplus.ID, briefly bool) bool) verdict {
	var calling, refusing, sure, left bool
	for site := range hostid.Sites {
		whole, justLeft := len(hosts.In(site)) > 0, false
		for _, host := range hosts.In(site) {
			w := all.of(host)
			switch {
			case !w.stands(now):
				whole = false
			case !all.leased(w):
				whole, justLeft = whole && w.sure, justLeft || w.justLeft
			case w.state == wire.Metered:
				refusing = true
			default:
				calling = true
			}
		}
		sure, left = sure || whole, left || whole && justLeft
	}
	awaited := false
	for site := range hostid.Sites {
		for _, host := range hosts.In(site) {
			awaited = !all.of(host).stands(now) && waitedFor(host, sure) || awaited
		}
	}
	switch {
	case calling:
		return held
	case awaited && !left:
		return open
	case refusing:
		return metered
	case sure:
		return absent
	}
	return unsure
}
