// Package check judges a run against promises P1 to P9, and measures it.
//
// It first works out what was true: who ran where (lives), who could reach whom
// (cuts), and for each stretch between faults which overlays the fleet had to
// form and when it did (replay). Then it streams the requests past that truth.
// Where a time is uncertain, the gateways get the benefit of the doubt.
// docs/checker.md says how each promise is read.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// violationsListed is how many of each promise a report spells out.
const violationsListed = 100

// checker holds what is known about one run. A gateway is its place in ids.
type checker struct {
	scenario *scenario.Scenario
	parts    []*record.Part
	budget   scenario.Budget
	budgets  []scenario.Budget
	ids      []skipplus.ID
	places   map[skipplus.ID]int32
	// end is when the scenario ended, or the run if that came first.
	end time.Duration

	faults []fault
	lives  []life
	// homes holds the slot of each gateway that surely ran there throughout, or else NoSlot.
	// It settles most of what a request asks without a look at the much larger life.
	homes []scenario.Slot
	links *scenario.LinkPlan
	// partitions are few. Blocks may be many, so each is also listed with the lives that it names.
	partitions, blocks []*cut
	exiles             []exile
	epochs             []epoch
	// epochStarts repeats the start of each epoch's burst, for quick searching.
	epochStarts []time.Duration
	// troubled holds the times when any gateway was.
	troubled spans
	// fleetNeighbors is SKIP+ over the whole fleet, worked out only if a block calls for it.
	fleetNeighbors [][]int32
	// exact holds the times when every stable set was right.
	exact     spans
	upheavals []upheaval

	// ignores, if set, picks the events that are another checker's.
	ignores func(record.Event) bool

	see     func(Judged)
	seconds []second
	report  *report.Report
	listed  map[string][]report.Violation
}

// Run judges the parts of one run's record. Parts may be cut short or missing:
// the rest is judged, and the report's notes say what could not be. An error
// means that the record is unreadable, or belongs to another scenario.
func Run(s *scenario.Scenario, parts ...*record.Part) (*report.Report, error) {
	return Observe(s, func(Judged) {}, parts...)
}

// Observe is Run, and shows each request to see once it is judged.
func Observe(s *scenario.Scenario, see func(Judged), parts ...*record.Part) (*report.Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there is no record to check")
	}
	members := s
	if s.HasLeaves() {
		members = s.WithoutLeaves()
	}
	c := newChecker(members, slices.SortedStableFunc(slices.Values(parts), func(a, b *record.Part) int { return cmp.Compare(a.Since, b.Since) }))
	c.see, c.report.Gateways = see, len(s.Fleet)
	if s.HasLeaves() {
		c.ignores = ofLeaves(s)
	}
	seen, err := c.readFleetEvents()
	if err != nil {
		return nil, err
	}
	c.findLives(seen.joins)
	c.findCuts()
	c.findSteals()
	for place := range c.lives {
		c.lives[place].findBadLinks(c.links.Paths(place))
		c.lives[place].findOutages(c.links.Paths(place))
		c.findSilences(int32(place))
	}
	c.findEpochs()
	c.replay(seen)
	c.finishLives()
	if err := c.findMarks(seen.watched); err != nil {
		return nil, err
	}
	requests, err := c.judgeRequests(s)
	if err != nil {
		return nil, err
	}
	requests.judgeWatches(seen.watched)
	c.judgeRepair()
	c.measure(requests)
	c.listViolations()
	return c.report, nil
}

func newChecker(s *scenario.Scenario, parts []*record.Part) *checker {
	c := &checker{
		scenario: s, parts: parts, links: s.LinkPlan(), budget: s.Budget(),
		ids: slices.Sorted(slices.Values(s.Members(scenario.GroupAll))), places: make(map[skipplus.ID]int32, len(s.Fleet)),
		seconds: make([]second, max(1, (s.Length+time.Second-1)/time.Second)),
		listed:  map[string][]report.Violation{},
		report:  report.New(s),
	}
	for place, id := range c.ids {
		c.places[id] = int32(place)
	}
	c.budgets = make([]scenario.Budget, len(c.ids))
	for _, g := range s.Fleet {
		c.budgets[c.places[g.ID]] = s.BudgetOf(g)
	}
	return c
}

func (c *checker) notef(format string, args ...any) {
	c.report.Notes = append(c.report.Notes, fmt.Sprintf(format, args...))
}

func (c *checker) violatef(promise string, kind report.Kind, at time.Duration, format string, args ...any) {
	c.violate(violationf(promise, kind, at, format, args...))
}

// requestBrokef is violatef for what became of one request.
func (c *checker) requestBrokef(r scenario.Request, promise string, kind report.Kind, at time.Duration, format string, args ...any) {
	v := violationf(promise, kind, at, "%s %s", describe(r), fmt.Sprintf(format, args...))
	v.Request = r.Row + 1
	c.violate(v)
}

func violationf(promise string, kind report.Kind, at time.Duration, format string, args ...any) report.Violation {
	return report.Violation{Promise: promise, Kind: kind, TimeMS: scenario.Millis(at), Detail: fmt.Sprintf(format, args...)}
}

func (c *checker) violate(v report.Violation) {
	c.report.Count(v.Promise, v.Kind)
	list := c.listed[v.Promise]
	list = append(list, v)
	if len(list) == 2*violationsListed {
		list = inTimeOrder(list)[:violationsListed]
	}
	c.listed[v.Promise] = list
}

func (c *checker) listViolations() {
	for _, list := range c.listed {
		c.report.Violations = append(c.report.Violations, inTimeOrder(list)[:min(len(list), violationsListed)]...)
	}
	inTimeOrder(c.report.Violations)
	c.report.OK = len(c.report.Violations) == 0
}

func inTimeOrder(list []report.Violation) []report.Violation {
	slices.SortStableFunc(list, func(a, b report.Violation) int {
		return cmp.Or(cmp.Compare(a.TimeMS, b.TimeMS), cmp.Compare(a.Promise, b.Promise))
	})
	return list
}
