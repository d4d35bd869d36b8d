package jam

import (
	"io"
	"maps"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

const plotWidth, plotHeight = 20 * vg.Centimeter, 13 * vg.Centimeter

// WritePlot draws the curves of some builds, by name, as SVG.
func WritePlot(out io.Writer, builds map[string]Curves) error {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = "Answers against offered load", "requests a second", "answers a second"
	p.X.Scale, p.X.Tick.Marker, p.Legend.Top, p.Legend.Left = plot.LogScale{}, plot.LogTicks{Prec: -1}, true, true
	p.Add(plotter.NewGrid())
	for color, name := range slices.Sorted(maps.Keys(builds)) {
		for dashes, fault := range []Fault{Calm, Storm} {
			var points plotter.XYs
			for _, point := range builds[name].of(fault) {
				points = append(points, plotter.XY{X: max(point.Offered, 1), Y: point.Answered}) // a log axis has no zero
			}
			line, marks, err := plotter.NewLinePoints(points)
			if err != nil {
				return err
			}
			line.Color, marks.Color, line.Dashes = plotutil.Color(color), plotutil.Color(color), plotutil.Dashes(dashes)
			p.Add(line, marks)
			p.Legend.Add(name+", "+string(fault), line)
		}
	}
	p.Y.Min = 0
	svg, err := p.WriterTo(plotWidth, plotHeight, "svg")
	if err == nil {
		_, err = svg.WriteTo(out)
	}
	return err
}
