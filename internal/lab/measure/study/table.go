package study

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

// column is a figure of the sweep's table. Higher is worse in each. Over seeds, a count is summed, and any other is the worst.
type column struct {
	title, format string
	value         func(*report.Report) float64
	summed        bool
}

func wait(title string, ms func(*report.Report) float64) column {
	return column{title: title, format: "%.2f", value: func(r *report.Report) float64 { return ms(r) / 1000 }}
}

func count(title string, of func(*report.Report) int) column {
	return column{title: title, format: "%.0f", value: func(r *report.Report) float64 { return float64(of(r)) }, summed: true}
}

func peak(title, format string, value func(*report.Report) float64) column {
	return column{title: title, format: format, value: value}
}

var headlineColumns = []column{
	wait("storm", func(r *report.Report) float64 { return r.Headline().StormP99MS }),
	wait("damaged", func(r *report.Report) float64 { return r.Headline().DamagedP99MS }),
	wait("live", func(r *report.Report) float64 { return r.Headline().LiveP99MS }),
	count("gave-up", func(r *report.Report) int { return r.Headline().GaveUp }),
	count("false-denials", func(r *report.Report) int { return r.Headline().FalseDenials }),
	count("excused", func(r *report.Report) int { return r.Headline().ExcusedDenials }),
	count("evicted", func(r *report.Report) int { return r.Evictions.OfTheLiving }),
	wait("join", func(r *report.Report) float64 { return r.Headline().JoinP99MS }),
	wait("repair", func(r *report.Report) float64 { return *cmp.Or(r.Headline().RepairMS, new(math.Inf(1))) }),
}

var wideColumns = []column{
	wait("dead", func(r *report.Report) float64 { return r.Answers.Dead.StormP99MS }),
	wait("absent", func(r *report.Report) float64 { return r.Answers.Absent.StormP99MS }),
	wait("whole", func(r *report.Report) float64 { return r.Answers.WholeFeeders.StormP99MS }),
	wait("first-join", func(r *report.Report) float64 { return r.FirstJoins.P99MS }),
	count("all-denials", func(r *report.Report) int { return r.Answers.Denied }),
	peak("live-p50-ms", "%.0f", func(r *report.Report) float64 { return r.Answers.Live.P50MS }),
	peak("range-p50-ms", "%.0f", func(r *report.Report) float64 { return r.Ranges.P50MS }),
	peak("hops", "%.2f", func(r *report.Report) float64 { return r.Lookups.HopsMean }),
	peak("most-hops", "%.0f", func(r *report.Report) float64 { return float64(r.Lookups.HopsMax) }),
	peak("MB-sent", "%.1f", func(r *report.Report) float64 { return float64(r.BytesSent) / 1e6 }),
	peak("peak/round", "%.0f", func(r *report.Report) float64 { return float64(r.Peak.DatagramsPerRound) }),
	peak("pointers", "%.0f", func(r *report.Report) float64 { return float64(r.Peak.Pointers) }),
}

func (c column) over(outcomes []Outcome) string {
	var figure float64
	for _, o := range outcomes {
		if c.summed {
			figure += c.value(o.Report)
		} else {
			figure = max(figure, c.value(o.Report))
		}
	}
	if math.IsInf(figure, 1) {
		return "never"
	}
	return fmt.Sprintf(c.format, figure)
}

// Table shows outcomes. Its times are in seconds, and its waits are 99th percentiles.
type Table struct {
	// Wide adds figures beyond the headline.
	Wide bool
}

func (t Table) columns() []column {
	if t.Wide {
		return slices.Concat(headlineColumns, wideColumns)
	}
	return headlineColumns
}

// Write writes a row for each scenario and size.
func (t Table) Write(out io.Writer, outcomes []Outcome) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "scenario\tgateways\tpassed\t")
	for _, column := range t.columns() {
		fmt.Fprint(table, column.title, "\t")
	}
	fmt.Fprintln(table, "  violations")
	for _, group := range bySeeds(outcomes, func(o Outcome) Trial { return o.Trial }) {
		passed, violations := tally(group)
		fmt.Fprintf(table, "%s\t%d\t%d/%d\t", group[0].Scenario, group[0].Gateways, passed, len(group))
		for _, column := range t.columns() {
			fmt.Fprint(table, column.over(group), "\t")
		}
		fmt.Fprintln(table, " ", violations)
	}
	return table.Flush()
}

// Line describes one run in NAME=VALUE words, with the storm p99 of each phase last.
func (t Table) Line(o Outcome) string {
	words := []string{fmt.Sprintf("%s gateways=%d seed=%d", o.Scenario, o.Gateways, o.Seed)}
	for _, column := range t.columns() {
		words = append(words, column.title+"="+column.over([]Outcome{o}))
	}
	_, violations := tally([]Outcome{o})
	var phases []string
	for _, phase := range o.Report.Phases {
		phases = append(phases, fmt.Sprintf("%s:%.2f", phase.Name, phase.Answers.StormP99MS/1000))
	}
	return fmt.Sprintf("%s violations=%s phases=%s", strings.Join(words, " "), violations, strings.Join(phases, ","))
}

func tally(outcomes []Outcome) (passed int, violations string) {
	counts := map[string]int{}
	for _, o := range outcomes {
		if o.Report.OK {
			passed++
		}
		for promise, count := range o.Report.ViolationCounts {
			counts[promise] += count
		}
	}
	var texts []string
	for _, promise := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%s:%d", promise, counts[promise]))
	}
	return passed, cmp.Or(strings.Join(texts, ","), "none")
}
