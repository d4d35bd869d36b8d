package demo

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// The times of the standard storm, cut before the district returns.
const (
	stormAt   = 10 * time.Second
	garbageAt = 25 * time.Second
	length    = 40 * time.Second
	// A watch lists its feeder within listingTakes, and is shown until watchEndsAt.
	listingTakes = 2 * time.Second
	watchEndsAt  = garbageAt - 5*time.Second
	// stormGroup is the district that dies.
	stormGroup = "storm"
)

// newScenario follows the standard storm with the standard garbage. For one seed, both have the same fleet.
func newScenario(gateways int, seed uint64) (*scenario.Scenario, error) {
	s, err := generate.New("storm", gateways, seed)
	if err != nil {
		return nil, err
	}
	garbage, err := generate.New("garbage", gateways, seed)
	if err != nil {
		return nil, err
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.At >= garbageAt })
	for _, fault := range garbage.Faults {
		if fault.Op == scenario.OpCorrupt {
			fault.At = garbageAt
			s.Faults = append(s.Faults, fault)
		}
	}
	s.Length, s.Phases = length, []scenario.Phase{
		{Name: "storm", From: stormAt, LastFault: stormAt, To: garbageAt, ConvergedBy: new(garbageAt)},
		{Name: "garbage", From: garbageAt, LastFault: garbageAt, To: length, ConvergedBy: new(length)},
	}
	trace := s.Requests()
	s.Trace = func(yield func(scenario.Request, error) bool) {
		for request, err := range trace {
			if request.At >= length || !yield(request, err) {
				return
			}
		}
	}
	return s, nil
}

// cast is the gateways that the demo asks from, and about.
type cast struct {
	asker, survivor, victim scenario.Gateway
	// leaves are in the victim's feeder.
	leaves []scenario.Gateway
}

// castOf leaves out the gateways that the rollout restarts.
func castOf(s *scenario.Scenario) (c cast) {
	var spared, doomed []scenario.Gateway
	for _, gateway := range s.Fleet {
		restarted := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.ID == gateway.ID && f.Op == scenario.OpStart })
		if dies := slices.Contains(s.Members(stormGroup), gateway.ID); dies && !restarted {
			doomed = append(doomed, gateway)
		} else if !restarted {
			spared = append(spared, gateway)
		}
	}
	return cast{asker: spared[len(spared)-1], survivor: spared[0], victim: doomed[len(doomed)/2]}
}
