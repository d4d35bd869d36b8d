package verdict

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// amendment turns a scenario as written into the one that took place. Added
// faults go after the written ones, whose places the records refer to.
type amendment struct {
	scenario.Scenario

	plan   Plan
	layout *layout.Layout
	// operator is a part of the record that holds the times of the added faults.
	operator *record.Writer
	// outages are the times when no player was there for a gateway, in time order.
	outages map[skipplus.ID][]outage
}

// outage lasts from a machine's loss of power until it played again.
type outage struct{ from, faultsUntil, requestsUntil time.Duration }

const never = time.Duration(math.MaxInt64)

func amend(s *scenario.Scenario, plan Plan, l *layout.Layout, outside []outsideFault, rejoins []rejoin,
	clockError time.Duration,
) (*scenario.Scenario, *record.Part, error) {
	var buffer bytes.Buffer
	a := &amendment{
		Scenario: *s, plan: plan, layout: l, outages: map[skipplus.ID][]outage{},
		operator: record.NewWriter(&buffer, record.Header{Writer: "operator", Gateways: []skipplus.ID{}, ClockError: clockError}),
	}
	a.Faults, a.Phases, a.Groups = slices.Clone(s.Faults), slices.Clone(s.Phases), map[string][]skipplus.ID{}
	maps.Copy(a.Groups, s.Groups)
	for _, fault := range outside {
		a.addOutside(fault)
	}
	for _, r := range rejoins {
		if err := a.addRejoin(r); err != nil {
			return nil, nil, err
		}
	}
	a.addPhases(outside, rejoins)
	a.leaveOutOutages(s)
	if err := a.operator.Close(s.Length); err != nil {
		return nil, nil, err
	}
	part, err := record.FromBytes(buffer.Bytes())
	return &a.Scenario, part, err
}

func (a *amendment) add(fault scenario.Fault, begin, end time.Duration) {
	a.operator.Write(record.Fault{Index: len(a.Faults), Begin: begin, End: end})
	a.Faults = append(a.Faults, fault)
}

func (a *amendment) addOutside(f outsideFault) {
	if f.op.OnGroup() {
		a.add(scenario.Fault{At: f.at, Op: f.op, Group: a.group(f.machines), To: a.group(f.to), Extra: f.extra}, f.earliest(), f.latest())
		return
	}
	for _, id := range a.gatewaysOf(f.machines) {
		a.add(scenario.Fault{At: f.at, Op: f.op, ID: id}, f.earliest(), f.latest())
		if f.op == scenario.OpStop {
			a.outages[id] = append(a.outages[id], outage{from: f.at, faultsUntil: never, requestsUntil: never})
		}
	}
}

// group returns the name of the group of some machines' gateways.
func (a *amendment) group(machines []int) string {
	if len(machines) == 0 {
		return ""
	}
	name := fmt.Sprint("machines ", machines)
	a.Groups[name] = a.gatewaysOf(machines)
	return name
}

func (a *amendment) gatewaysOf(machines []int) (ids []skipplus.ID) {
	for _, machine := range machines {
		ids = append(ids, a.layout.Machines[machine].IDs()...)
	}
	return ids
}

func (a *amendment) addRejoin(r rejoin) error {
	for _, id := range r.part.Gateways {
		outages := a.outages[id]
		ended := 0
		for i := range outages {
			if o := &outages[i]; o.from < r.End && r.Begin < o.faultsUntil {
				o.faultsUntil, o.requestsUntil, ended = r.Begin, r.End, ended+1
			}
		}
		if ended == 0 {
			return fmt.Errorf("%s began to play at t=%v, and no outside fault says when its machine had stopped: "+
				"declare that stop (at t=0, if it was only late), or leave its record out", r.part.Writer, r.Begin.Round(time.Millisecond))
		}
	}
	for _, gateway := range r.Gateways {
		a.add(scenario.Fault{
			At: r.Begin, Op: scenario.OpStart, ID: gateway.ID, Slot: gateway.Slot, Seeds: r.Seeds,
			Disk: scenario.DiskKept, Clock: scenario.ClockRight,
		}, r.Begin, r.End)
	}
	return nil
}

// addPhases has the repair after each burst of added faults timed, up to the next one.
func (a *amendment) addPhases(outside []outsideFault, rejoins []rejoin) {
	var phases []scenario.Phase
	for _, f := range outside {
		name := fmt.Sprintf("%s of %s", f.op, a.plan.Names[f.machines[0]])
		if len(f.machines) > 1 {
			name += fmt.Sprintf(" and %d more", len(f.machines)-1)
		}
		phases = append(phases, scenario.Phase{Name: name, From: f.earliest(), LastFault: f.at, To: f.latest()})
	}
	for _, r := range rejoins {
		phases = append(phases, scenario.Phase{Name: "restart", From: r.Begin, LastFault: r.End, To: r.End})
	}
	a.Phases = append(a.Phases, stretch(phases, a.Length)...)
}

// leaveOutOutages drops the faults and requests that were up to a machine that was off.
func (a *amendment) leaveOutOutages(written *scenario.Scenario) {
	for i, fault := range written.Faults {
		missed := func(o outage) bool { return o.from <= fault.At && fault.At < o.faultsUntil }
		if !fault.Op.OnGroup() && slices.ContainsFunc(a.outages[fault.ID], missed) {
			a.Faults[i].Op = ""
		}
	}
	a.Trace = func(yield func(scenario.Request, error) bool) {
		for request, err := range written.Requests() {
			// A request that was under way, or not yet on disk, was lost with the machine.
			lost := func(o outage) bool { return o.from-2*record.Patience <= request.At && request.At < o.requestsUntil }
			if (err != nil || !slices.ContainsFunc(a.outages[request.Origin], lost)) && !yield(request, err) {
				return
			}
		}
	}
}

// stretch makes one phase of those that come close together, and has each last until the next.
func stretch(phases []scenario.Phase, length time.Duration) (joined []scenario.Phase) {
	const together = 2 * time.Second
	slices.SortStableFunc(phases, func(a, b scenario.Phase) int { return cmp.Compare(a.From, b.From) })
	for _, next := range phases {
		if last := len(joined) - 1; last >= 0 && next.From < joined[last].To+together {
			joined[last].LastFault, joined[last].To = max(joined[last].LastFault, next.LastFault), max(joined[last].To, next.To)
		} else {
			// Figures are kept by the second, so one that two phases shared would count in both.
			next.From = max(next.From, 0).Truncate(time.Second)
			joined = append(joined, next)
		}
	}
	for i := range joined {
		if joined[i].To = length; i+1 < len(joined) {
			joined[i].To = joined[i+1].From
		}
	}
	return joined
}
