package study

import (
	"errors"
	"image/color"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	plotWidth, plotHeight = 24 * vg.Centimeter, 10 * vg.Centimeter
	legendWidth, margin   = 6.5 * vg.Centimeter, 0.4 * vg.Centimeter
	// These are the feet of the two upright axes.
	leastSeconds, leastKilobytes = 0.5, 10
)

// WritePlot draws, as SVG, the worst repair time of each start against the fleet's size, and under it what a gateway sent meanwhile.
func WritePlot(out io.Writer, repairs []Repair) error {
	hubs := map[int]float64{}
	for _, r := range repairs {
		hubs[r.Gateways] = max(hubs[r.Gateways], r.HubSeconds)
	}
	var bound, hub plotter.XYs
	var sizes []float64
	for _, size := range slices.Sorted(maps.Keys(hubs)) {
		x := float64(size)
		sizes, bound = append(sizes, x), append(bound, plotter.XY{X: x, Y: BoundSeconds(x)})
		hub = append(hub, plotter.XY{X: x, Y: max(hubs[size], leastSeconds/1000)}) // a log axis has no zero
	}

	times := newPlot("Time from a cold start to exact SKIP+, on field links", "seconds", sizes)
	traffic := newPlot("Sent by the mean gateway in that time, with headers", "kB", sizes)
	legend := plot.NewLegend()
	legend.Top, legend.Left, legend.Padding, legend.TextStyle.Font = true, true, 3, sansFont
	for i, guide := range []plotter.XYs{bound, hub} {
		line := &plotter.Line{XYs: guide, LineStyle: draw.LineStyle{Color: color.Black, Width: 1.5, Dashes: plotutil.Dashes(i + 1)}}
		times.Add(line)
		legend.Add([]string{"promised: grows as log² n", "hub term of the worst start"}[i], line)
	}
	if err := errors.Join(addCurves(times, repairs, seconds, &legend), addCurves(traffic, repairs, kilobytesEach, new(plot.Legend))); err != nil {
		return err
	}
	times.Y.Min, traffic.Y.Min = leastSeconds, leastKilobytes

	svg := vgsvg.New(plotWidth, 2*plotHeight)
	canvas := draw.New(svg)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	for row, p := range []*plot.Plot{traffic, times} {
		p.X.Min, p.X.Max, p.Y.Max = sizes[0]/1.2, sizes[len(sizes)-1]*1.2, max(p.Y.Min, p.Y.Max)*1.2
		below := vg.Length(row) * plotHeight
		p.Draw(draw.Crop(canvas, margin, -legendWidth, below+margin, below-plotHeight-margin))
	}
	legend.Draw(draw.Crop(canvas, plotWidth-legendWidth+margin, 0, 0, -3*margin))
	_, err := svg.WriteTo(out)
	return err
}

// addCurves draws a line for each start, through the worst value at each size. A repair that missed its time has no point.
func addCurves(p *plot.Plot, repairs []Repair, value func(Repair) float64, legend *plot.Legend) error {
	var starts []string
	points := map[string]plotter.XYs{}
	for _, group := range repairsBySeeds(repairs) {
		t := group[0].Trial
		if !slices.Contains(starts, t.Scenario) {
			starts = append(starts, t.Scenario)
		}
		if !math.IsInf(worst(group, seconds), 0) {
			points[t.Scenario] = append(points[t.Scenario], plotter.XY{X: float64(t.Gateways), Y: worst(group, value)})
		}
	}
	for i, name := range starts {
		line, marks, err := plotter.NewLinePoints(points[name])
		if err != nil {
			return err
		}
		line.Color, marks.Color, marks.Shape = plotutil.Color(i), plotutil.Color(i), plotutil.Shape(i)
		p.Add(line, marks)
		legend.Add(name, line, marks)
	}
	return nil
}

var sansFont = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 11}

func newPlot(title, unit string, sizes []float64) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.Title.TextStyle.Font = title, sansFont
	p.X.Label.Text, p.Y.Label.Text = "gateways", unit
	for axis, values := range map[*plot.Axis][]float64{&p.X: sizes, &p.Y: {0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500, 1000}} {
		var ticks plot.ConstantTicks
		for _, value := range values {
			ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', -1, 64)})
		}
		axis.Scale, axis.Tick.Marker, axis.Tick.Label.Font, axis.Label.TextStyle.Font = plot.LogScale{}, ticks, sansFont, sansFont
	}
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	p.Add(grid)
	return p
}
