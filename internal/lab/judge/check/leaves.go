package check

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// leafJudge judges L1 to L5. Leaves are no part of any overlay, so the checker of P1 to P9 sees the run without them.
// This one has a checker of its own for the lives and cuts of the whole fleet, and shows the
// other each answer less its leaves.
type leafJudge struct {
	// The embedded judge has all gateways. It shares its report and figures with members, which has no leaves.
	*requestJudge
	members  *requestJudge
	settings scenario.Leaves
	roles    []scenario.Role
	// leaves are in order.
	leaves []int32
	hosting
	truth  leafTruth
	usages []record.Usage
	// watched is what the client at each gateway was told.
	watched map[skipplus.ID][]record.Watched
	// originates marks the gateways that have made a request that concerns leaves, and asked
	// those too and the leaves in one.
	originates, asked []bool
}

// newLeafJudge follows the replay of the members. It returns nil for a fleet that has only those.
func newLeafJudge(s *scenario.Scenario, members *requestJudge) (*leafJudge, error) {
	if !s.HasLeaves() {
		return nil, nil
	}
	c := newChecker(s, members.parts)
	c.report, c.listed, c.seconds, c.see = members.report, members.listed, members.seconds, members.see
	j := &leafJudge{
		requestJudge: &requestJudge{checker: c, byTag: members.byTag}, members: members,
		settings: s.Leaves.WithDefaults(),
		watched:  map[skipplus.ID][]record.Watched{}, roles: make([]scenario.Role, len(c.ids)),
		originates: make([]bool, len(c.ids)), asked: make([]bool, len(c.ids)),
	}
	for _, g := range s.Fleet {
		j.roles[c.places[g.ID]] = g.Role
	}
	for place, role := range j.roles {
		if role.IsLeaf() {
			j.leaves = append(j.leaves, int32(place))
		}
	}
	j.findHosting()
	c.ignores = j.ignoresEvent
	seen, err := c.readFleetEvents()
	if err != nil {
		return nil, err
	}
	c.findLives(seen.joins)
	c.findCuts()
	c.homes = slices.Repeat([]scenario.Slot{scenario.NoSlot}, len(c.ids))
	for place, id := range c.ids {
		c.lives[place].counted = c.lives[place].acknowledged
		if member, is := members.places[id]; is {
			c.lives[place].counted = members.lives[member].counted
		}
	}
	j.findTruth()
	return j, nil
}

// ignoresEvent leaves the members' events to their checker, but for those that lives are made of.
func (j *leafJudge) ignoresEvent(event record.Event) bool {
	switch e := event.(type) {
	case record.Fault, record.Join:
		return false
	case record.Traffic:
		return !j.isLeaf(e.Gateway)
	case record.Watched:
		j.watched[e.Gateway] = append(j.watched[e.Gateway], e)
	case record.Usage:
		j.usages = append(j.usages, e)
	}
	return true
}

// ofLeaves returns whether an event is one of a scenario's leaves.
func ofLeaves(s *scenario.Scenario) func(record.Event) bool {
	leaves := map[skipplus.ID]bool{}
	for _, g := range s.Fleet {
		leaves[g.ID] = g.Role.IsLeaf()
	}
	return func(event record.Event) bool {
		switch e := event.(type) {
		case record.Join:
			return leaves[e.Gateway]
		case record.Watched:
			return leaves[e.Peer.ID] && e.News != record.Begun && e.News != record.Synced && e.News != record.Stale
		case record.Table:
			return leaves[e.Gateway]
		case record.TableSize:
			return leaves[e.Gateway]
		case record.Traffic:
			return leaves[e.Gateway]
		}
		return false
	}
}

func (j *leafJudge) isLeaf(id skipplus.ID) bool {
	place, inFleet := j.places[id]
	return inFleet && j.roles[place].IsLeaf()
}

// leavesIn returns the leaves of a range.
func (j *leafJudge) leavesIn(ids skipplus.Range) []int32 {
	first, end := j.within(ids)
	from, _ := slices.BinarySearch(j.leaves, first)
	to, _ := slices.BinarySearch(j.leaves, end)
	return j.leaves[from:to]
}

// takes judges a request if a leaf has made it or lies in its range, and reports whether it has.
// Of any other it judges only the marks.
func (j *leafJudge) takes(part *record.Part, r *record.Request) bool {
	if j == nil {
		return false
	}
	origin, inFleet := j.places[r.Origin]
	if !inFleet {
		return false
	}
	f := finding{origin: origin, clockError: part.ClockError}
	leaves := j.leavesIn(r.Range)
	for i := range r.Attempts {
		j.judgeMark(r, &r.Attempts[i], &f)
	}
	if len(leaves) == 0 && !j.roles[origin].IsLeaf() {
		return false
	}
	j.originates[origin], j.asked[origin] = true, true
	for _, leaf := range leaves {
		j.asked[leaf] = true
	}
	for i := range r.Attempts {
		j.judgeDeadlineOf(r, &r.Attempts[i], &f, part.DeadlineSlack)
		j.judgeLeaves(r, &r.Attempts[i], &f)
		j.judgeMembers(r, &r.Attempts[i], &f)
	}
	j.judgeWait(r, &f)
	j.measureRequest(r, f)
	return true
}

// standIns returns, by their places among the members, the origin or else its hosts that may have asked for it.
func (j *leafJudge) standIns(origin int32, during span) (places []int32) {
	if !j.roles[origin].IsLeaf() {
		return []int32{j.members.places[j.ids[origin]]}
	}
	for _, host := range j.hostsOf(origin) {
		if j.lives[host].mayHaveRun(during) {
			places = append(places, j.members.places[j.ids[host]])
		}
	}
	return places
}

// judgeMembers holds the rest of an answer to P1 and P8.
// An answer through a host is taken to be that of one who would be excused, if any.
func (j *leafJudge) judgeMembers(r *record.Request, a *record.Attempt, f *finding) {
	standIns := j.standIns(f.origin, f.during(a))
	foundLeaf := a.Outcome == record.Found && j.isLeaf(r.Range.From)
	if foundLeaf || len(standIns) == 0 {
		return
	}
	isLeaf := func(p scenario.Pointer) bool { return j.isLeaf(p.ID) }
	rest, attempt := *r, *a
	attempt.Gateways = slices.DeleteFunc(slices.Clone(a.Gateways), isLeaf)
	attempt.Silent = slices.DeleteFunc(slices.Clone(a.Silent), isLeaf)
	attempt.Lines = slices.DeleteFunc(slices.Clone(a.Lines), func(line record.Line) bool {
		return isLeaf(line.Gateway)
	})
	// It may have been held up by its leaves, which says nothing of the members' repair.
	defer copy(j.members.lastRefusedRange, slices.Clone(j.members.lastRefusedRange))

	origin := standIns[0]
	for _, other := range standIns[1:] {
		rest.Origin = j.members.ids[origin]
		if !j.members.wouldBreak(&rest, &attempt, finding{origin: origin, clockError: f.clockError}) {
			break
		}
		origin = other
	}
	rest.Origin = j.members.ids[origin]
	found := finding{origin: origin, clockError: f.clockError}
	j.members.judgeAnswer(&rest, &attempt, &found)
	f.wrong, f.missed, f.denied = f.wrong || found.wrong, f.missed || found.missed, f.denied || found.denied
	f.excuse = cmp.Or(f.excuse, found.excuse)
}

// wouldBreak reports whether an answer would break a promise, and notes nothing.
func (j *requestJudge) wouldBreak(r *record.Request, a *record.Attempt, f finding) bool {
	trial, c := *j, *j.checker
	c.report, c.listed = &report.Report{
		ViolationCounts: map[string]int{}, ViolationKinds: map[report.Kind]int{},
	}, map[string][]report.Violation{}
	trial.checker = &c
	trial.judgeAnswer(r, a, &f)
	return f.wrong
}
