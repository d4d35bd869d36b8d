// Package check judges a run against promises P1 to P8, and measures it.
//
// It first works out what was true: who ran where (lives), who could reach whom
// (cuts), and for each stretch between faults which overlays the fleet had to
// form and when it did (replay). Then it streams the requests past that truth.
// Where a time is uncertain, the gateways get the benefit of the doubt.
// docs/checker.md gives the exact reading of each promise.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/record"
	"fernmoor.example/fernmoor/internal/lab/report"
	"fernmoor.example/fernmoor/internal/lab/scenario"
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
	cuts   []cut
	epochs []epoch
	// epochStarts repeats the start of each epoch's burst, for quick searching.
	epochStarts []time.Duration
	// impaired holds the times when a block or a degrade was in force.
	impaired spans
	// exact holds the times when every stable set was right.
	exact spans
	// unsettled holds P4's time after each merge, cold start or planting.
	unsettled spans
	// fieldLinks says that no gateway's link is worse than a field link.
	fieldLinks bool

	seconds []second
	report  *report.Report
	listed  map[string][]report.Violation
}

// Run judges the parts of one run's record. Parts may be cut short or missing:
// the rest is judged, and the report's notes say what could not be. An error
// means that the record is unreadable, or belongs to another scenario.
func Run(s *scenario.Scenario, parts ...*record.Part) (*report.Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there is no record to check")
	}
	c := newChecker(s, slices.SortedStableFunc(slices.Values(parts), func(a, b *record.Part) int { return cmp.Compare(a.Since, b.Since) }))
	seen, err := c.readFleetEvents()
	if err != nil {
		return nil, err
	}
	c.findLives(seen.joins)
	c.findCuts()
	c.findEpochs()
	c.replay(seen)
	requests, err := c.judgeRequests()
	if err != nil {
		return nil, err
	}
	c.judgeRepair()
	c.measure(requests)
	c.listViolations()
	return c.report, nil
}

func newChecker(s *scenario.Scenario, parts []*record.Part) *checker {
	c := &checker{
		scenario: s, parts: parts, budget: s.Budget(),
		ids: slices.Sorted(slices.Values(s.Members(scenario.GroupAll))), places: make(map[skipplus.ID]int32, len(s.Fleet)),
		seconds: make([]second, max(1, (s.Length+time.Second-1)/time.Second)),
		listed:  map[string][]report.Violation{},
		report: &report.Report{
			Gateways: len(s.Fleet), LengthS: s.Length.Seconds(), ViolationCounts: map[string]int{},
			Violations: []report.Violation{}, Notes: []string{}, Phases: []report.Phase{}, Faults: []report.FaultMark{},
		},
	}
	for place, id := range c.ids {
		c.places[id] = int32(place)
	}
	c.budgets = make([]scenario.Budget, len(c.ids))
	for _, g := range s.Fleet {
		c.budgets[c.places[g.ID]] = s.BudgetOf(g)
	}
	c.fieldLinks = !slices.ContainsFunc(s.Fleet, func(g scenario.Gateway) bool { return worseThanField(s.Links[g.Link]) })
	return c
}

func worseThanField(link scenario.Link) bool {
	field := scenario.FieldLink()
	slower := link.KbitPerSecond > 0 && link.KbitPerSecond < field.KbitPerSecond
	return slower || link.Loss > field.Loss || link.Delay+link.Jitter > field.Delay+field.Jitter
}

func (c *checker) notef(format string, args ...any) {
	c.report.Notes = append(c.report.Notes, fmt.Sprintf(format, args...))
}

func (c *checker) violatef(promise string, at time.Duration, format string, args ...any) {
	c.report.ViolationCounts[promise]++
	list := c.listed[promise]
	list = append(list, report.Violation{Promise: promise, TimeMS: scenario.Millis(at), Detail: fmt.Sprintf(format, args...)})
	if len(list) == 2*violationsListed {
		list = inTimeOrder(list)[:violationsListed]
	}
	c.listed[promise] = list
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
