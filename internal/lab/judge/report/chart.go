package report

import (
	"fmt"
	"html/template"
	"image/color"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// A chart's size in points. All have their data begin at axisWidth, so that their times line up.
const chartWidth, chartHeight, axisWidth, headroom = 735, 140, 48, 16

// The colors read on light and on dark. page.html has the lines' too, for the captions.
var (
	lineColors = []color.Color{color.RGBA{R: 0x2f, G: 0x81, B: 0xd6, A: 0xff}, color.RGBA{R: 0xd0, G: 0x72, B: 0x10, A: 0xff}, color.RGBA{R: 0x1a, G: 0x9c, B: 0x78, A: 0xff}}
	muted      = color.Gray{Y: 0x80}
	faint      = color.NRGBA{R: 0x88, G: 0x88, B: 0x88, A: 0x44}
	bad        = color.RGBA{R: 0xe0, G: 0x40, B: 0x38, A: 0xff}
	labelFont  = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 9}
)

// chart is a figure over the run's time.
type chart struct {
	Title    string
	Measures []measure
	// waits gives it a logarithmic axis, so that calm waits show beside those that gave up.
	waits bool
}

// measure reads one line's value from a second, or nil for a gap.
type measure struct {
	Name  string
	value func(Second) *float64
}

// charts draws the requests that the table of answers counts, so that the two agree.
func (r *Report) charts() []chart {
	count := func(n int) *float64 { return new(float64(n)) }
	percent := func(share *float64) *float64 {
		if share == nil {
			return nil
		}
		return new(100 * *share)
	}
	return []chart{
		{Title: "p99 of the wait for a right answer, each second", waits: true, Measures: []measure{
			{"live ids", func(s Second) *float64 { return s.LiveP99MS }},
			{"feeders", func(s Second) *float64 { return s.FeederP99MS }},
			{"dead and absent ids", func(s Second) *float64 { return s.NotFoundP99MS }},
		}},
		{Title: "Right within 3 s, %", Measures: []measure{
			{"each second", func(s Second) *float64 { return percent(s.AnsweredIn3S) }},
			{"the worst 10 s, as in the table", func(s Second) *float64 {
				if s.AnsweredIn3S == nil {
					return nil
				}
				return percent(&r.Answers.WorstWindowIn3S)
			}},
		}},
		{Title: "Requests a second", Measures: []measure{
			{"sent", func(s Second) *float64 { return count(s.Requests) }},
			{"answered right", func(s Second) *float64 { return count(s.RightAnswers) }},
			{"left out", func(s Second) *float64 { return count(s.LeftOut) }},
		}},
		{Title: "Gateways", Measures: []measure{
			{"running", func(s Second) *float64 { return count(s.Running) }},
			{"with a wrong table", func(s Second) *float64 { return count(s.WrongTables) }},
			{"holding temporary pointers", func(s Second) *float64 { return count(s.HoldingTemporary) }},
		}},
		{Title: "Bytes a second, each gateway", Measures: []measure{
			{"sent, with headers", func(s Second) *float64 {
				if s.Running == 0 {
					return nil
				}
				return count(s.Bytes / s.Running)
			}},
		}},
	}
}

// draw returns a chart as an SVG element.
func (r *Report) draw(c chart) (template.HTML, error) {
	p := r.timePlot()
	for i, m := range c.Measures {
		for _, steps := range r.steps(m) {
			p.Add(&plotter.Line{XYs: steps, LineStyle: draw.LineStyle{Color: lineColors[i], Width: 1.3}})
			if c.waits {
				clampWaits(steps)
			}
		}
	}
	if c.waits {
		setWaitAxis(&p.Y)
	} else {
		p.Y.Min, p.Y.Max = 0, max(p.Y.Max, 1)
	}
	p.X.Min, p.X.Max = 0, float64(max(len(r.Timeline), 1))
	p.Add(marks{Report: r, worstWindow: c.waits && r.Answers.Count > 0})

	svg := vgsvg.New(chartWidth, chartHeight)
	canvas := draw.Crop(draw.New(svg), 0, -headroom, 0, -headroom)
	p.Draw(draw.Crop(canvas, axisWidth-p.DataCanvas(canvas).Min.X, 0, 0, 0))
	var file strings.Builder
	_, err := svg.WriteTo(&file)
	_, element, _ := strings.Cut(file.String(), "<svg")
	return template.HTML("<svg" + element), err //nolint:gosec // The canvas escapes all text.
}

func (r *Report) timePlot() *plot.Plot {
	p := plot.New()
	p.BackgroundColor = nil
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Padding, axis.Color, axis.Tick.Color = 0, faint, faint
		axis.Tick.Label.Font, axis.Tick.Label.Color = labelFont, muted
	}
	p.X.Tick.Marker, p.Y.Tick.Marker = plot.TickerFunc(timeTicks), plot.TickerFunc(plainTicks)
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = faint, nil
	p.Add(grid)
	return p
}

// timeTicks marks up to a dozen whole windows of 10 s.
func timeTicks(_, length float64) (ticks []plot.Tick) {
	for at := 0.0; at <= length; at += 10 * math.Ceil(length/120) {
		ticks = append(ticks, plot.Tick{Value: at, Label: fmt.Sprintf("%.0f s", at)})
	}
	return ticks
}

// plainTicks labels the usual ticks without exponents.
func plainTicks(least, most float64) []plot.Tick {
	ticks := slices.DeleteFunc(plot.DefaultTicks{}.Ticks(least, most), plot.Tick.IsMinor)
	for i, tick := range ticks {
		ticks[i].Label = strconv.FormatFloat(tick.Value, 'f', -1, 32)
	}
	return ticks
}

// The ends of the axis of waits, in milliseconds.
const shortestWait, longestWait = 1.0, 10_000.0

func clampWaits(steps plotter.XYs) {
	for i := range steps {
		steps[i].Y = min(max(steps[i].Y, shortestWait), longestWait)
	}
}

// setWaitAxis reaches down by decades to the shortest wait that was plotted.
func setWaitAxis(axis *plot.Axis) {
	least := 100.0
	for least > max(axis.Min, shortestWait) {
		least /= 10
	}
	var ticks plot.ConstantTicks
	for decade := least; decade <= longestWait; decade *= 10 {
		for _, ms := range []float64{decade, 3 * decade} {
			ticks = append(ticks, plot.Tick{Value: ms, Label: (time.Duration(ms) * time.Millisecond).String()})
		}
	}
	axis.Min, axis.Max, axis.Scale, axis.Tick.Marker = least, longestWait, plot.LogScale{}, ticks[:len(ticks)-1]
}

// steps returns the stretches that have values. Each second is a step, so that a lone one between gaps shows too.
func (r *Report) steps(m measure) (stretches []plotter.XYs) {
	gap := true
	for _, second := range r.Timeline {
		value, from := m.value(second), float64(second.TimeS)
		if value != nil && gap {
			stretches = append(stretches, nil)
		}
		if gap = value == nil; !gap {
			last := &stretches[len(stretches)-1]
			*last = append(*last, plotter.XY{X: from, Y: *value}, plotter.XY{X: from + 1, Y: *value})
		}
	}
	return stretches
}

// marks plots what has a time and no value: phases, faults, violations and the window of storm p99.
type marks struct {
	*Report
	worstWindow bool
}

// Plot implements plot.Plotter.
func (m marks) Plot(c draw.Canvas, p *plot.Plot) {
	transform, _ := p.Transforms(&c)
	x := func(seconds float64) vg.Length { return transform(min(max(seconds, 0), p.X.Max)) }
	if from := float64(m.Answers.WorstWindowS); m.worstWindow {
		c.SetColor(faint)
		c.Fill(vg.Rectangle{Min: vg.Point{X: x(from), Y: c.Min.Y}, Max: vg.Point{X: x(from + 10), Y: c.Max.Y}}.Path())
	}
	label := p.X.Tick.Label
	label.XAlign, label.YAlign = draw.XLeft, draw.YBottom
	for _, phase := range m.Phases {
		at := x(phase.FromMS / 1000)
		c.StrokeLine2(draw.LineStyle{Color: muted, Width: 0.7, Dashes: []vg.Length{2, 2}}, at, c.Min.Y, at, c.Max.Y+headroom)
		c.FillText(label, vg.Point{X: at + 3, Y: c.Max.Y + 4}, phase.Name)
	}
	for _, fault := range m.Faults {
		c.DrawGlyphNoClip(draw.GlyphStyle{Color: muted, Radius: 2.5, Shape: draw.PyramidGlyph{}}, vg.Point{X: x(float64(fault.TimeS)), Y: c.Min.Y - 4})
	}
	for _, v := range m.Violations {
		c.DrawGlyphNoClip(draw.GlyphStyle{Color: bad, Radius: 2.2, Shape: draw.CircleGlyph{}}, vg.Point{X: x(v.TimeMS / 1000), Y: c.Max.Y})
	}
}
