package roofline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// storiesShown is how many unanswered requests of a kind a report spells out.
const storiesShown = 3

// sample is one wait.
type sample struct {
	at, wait time.Duration
	floor    floor
	steps    packed
	row      int32
	gaveUp   bool
}

// waits holds the requests that the checker has timed, in the order of report.Answers.Kinds.
type waits struct {
	fleet  *fleet
	byKind [][]sample
	// unanswered has the first requests that gave up, by row.
	unanswered map[int32]scenario.Request
}

func newWaits(f *fleet) *waits {
	return &waits{fleet: f, byKind: make([][]sample, len(report.Answers{}.Kinds())), unanswered: map[int32]scenario.Request{}}
}

func (w *waits) add(r check.Judged) {
	if r.Kind < 0 {
		return
	}
	origin, _ := w.fleet.place(r.Origin)
	least := w.fleet.ideal(origin, r.At, r.Row).request(r.Request)
	w.byKind[r.Kind] = append(w.byKind[r.Kind], sample{at: r.At, wait: r.Wait, floor: least, row: int32(r.Row), gaveUp: r.GaveUp})
	if r.GaveUp && len(w.unanswered) < storiesKept*storiesShown {
		w.unanswered[int32(r.Row)] = r.Request
	}
}

// figures takes the checker's report, and the tap if there was one.
func (w *waits) figures(r *report.Report, t *tap) (all []report.WaitRoofline) {
	for kind, measured := range r.Answers.Kinds() {
		samples := w.byKind[kind]
		if len(samples) == 0 {
			continue
		}
		if t != nil {
			for i := range samples {
				samples[i].steps = t.steps.byRow[samples[i].row]
			}
		}
		worst := worstWindow(samples, time.Duration(measured.WorstWindowS)*time.Second)
		figures := report.WaitRoofline{
			Kind: measured.Name, Count: measured.Count, GaveUp: measured.GaveUp,
			P50: beside(measured.P50MS, samples, 0.5), P99: beside(measured.P99MS, samples, 0.99), StormP99: new(beside(measured.StormP99MS, worst, 0.99)),
		}
		if t != nil {
			figures.Steps, figures.Unanswered = t.waterfall(samples, worst), w.stories(samples, t)
		}
		all = append(all, figures)
	}
	if r.Joins.Count > 0 {
		all = append(all, w.joins(r.Joins, t))
	}
	return all
}

// worstWindow returns the samples of the checker's window that begins at some time. Like that, it takes in more until it has a hundred.
func worstWindow(samples []sample, from time.Duration) []sample {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.row, b.row)) })
	before := func(at time.Duration) int {
		count, _ := slices.BinarySearchFunc(samples, at, func(s sample, at time.Duration) int { return cmp.Compare(s.at, at) })
		return count
	}
	const length, smallest = 10 * time.Second, 100
	first := before(from)
	end := min(max(before(from+length), first+smallest), len(samples))
	return slices.Clone(samples[max(0, min(first, end-smallest)):end])
}

func (w *waits) joins(measured report.Joins, t *tap) report.WaitRoofline {
	var ideals []sample
	for gateway, starts := range w.fleet.starts {
		for i, at := range starts {
			ideals = append(ideals, sample{floor: w.fleet.ideal(int32(gateway), at, i).join()})
		}
	}
	figures := report.WaitRoofline{
		Kind: "joins", Count: measured.Count, GaveUp: measured.Unacknowledged, P50: beside(measured.P50MS, ideals, 0.5), P99: beside(measured.P99MS, ideals, 0.99),
	}
	if t != nil {
		figures.Steps = t.waterfall(t.joins, nil)
	}
	return figures
}

// rank returns the place of a quantile among so many values in order.
func rank(count int, share float64) int { return max(int(math.Ceil(share*float64(count)))-1, 0) }

// beside sets a measured quantile beside the same one of the same waits' floors.
func beside(ms float64, samples []sample, share float64) report.Floored {
	quantile := func(of func(floor) time.Duration) float64 {
		if len(samples) == 0 {
			return 0
		}
		values := make([]time.Duration, len(samples))
		for i, s := range samples {
			values[i] = of(s.floor)
		}
		slices.Sort(values)
		return scenario.Millis(min(values[rank(len(values), share)], record.Patience).Round(time.Microsecond))
	}
	return report.Floored{
		MS: ms, FloorMS: quantile(func(f floor) time.Duration { return f.routed }), AnyDesignMS: quantile(func(f floor) time.Duration { return f.direct }),
	}
}

// band returns the samples between two quantiles of their waits. It sorts them.
func band(samples []sample, from, to float64) []sample {
	if len(samples) == 0 {
		return nil
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.wait, b.wait) })
	return samples[rank(len(samples), from) : rank(len(samples), to)+1]
}

// waterfall returns the steps of the waits around each quantile, and of those that gave up. The step that weighs most in the tail is first.
func (t *tap) waterfall(samples, worst []sample) (steps []report.Step) {
	gaveUp := t.steps.means(slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !s.gaveUp }))
	p50, p99 := t.steps.means(band(samples, 0.45, 0.55)), t.steps.means(band(samples, 0.985, 0.995))
	storm := t.steps.means(band(worst, 0.98, 1))
	for _, name := range slices.Sorted(maps.Keys(t.steps.numbers)) {
		if step := (report.Step{Name: name, P50MS: p50[name], P99MS: p99[name], StormMS: storm[name], GaveUpMS: gaveUp[name]}); step != (report.Step{Name: name}) {
			steps = append(steps, step)
		}
	}
	slices.SortStableFunc(steps, func(a, b report.Step) int { return cmp.Compare(b.P99MS+b.StormMS, a.P99MS+a.StormMS) })
	return steps
}

// stories spells out a few of the requests that gave up, from all over the run.
func (w *waits) stories(samples []sample, t *tap) (stories []report.Story) {
	var told []scenario.Request
	for _, s := range samples {
		if r, kept := w.unanswered[s.row]; kept && t.steps.stories[r.IsRange][r.Row] != nil {
			told = append(told, r)
		}
	}
	slices.SortFunc(told, func(a, b scenario.Request) int { return cmp.Compare(a.Row, b.Row) })
	shown := min(len(told), storiesShown)
	for i := range shown {
		r := told[i*len(told)/shown]
		origin, _ := w.fleet.place(r.Origin)
		story := report.Story{Request: r.Row + 1, TimeMS: scenario.Millis(r.At), Origin: w.fleet.describe(origin)}
		for _, s := range t.steps.stories[r.IsRange][r.Row] {
			story.Spans = append(story.Spans, report.Span{
				FromMS: scenario.Millis(s.from - r.At), ToMS: scenario.Millis(s.to - r.At), Step: s.step, At: w.fleet.describe(s.gateway), About: s.about.String(),
			})
		}
		stories = append(stories, story)
	}
	return stories
}

// describe names a gateway and its link. It takes -1 for none.
func (f *fleet) describe(gateway int32) string {
	if gateway < 0 {
		return ""
	}
	return f.gateways[gateway].ID.String() + " (" + f.gateways[gateway].Link + ")"
}
