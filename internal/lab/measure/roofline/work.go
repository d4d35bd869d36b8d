package roofline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// verdictTries is the fewest that a gateway must miss.
	verdictTries = 9
	// handshake is the datagrams that make two gateways neighbors. Each also sends its view, at pointerBytes an entry.
	handshake, pointerBytes = 3, 7
	// probeBytes is a probe or an echo with the brief header. Each gateway sends one a second.
	probeBytes = 60
	// idBytes is what each roster must be told of a newcomer.
	idBytes = 8
	// repairSeconds is how long after a death or a join repair is charged to it.
	repairSeconds = 15
	// quietSeconds hold several rounds of probes, which come in waves.
	quietSeconds = 10
)

// account is one job's part of a run.
type account struct {
	name  string
	count float64
	floor traffic
	// sent is by purpose.
	sent map[string]traffic
}

func (a *account) expect(count float64, each traffic) {
	a.count += count
	a.floor.add(each, count)
}

func (a *account) charge(sent map[string]traffic, share float64) {
	if a.sent == nil {
		a.sent = map[string]traffic{}
	}
	for name, t := range sent {
		sum := a.sent[name]
		sum.add(t, share)
		a.sent[name] = sum
	}
}

// work is all that a run had to do, and the least that it could have sent for that.
type work struct {
	fleet                                          *fleet
	lookups, ranges, deaths, joins, upkeep, others account
	// deathsAt and joinsAt count by second.
	deathsAt, joinsAt map[int]float64
}

func newWork(f *fleet) *work {
	w := &work{
		fleet: f, lookups: account{name: "a lookup"}, ranges: account{name: "a range"}, deaths: account{name: "a death"}, joins: account{name: "a join"},
		upkeep: account{name: "upkeep, a gateway-second"}, others: account{name: "all else, a gateway-second"},
		deathsAt: map[int]float64{}, joinsAt: map[int]float64{},
	}
	for gateway := range int32(len(f.gateways)) {
		for _, l := range f.losses[gateway] {
			w.addDeath(gateway, l.from)
		}
		for _, at := range f.starts[gateway] {
			w.addJoin(gateway, at)
		}
		if !f.gateways[gateway].Up && len(f.starts[gateway]) > 0 {
			w.joins.floor.bytes += float64(idBytes * len(f.gateways))
		}
	}
	for _, cut := range f.partitions {
		w.addPartition(cut)
	}
	return w
}

// addPartition takes the smaller side for dead, and for joining at the heal.
func (w *work) addPartition(cut partition) {
	inside := 0
	for _, in := range cut.inside {
		if in {
			inside++
		}
	}
	for gateway, in := range cut.inside {
		if in == (2*inside <= len(cut.inside)) {
			w.addDeath(int32(gateway), cut.from)
			w.addJoin(int32(gateway), cut.to)
		}
	}
}

// addDeath expects one witness's tries, the verdict for each of its d neighbors, one change of view from each, and d/2 new edges.
func (w *work) addDeath(gateway int32, at time.Duration) {
	if at == longAgo {
		return
	}
	d := float64(len(w.fleet.neighbors[gateway]))
	datagrams := verdictTries + 2*d + handshake*d/2
	w.deaths.expect(1, traffic{datagrams, datagrams*callBytes + d*d*pointerBytes})
	w.deathsAt[int(at/time.Second)]++
}

// addJoin expects a route to its place, d new edges, one change of view from each neighbor, and word to both ends of the d/2 edges that go.
func (w *work) addJoin(gateway int32, at time.Duration) {
	if at == never {
		return
	}
	d := float64(len(w.fleet.neighbors[gateway]))
	datagrams := w.routeDatagrams() + handshake*d + 2*d
	w.joins.expect(1, traffic{datagrams, datagrams*callBytes + 2*d*d*pointerBytes})
	w.joinsAt[int(at/time.Second)]++
}

// routeDatagrams take a query through SKIP+, and its answer back.
func (w *work) routeDatagrams() float64 { return meanHops(len(w.fleet.gateways)) + 1 }

// add expects a route for each request, and for a range a call to each further member that runs.
func (w *work) add(r scenario.Request) {
	origin, _ := w.fleet.place(r.Origin)
	if w.fleet.down(origin, r.At) {
		return
	}
	route := traffic{w.routeDatagrams(), w.routeDatagrams() * questionBytes}
	if !r.IsRange {
		w.lookups.expect(1, route)
		return
	}
	living := 0.0
	for member, end := w.fleet.within(r.Range); member < end; member++ {
		if _, lost := w.fleet.lost(origin, member, r.At, r.At); !lost {
			living++
		}
	}
	route.add(traffic{2, 2 * callBytes}, max(living-1, 0))
	w.ranges.expect(1, route)
}

// figures returns each job's costs, and last the whole run's. Without totals, only those have more than a floor.
func (w *work) figures(r *report.Report, sent totals) (all []report.JobRoofline) {
	var whole, floor traffic
	for _, second := range r.Timeline {
		w.upkeep.expect(float64(second.Running), traffic{1, probeBytes})
		whole.add(traffic{float64(second.Datagrams), float64(second.Bytes)}, 1)
	}
	w.others.count = w.upkeep.count
	w.shareOut(r.Timeline, sent)
	for _, a := range []*account{&w.lookups, &w.ranges, &w.deaths, &w.joins, &w.upkeep, &w.others} {
		floor.add(a.floor, 1)
		if figures := a.figures(); figures.FloorBytes > 0 || figures.Bytes != 0 {
			all = append(all, figures)
		}
	}
	return append(all, report.JobRoofline{
		Job: "the whole run", Count: 1, Datagrams: whole.datagrams, Bytes: whole.bytes, FloorDatagrams: floor.datagrams, FloorBytes: floor.bytes,
	})
}

// shareOut charges each second's traffic. As much repair as the quietest stretch had is upkeep. The
// rest goes to the deaths and joins of the last seconds, in proportion to their numbers, if there were any.
func (w *work) shareOut(timeline []report.Second, sent totals) {
	usual := quietest(timeline, sent)
	for i, second := range sent {
		w.lookups.charge(second[lookups], 1)
		w.ranges.charge(second[ranges], 1)
		w.others.charge(second[watches], 1)

		excess := account{}
		excess.charge(second[repair], 1)
		if i < len(timeline) {
			w.upkeep.charge(usual, float64(timeline[i].Running))
			excess.charge(usual, -float64(timeline[i].Running))
		}

		var deaths, joins float64
		for earlier := i - repairSeconds + 1; earlier <= i; earlier++ {
			deaths, joins = deaths+w.deathsAt[earlier], joins+w.joinsAt[earlier]
		}
		if deaths+joins == 0 {
			w.others.charge(excess.sent, 1)
			continue
		}
		w.deaths.charge(excess.sent, deaths/(deaths+joins))
		w.joins.charge(excess.sent, joins/(deaths+joins))
	}
}

// quietest returns the repair that a running gateway sent in a second, over the stretch in which that was least.
func quietest(timeline []report.Second, sent totals) map[string]traffic {
	var quiet account
	seconds, least := min(len(sent), len(timeline)), math.Inf(1)
	length := min(quietSeconds, seconds)
	for from := 0; from+length <= seconds; from++ {
		var stretch account
		for i := from; i < from+length; i++ {
			stretch.count += float64(timeline[i].Running)
			stretch.charge(sent[i][repair], 1)
		}
		if bytes := stretch.figures().Bytes; stretch.count > 0 && bytes < least {
			quiet, least = stretch, bytes
		}
	}
	var each account
	each.charge(quiet.sent, 1/max(quiet.count, 1))
	return each.sent
}

// figures are for each one of the job.
func (a *account) figures() report.JobRoofline {
	count := max(a.count, 1)
	job := report.JobRoofline{Job: a.name, Count: int(a.count), FloorDatagrams: a.floor.datagrams / count, FloorBytes: a.floor.bytes / count}
	for _, name := range slices.Sorted(maps.Keys(a.sent)) {
		if t := a.sent[name]; t.bytes != 0 {
			job.Datagrams, job.Bytes = job.Datagrams+t.datagrams/count, job.Bytes+t.bytes/count
			job.Purposes = append(job.Purposes, report.Purpose{Name: name, Datagrams: t.datagrams / count, Bytes: t.bytes / count})
		}
	}
	slices.SortStableFunc(job.Purposes, func(a, b report.Purpose) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return job
}
