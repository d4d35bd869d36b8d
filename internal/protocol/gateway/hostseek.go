package gateway

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/leafwatch"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Members of an older release pass no list of hosts on, so a gateway beside them must find the hosts by their ids.
// Until it has, or knows that there are none, it vouches for no absence.

const (
	// seekEvery is the pace of the search while that is in doubt.
	seekEvery = time.Second
	// A gateway with a host's id that has shown no list for noHostAfter is none.
	noHostAfter = safety.ListGossip
	// maxUnsure caps the requests whose denials may wait. Those of any others are refused.
	maxUnsure = 4096
)

// hostSeek is what a gateway with no list knows of the fleet's hosts.
type hostSeek struct {
	// sight is as of the last review. While it is clear, the next is due at reviewAt. The next search is due at searchAt.
	sight              leafwatch.Sight
	reviewAt, searchAt base.Time
	// searched: this run has had a whole list of the reserved ids. The last had the running, as all have since runningAt,
	// and lacked the missing.
	searched         bool
	running, missing []skipplus.ID
	runningAt        base.Time
	// deadlines are those of the requests that began blind, and denials the answers that wait for the search.
	deadlines map[uint64]base.Time
	denials   []search.Answer
}

func (g *Gateway) amidOlder() bool { return slices.ContainsFunc(g.table.Neighbors, leaflist.Older) }

// hostIDs returns those of the roster that a host may have, less the retired.
func (g *Gateway) hostIDs() []skipplus.ID {
	return slices.DeleteFunc(slices.Collect(g.roster.Within(hostid.Reserved)), func(id skipplus.ID) bool {
		return !hostid.Valid(id) || id == g.self.ID || register.IsRetired(g.retirements.Table().Get(id).Version)
	})
}

func (g *Gateway) hostSight() leafwatch.Sight {
	s := &g.hostSeek
	switch {
	case g.leaves != nil || s.sight == leafwatch.Clear && g.self.Now < s.reviewAt:
		return leafwatch.Clear
	case !g.self.Joined:
		return leafwatch.Unjoined
	case !g.amidOlder():
		return leafwatch.Clear
	case !s.searched && !g.roster.CaughtUp():
		return leafwatch.Blind
	case len(s.running) > 0 && g.self.Now-s.runningAt < noHostAfter:
		return leafwatch.Blind
	}
	unfound := g.unfoundHosts()
	switch {
	case len(unfound) == 0:
		return leafwatch.Clear
	case !slices.Equal(unfound, s.missing):
		return leafwatch.Blind
	}
	return leafwatch.HostsOff
}

func (g *Gateway) unfoundHosts() []skipplus.ID {
	return slices.DeleteFunc(g.hostIDs(), func(id skipplus.ID) bool { return slices.Contains(g.hostSeek.running, id) })
}

// reviewHostSeek searches if that is due, and ends the requests that have waited. It returns when it is next needed.
func (g *Gateway) reviewHostSeek() base.Time {
	s, now := &g.hostSeek, g.self.Now
	if s.sight = g.hostSight(); now >= s.reviewAt {
		s.reviewAt = now + seekEvery
	}
	g.watches.SetSight(s.sight)
	next := base.Never
	if s.sight == leafwatch.Blind || s.sight == leafwatch.HostsOff {
		if now >= s.searchAt || s.searchAt > now+auditEvery {
			g.searchHosts()
		}
		next = s.searchAt
	}
	waiting := s.denials
	s.denials = nil
	for _, denial := range waiting {
		g.finishUnlessBlind(denial)
	}
	for _, denial := range s.denials {
		next = min(next, s.deadlines[denial.Tag])
	}
	return next
}

func (g *Gateway) searchHosts() {
	s := &g.hostSeek
	if s.searchAt = g.self.Now + seekEvery; s.sight == leafwatch.HostsOff {
		s.searchAt = g.self.Now + auditEvery
	}
	g.searches.Range(search.RangeRequest{
		Tag: search.ByHostSeek.Tag(0), Range: hostid.Reserved, Limit: leaflist.MaxHosts, Timeout: DefaultTimeout,
	})
}

// noteUnsure lets the denial of a request wait, if that begins before the gateway can know of any hosts.
func (g *Gateway) noteUnsure(tag uint64, timeout base.Time) {
	s, sight := &g.hostSeek, g.hostSight()
	if (sight == leafwatch.Blind || sight == leafwatch.Unjoined) && len(s.deadlines) < maxUnsure {
		if s.deadlines == nil {
			s.deadlines = map[uint64]base.Time{}
		}
		s.deadlines[tag] = g.self.Now + min(timeout, MaxTimeout)
	}
}

// finishUnlessBlind takes the answer to a request that has asked no host.
func (g *Gateway) finishUnlessBlind(answer search.Answer) {
	s, sight := &g.hostSeek, g.hostSight()
	denies := answer.Outcome == search.NotFound || answer.Outcome == search.Complete
	if denies && sight == leafwatch.Blind && g.self.Now < s.deadlines[answer.Tag] {
		s.denials = append(s.denials, answer)
		return
	}
	if answer.Outcome != search.Partial {
		delete(s.deadlines, answer.Tag)
	}
	if sight == leafwatch.Blind || g.leaves.wasBlindAt(answer.Began) {
		answer.Silent = nil // A stream would call them down.
		if denies {
			answer = search.Answer{Tag: answer.Tag, Reason: search.ReasonRepairing, Members: answer.Members, Details: answer.Details}
		}
	} else if sight == leafwatch.HostsOff && (denies || len(answer.Silent) > 0) {
		answer.Partitioned = true
	}
	g.finish(answer)
}

// seekHosts keeps a list up to date that older neighbors would leave as it is. It is called at each audit.
func (g *Gateway) seekHosts() {
	s := &g.hostSeek
	s.runningAt, s.reviewAt = min(s.runningAt, g.self.Now), min(s.reviewAt, g.self.Now)
	maps.DeleteFunc(s.deadlines, func(_ uint64, at base.Time) bool { return at < g.self.Now || at > g.self.Now+MaxTimeout })
	if !g.self.Joined || !g.amidOlder() {
		return
	}
	if ids := g.hostIDs(); len(ids) > 0 {
		id := ids[g.self.Random.IntN(len(ids))]
		g.searches.Lookup(search.LookupRequest{Tag: search.ByHostSeek.Tag(0), ID: id, Timeout: DefaultTimeout})
	}
}

// onHostSought takes in the answer to either. A member with such an id need not be a host, so it is only asked for its list.
func (g *Gateway) onHostSought(answer *search.Answer) {
	switch {
	case answer.Outcome != search.Found:
		g.onHostsListed(answer)
	case g.leaves == nil:
		g.pacer.Post(pacer.Notices, answer.Gateway.Address, leaflist.Question())
	default:
		g.leaves.list.Differs(answer.Gateway.Address)
	}
}

func (g *Gateway) onHostsListed(answer *search.Answer) {
	s := &g.hostSeek
	found := slices.DeleteFunc(answer.Members, func(p wire.Pointer) bool { return !hostid.Valid(p.ID) || p.ID == g.self.ID })
	var running []skipplus.ID
	for _, host := range found {
		running = append(running, host.ID)
		g.pacer.Post(pacer.Notices, host.Address, leaflist.Question())
	}
	if answer.Outcome != search.Complete {
		return
	}
	if !slices.Equal(running, s.running) {
		s.running, s.runningAt = running, g.self.Now
	}
	s.searched, s.missing = true, g.unfoundHosts()
}
