package report

import "fmt"

// Headline holds the few figures by which runs are compared. Higher is worse in each.
type Headline struct {
	StormP99MS   float64 `json:"storm_p99_ms"`
	DamagedP99MS float64 `json:"damaged_p99_ms"`
	LiveP99MS    float64 `json:"live_p99_ms"`
	GaveUp       int     `json:"gave_up"`
	// FalseDenials broke a promise, in an answer or a watch. ExcusedDenials are those that P8 allows.
	FalseDenials   int     `json:"false_denials"`
	ExcusedDenials int     `json:"excused_denials"`
	Violations     int     `json:"violations"`
	JoinP99MS      float64 `json:"join_p99_ms"`
	// RepairMS is that of the slowest phase, or nil if a repair that was due never ended.
	RepairMS *float64 `json:"repair_ms"`
}

// Headline sums up the report.
func (r *Report) Headline() Headline {
	h := Headline{
		StormP99MS: r.Answers.StormP99MS, DamagedP99MS: r.Answers.DamagedFeeders.StormP99MS, LiveP99MS: r.Answers.Live.StormP99MS,
		GaveUp: r.Answers.GaveUp, FalseDenials: r.ViolationKinds[Denial], ExcusedDenials: r.Answers.ExcusedDenials,
		JoinP99MS: r.Joins.P99MS, RepairMS: r.slowestRepair(),
	}
	for _, count := range r.ViolationCounts {
		h.Violations += count
	}
	return h
}

// slowestRepair passes over a phase that did not end exact, unless a repair was overdue: not all are meant to.
func (r *Report) slowestRepair() *float64 {
	slowest, ended := 0.0, len(r.Phases) > 0
	for _, phase := range r.Phases {
		if phase.RepairMS == nil {
			ended = false
		} else {
			slowest = max(slowest, *phase.RepairMS)
		}
	}
	if !ended && r.ViolationKinds[Unrepaired] > 0 {
		return nil
	}
	return &slowest
}

func (h Headline) String() string {
	return fmt.Sprintf("p99: storm %s, damaged %s, live %s, join %s; %d gave up, %d false denials, %d violations; exact %s",
		span(h.StormP99MS), span(h.DamagedP99MS), span(h.LiveP99MS), span(h.JoinP99MS), h.GaveUp, h.FalseDenials, h.Violations, after(h.RepairMS))
}
