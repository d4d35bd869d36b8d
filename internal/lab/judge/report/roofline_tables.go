package report

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"
)

// notable is the least share of a column for which a step or a purpose gets a row of its own.
const notable = 0.015

// Table is a part of a roofline, as both the text and the page show it. Its first row is the heading.
type Table struct {
	Rows [][]string
	// Texts is how many columns hold words, from the first on. The rest hold figures.
	Texts int
}

func newTable(texts int, heading ...string) Table { return Table{[][]string{heading}, texts} }

func (t *Table) add(cells ...string) { t.Rows = append(t.Rows, cells) }

// Tables returns all of a roofline.
func (r *Roofline) Tables() []Table {
	tables := []Table{r.waitTable()}
	for _, w := range r.Waits {
		if len(w.Steps) > 0 {
			tables = append(tables, w.stepTable())
		}
		if len(w.Unanswered) > 0 {
			tables = append(tables, w.Unanswered[0].table(w.Kind))
		}
	}
	return append(tables, r.jobTable(), r.Links.table())
}

// Note says how to read the tables, and what they lack.
func (r *Roofline) Note() string {
	const floors = "A floor is the least wait on these links through SKIP+; the one in brackets is for a design that knows every address."
	if r.Simulated {
		return floors
	}
	return floors + " The steps, each job's traffic and purposes, and the load on inward links need --sim."
}

func (r *Roofline) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, r.Note())
	for _, table := range r.Tables() {
		fmt.Fprint(&text, "\n", table)
	}
	return text.String()
}

func (t Table) String() string {
	widths := make([]int, len(t.Rows[0]))
	for _, row := range t.Rows {
		for i, cell := range row {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell))
		}
	}
	var text strings.Builder
	for _, row := range t.Rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			width := widths[i]
			if i < t.Texts {
				width = -width
			}
			cells[i] = fmt.Sprintf("%*s", width, cell)
		}
		fmt.Fprintln(&text, strings.TrimRight(strings.Join(cells, "  "), " "))
	}
	return text.String()
}

func (r *Roofline) waitTable() Table {
	t := newTable(1, "Waits, ms", "Count", "Gave up", "p50", "Floor", "p99", "Floor", "Storm p99", "Floor")
	for _, w := range r.Waits {
		row := []string{w.Kind, fmt.Sprint(w.Count), fmt.Sprint(w.GaveUp)}
		for _, f := range []*Floored{&w.P50, &w.P99, w.StormP99} {
			if f == nil {
				row = append(row, "", "")
			} else {
				row = append(row, fmt.Sprintf("%.0f", f.MS), fmt.Sprintf("%.0f (%.0f)", f.FloorMS, f.AnyDesignMS))
			}
		}
		t.add(row...)
	}
	return t
}

func (s Step) columns() [4]float64 { return [...]float64{s.P50MS, s.P99MS, s.StormMS, s.GaveUpMS} }

func (w WaitRoofline) stepTable() Table {
	t := newTable(1, "Steps of "+w.Kind+", mean ms", "Near p50", "Near p99", "Storm's worst 2%", "Gave up")
	var sums, rest [4]float64
	for _, step := range w.Steps {
		for i, ms := range step.columns() {
			sums[i] += ms
		}
	}
	add := func(name string, columns [4]float64) {
		row := []string{name}
		for _, ms := range columns {
			row = append(row, blankIfZero("%.0f", ms))
		}
		t.add(row...)
	}
	for _, step := range w.Steps {
		shown := false
		for i, ms := range step.columns() {
			shown = shown || ms > notable*sums[i]
		}
		if shown {
			add(step.Name, step.columns())
			continue
		}
		for i, ms := range step.columns() {
			rest[i] += ms
		}
	}
	if rest != [4]float64{} {
		add("smaller steps", rest)
	}
	add("in all", sums)
	return t
}

func (s Story) table(kind string) Table {
	t := newTable(3, fmt.Sprintf("Never answered, of %s: request %d at %s", kind, s.Request, span(s.TimeMS)), "At", "About", "From ms", "To ms")
	for _, part := range s.Spans {
		t.add(part.Step, part.At, part.About, fmt.Sprintf("%.0f", part.FromMS), fmt.Sprintf("%.0f", part.ToMS))
	}
	return t
}

func (r *Roofline) jobTable() Table {
	t := newTable(1, "Sent for", "Count", "Datagrams", "Floor", "Bytes", "Floor", "Ratio")
	for _, job := range r.Jobs {
		ratio := 0.0
		if job.FloorBytes > 0 {
			ratio = job.Bytes / job.FloorBytes
		}
		t.add(job.Job, fmt.Sprint(job.Count), amount(job.Datagrams), amount(job.FloorDatagrams), amount(job.Bytes), amount(job.FloorBytes), blankIfZero("%.1f", ratio))
		for _, p := range job.Purposes {
			if p.Bytes > notable*math.Abs(job.Bytes) {
				t.add("· "+p.Name, "", amount(p.Datagrams), "", amount(p.Bytes), "", "")
			}
		}
	}
	return t
}

func (l Links) table() Table {
	title := fmt.Sprintf("Links: %d of %d over 100%%, median %s", l.Overloaded, l.Count, load(l.MedianLoad))
	t := newTable(2, title, "Mostly", "Gateways", "kbit/s", fmt.Sprintf("Worst %g s from", l.WindowS), "Offered")
	for _, link := range l.Busiest {
		var parts []string
		for _, p := range link.Purposes {
			parts = append(parts, p.Name+" "+load(p.Load))
		}
		direction := " out"
		if link.Inward {
			direction = " in"
		}
		t.add(link.Gateway, strings.Join(parts, ", "), fmt.Sprint(link.Gateways), amount(link.KbitS), fmt.Sprintf("%.0f s", link.FromS), load(link.Load)+direction)
	}
	return t
}

func load(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func amount(value float64) string {
	if math.Abs(value) < 10 {
		return blankIfZero("%.2f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

func blankIfZero(format string, value float64) string {
	if value == 0 {
		return ""
	}
	return fmt.Sprintf(format, value)
}
