package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// violationsShown is how many of each promise the summary spells out.
const violationsShown = 3

// Summary returns the figures and the verdict in a few lines, the verdict last.
func (r *Report) Summary() string {
	var lines []string
	add := func(label, format string, args ...any) {
		lines = append(lines, fmt.Sprintf("%-10s ", label)+fmt.Sprintf(format, args...))
	}
	add("run", "%s", r.Subject())
	if a := r.Answers; a.Count > 0 {
		add("answers", "%s", a.summary())
		for _, kind := range a.Kinds() {
			if kind.Count > 0 {
				add("", "%s: %s", kind.Name, kind.summary())
			}
		}
	}
	if s := r.Answers.Survivors; s.Count > 0 {
		add("survivors", "all known to %d of %d streams of damaged feeders; p50 %s, p99 %s", s.Count-s.GaveUp, s.Count, span(s.P50MS), span(s.P99MS))
	}
	for _, kind := range r.LeftOut.Kinds() {
		if kind.Count > 0 {
			add("left out", "%d %s", kind.Count, kind.Name)
		}
	}
	if l := r.Lookups; l.Count > 0 {
		add("lookups", "%s; hops mean %.2f, max %d", l.summary(), l.HopsMean, l.HopsMax)
	}
	if r.Ranges.Count > 0 {
		add("ranges", "%s", r.Ranges.summary())
	}
	for _, phase := range r.Phases {
		add("phase", "%s", phase.summary())
	}
	if j := r.Joins; j.Count > 0 {
		add("joins", "%d, %d unacknowledged; p50 %s, p99 %s, max %s", j.Count, j.Unacknowledged, span(j.P50MS), span(j.P99MS), span(j.MaxMS))
	}
	if r.Watches != nil {
		for _, line := range r.Watches.Lines() {
			add("watches", "%s", line)
		}
	}
	r.Leaves.summarize(add)
	if e := r.Evictions; e.Count > 0 {
		add("evictions", "%d, %d of the living", e.Count, e.OfTheLiving)
	}
	add("peak", "%d datagrams and %d bytes a round, %d pointers, %d stable neighbors",
		r.Peak.DatagramsPerRound, r.Peak.BytesPerRound, r.Peak.Pointers, r.Peak.StableNeighbors)
	add("sent", "%d bytes with headers", r.BytesSent)
	if r.IdleBytesPerGatewayS != nil {
		add("idle", "%.0f bytes/s a gateway", *r.IdleBytesPerGatewayS)
	}
	for _, excuse := range slices.Sorted(maps.Keys(r.Excuses)) {
		add("excused", "%d %s", r.Excuses[excuse], excuse.Meaning())
	}
	for _, note := range r.Notes {
		add("note", "%s", note)
	}
	notTried := r.NotTried()
	for _, promise := range slices.Sorted(maps.Keys(notTried)) {
		add("not tried", "%s: %s", promise, notTried[promise])
	}
	shown := map[string]int{}
	for _, v := range r.Violations {
		if shown[v.Promise]++; shown[v.Promise] <= violationsShown {
			add(v.Promise, "at %s: %s", span(v.TimeMS), v.Detail)
		}
	}
	add("headline", "%s", r.Headline())
	add("verdict", "%s", r.Verdict())
	return strings.Join(lines, "\n") + "\n"
}

// Subject says in one line what was run.
func (r *Report) Subject() string {
	text := fmt.Sprintf("%d gateways for %g s", r.Gateways, r.LengthS)
	if r.Run.Scenario != "" {
		text = fmt.Sprintf("%s, %s", r.Run.Scenario, text)
	}
	if r.Run.Seed != nil {
		text += fmt.Sprintf(", generated from seed %d", *r.Run.Seed)
	}
	if r.Run.Runner != "" {
		text += "; " + r.Run.Runner
	}
	return text
}

// Verdict says in one line which promises broke, and how often. It adds the requests that gave up, which an excuse would otherwise hide.
func (r *Report) Verdict() string {
	gaveUp := ""
	if r.Answers.GaveUp > 0 {
		gaveUp = fmt.Sprintf("; %d of %d requests gave up", r.Answers.GaveUp, r.Answers.Count)
	}
	if r.OK {
		return "all promises held" + gaveUp
	}
	var broken []string
	for _, promise := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		broken = append(broken, fmt.Sprintf("%s (%d)", promise, r.ViolationCounts[promise]))
	}
	return "broken: " + strings.Join(broken, ", ") + gaveUp
}

func (w Waits) summary() string {
	return fmt.Sprintf("%d, %d gave up, %d denied, %d excused; p50 %s, storm p99 %s from t=%d s",
		w.Count, w.GaveUp, w.Denied, w.ExcusedDenials, span(w.P50MS), span(w.StormP99MS), w.WorstWindowS)
}

func (r Requests) summary() string {
	return fmt.Sprintf("%d, %d wrong; p50 %s, p99 %s", r.Count, r.Wrong, span(r.P50MS), span(r.P99MS))
}

func (p Phase) summary() string {
	text := fmt.Sprintf("%s: exact %s, drained %s", p.Name, after(p.RepairMS), after(p.DrainMS))
	if p.Ranges.Count > 0 {
		text += ", ranges complete " + after(p.RangesCompleteMS)
	}
	if p.Overlays > 1 {
		text += fmt.Sprintf(", %d overlays", p.Overlays)
	}
	if p.NeighborChanges > 0 {
		text += fmt.Sprintf("; %d neighbor changes, %d needed", p.NeighborChanges, p.NeighborChangesNeeded)
	}
	return text
}

// span words a time given in milliseconds.
func span(ms float64) string {
	switch {
	case ms >= 1000:
		return fmt.Sprintf("%.2f s", ms/1000)
	case ms >= 10 || ms == 0:
		return fmt.Sprintf("%.0f ms", ms)
	default:
		return fmt.Sprintf("%.2f ms", ms)
	}
}

func after(ms *float64) string {
	if ms == nil {
		return "never"
	}
	return "in " + span(*ms)
}
