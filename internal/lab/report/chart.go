package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The plotting area of a chart, in SVG units. page.html puts margins around it.
const (
	chartWidth  = 900
	chartHeight = 130
)

// chart is a figure over the run's time, laid out for page.html.
type chart struct {
	Title                  string
	Lines                  []line
	Times, Values          []tick
	Phases, Faults, Broken []tick
	// Worst marks the window of storm p99.
	Worst *band
}

type band struct{ At, Width float64 }

type line struct{ Name, Path string }

// tick is a label at a place along one axis.
type tick struct {
	At    float64
	Label string
}

// measure reads one line's value from a second, or nil for a gap.
type measure struct {
	name  string
	value func(Second) *float64
}

func (r *Report) charts() []chart {
	count := func(n int) *float64 { return new(float64(n)) }
	percent := func(share *float64) *float64 {
		if share == nil {
			return nil
		}
		return new(100 * *share)
	}
	return []chart{
		r.waitChart("p99 of the wait for a right answer",
			measure{"live ids", func(s Second) *float64 { return s.LiveP99MS }},
			measure{"ranges", func(s Second) *float64 { return s.RangeP99MS }},
			measure{"dead and absent ids", func(s Second) *float64 { return s.NotFoundP99MS }}),
		r.chart("Right within 3 s, %",
			measure{"live ids", func(s Second) *float64 { return percent(s.FoundIn3S) }},
			measure{"ranges", func(s Second) *float64 { return percent(s.CompleteIn3S) }}),
		r.chart("Requests a second",
			measure{"sent", func(s Second) *float64 { return count(s.Requests) }},
			measure{"answered right", func(s Second) *float64 { return count(s.RightAnswers) }}),
		r.chart("Gateways",
			measure{"running", func(s Second) *float64 { return count(s.Running) }},
			measure{"with a wrong table", func(s Second) *float64 { return count(s.WrongTables) }},
			measure{"holding temporary pointers", func(s Second) *float64 { return count(s.HoldingTemporary) }}),
		r.chart("Bytes a second, each gateway",
			measure{"sent, with headers", func(s Second) *float64 { return count(s.Bytes / max(s.Running, 1)) }}),
	}
}

func (r *Report) chart(title string, measures ...measure) chart {
	highest := slices.Max(append(r.values(measures), 1))
	step := roundStep(highest / 4)
	top := step * math.Ceil(highest/step)
	y := func(value float64) float64 { return math.Round(10*chartHeight*(1-value/top)) / 10 }
	c := r.plot(title, measures, y)
	for value := 0.0; value <= top; value += step {
		c.Values = append(c.Values, tick{y(value), strconv.FormatFloat(value, 'f', -1, 64)})
	}
	return c
}

// waitChart has a logarithmic axis, so that calm waits show beside those that gave up.
func (r *Report) waitChart(title string, measures ...measure) chart {
	const longest = 10000.0
	shortest := 100.0
	for _, value := range r.values(measures) {
		for value < shortest && shortest > 1 {
			shortest /= 10
		}
	}
	y := func(ms float64) float64 {
		return math.Round(10*chartHeight*math.Log(longest/min(max(ms, shortest), longest))/math.Log(longest/shortest)) / 10
	}
	c := r.plot(title, measures, y)
	for ms := shortest; ms <= longest; ms *= 10 {
		c.Values = append(c.Values, tick{y(ms), roundSpan(ms)})
		if ms < longest {
			c.Values = append(c.Values, tick{y(3 * ms), roundSpan(3 * ms)})
		}
	}
	if from := float64(r.Answers.WorstWindowS); r.Answers.Count > 0 {
		c.Worst = &band{r.x(from), r.x(min(10, float64(len(r.Timeline))-from))}
	}
	return c
}

func roundSpan(ms float64) string { return (time.Duration(ms) * time.Millisecond).String() }

func (r *Report) values(measures []measure) (values []float64) {
	for _, m := range measures {
		for _, second := range r.Timeline {
			if value := m.value(second); value != nil {
				values = append(values, *value)
			}
		}
	}
	return values
}

func (r *Report) plot(title string, measures []measure, y func(float64) float64) chart {
	c := r.timeAxis()
	c.Title = title
	for _, m := range measures {
		c.Lines = append(c.Lines, line{m.name, r.path(m, y)})
	}
	return c
}

func (r *Report) x(seconds float64) float64 {
	return math.Round(10*chartWidth*seconds/float64(max(len(r.Timeline), 1))) / 10
}

// path draws each second as a step, so that a lone one between gaps shows too.
func (r *Report) path(m measure, y func(float64) float64) string {
	var path []string
	command := "M"
	for _, second := range r.Timeline {
		value := m.value(second)
		if value == nil {
			command = "M"
			continue
		}
		from := float64(second.TimeS)
		path = append(path, fmt.Sprintf("%s%g %gH%g", command, r.x(from), y(*value), r.x(from+1)))
		command = "L"
	}
	return strings.Join(path, "")
}

// timeAxis returns a chart with all that the charts have in common.
func (r *Report) timeAxis() (c chart) {
	length := float64(len(r.Timeline))
	for at := 0.0; at <= length; at += roundStep(length / 12) {
		c.Times = append(c.Times, tick{r.x(at), fmt.Sprintf("%g s", at)})
	}
	for _, phase := range r.Phases {
		c.Phases = append(c.Phases, tick{r.x(phase.FromMS / 1000), phase.Name})
	}
	for _, mark := range r.Faults {
		c.Faults = append(c.Faults, tick{r.x(float64(mark.TimeS)), fmt.Sprintf("%d s: %d × %s", mark.TimeS, mark.Count, mark.Op)})
	}
	for _, v := range r.Violations {
		c.Broken = append(c.Broken, tick{r.x(min(v.TimeMS/1000, length)), v.Promise + ": " + v.Detail})
	}
	return c
}

// roundStep returns the least of 1, 2, 5, 10, 20, ... that is at least rough.
func roundStep(rough float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, digit := range [...]float64{1, 2, 5} {
			if digit*decade >= rough {
				return digit * decade
			}
		}
	}
}
