package report

import (
	"bytes"
	_ "embed" // for the page's template
	"fmt"
	"html/template"
	"math"
	"slices"
)

//go:embed page.html
var pageText string

// page renders one HTML file that needs no script and nothing from outside.
func (r *Report) page() ([]byte, error) {
	layout, err := template.New("page").Funcs(template.FuncMap{
		"span": span, "after": after, "draw": r.draw,
		"whole":     func(value float64) string { return fmt.Sprintf("%.0f", value) },
		"percent":   percent,
		"row":       func(name string, waits Waits) NamedWaits { return NamedWaits{name, waits} },
		"megabytes": func(bytes int) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) },
	}).Parse(pageText)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = layout.Execute(&page, struct {
		*Report
		Charts   []chart
		Promises []promiseRow
	}{r, r.charts(), r.promiseRows()})
	return page.Bytes(), err
}

// percent rounds down, so that only all of them reads as 100%.
func percent(share float64) string { return fmt.Sprintf("%.2f%%", math.Floor(1e4*share+1e-6)/100) }

type promiseRow struct {
	ID, Name string
	// NotTried says why, if the run says nothing about it.
	NotTried string
	Broken   int
	// FirstMS is the time of the first violation.
	FirstMS float64
}

func (r *Report) promiseRows() (rows []promiseRow) {
	notTried := r.NotTried()
	for _, promise := range promises {
		row := promiseRow{ID: promise.id, Name: promise.name, NotTried: notTried[promise.id], Broken: r.ViolationCounts[promise.id]}
		if first := slices.IndexFunc(r.Violations, func(v Violation) bool { return v.Promise == promise.id }); first >= 0 {
			row.FirstMS = r.Violations[first].TimeMS
		}
		ofLeaves := promise.id[0] == 'L' && r.Leaves != nil
		if row.Broken > 0 || promise.id[0] == 'P' || ofLeaves {
			rows = append(rows, row)
		}
	}
	return rows
}
