package jam

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// A load is offered for offeredFor, and its answers are counted once it has been for settlesIn.
	offeredFor, settlesIn = 20 * time.Second, 8 * time.Second
	// Before and after, clients ask at most usualLoad of the capacity.
	usualLoad = 0.3
)

// loads are multiples of a fleet's capacity.
var loads = []float64{0.1, 0.3, 0.6, 1, 1.5, 3, 6, 10}

// Point is what a fleet did with one load. Rates are in requests a second.
type Point struct {
	Fault    Fault   `json:"fault"`
	Offered  float64 `json:"offered"`
	Answered float64 `json:"answered"`
	// RecoveryS is the time from the end of that load until p99 stays within twice the calm figure.
	RecoveryS float64 `json:"recovery_s"`
}

// Curves are a fleet's answers against the load that is offered, calm and in a storm.
type Curves struct {
	Capacity float64 `json:"capacity"`
	Points   []Point `json:"points"`
}

// FieldCase is a fleet on field links with field load's share of ranges. Its district is a fifth of it.
func FieldCase(gateways int, seed uint64) Case {
	return Case{Seed: seed, Gateways: gateways, FeederSize: 20, Delay: scenario.FieldLink().Delay, District: 0.2, Ranges: 0.1, Lasts: offeredFor}
}

// Measure offers a case's fleet from a tenth of a capacity to ten times it, on all cores.
func Measure(ctx context.Context, c Case, capacity float64) (Curves, error) {
	curves := Curves{Capacity: capacity, Points: make([]Point, 2*len(loads))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range curves.Points {
		c, load := c, loads[i%len(loads)]
		c.Fault, c.Load = []Fault{Calm, Storm}[i/len(loads)], min(load, usualLoad)
		c.Surge = load / c.Load
		group.Go(func() error {
			f := c.loaded(capacity)
			course, err := play(ctx, f, io.Discard, nil)
			if err != nil {
				return err
			}
			counted, offered := course.during(calmLength+settlesIn, c.over()), load*capacity
			if c.Fault == Storm {
				offered *= 1 - float64(len(f.district))/float64(c.Gateways)
			}
			answers := counted.sum(func(s Second) float64 { return float64(s.Answers) })
			curves.Points[i] = Point{c.Fault, offered, answers / float64(len(counted)), judge(c, course).Recovery.Seconds()}
			return nil
		})
	}
	return curves, group.Wait()
}

func (c Curves) of(fault Fault) []Point {
	return slices.DeleteFunc(slices.Clone(c.Points), func(p Point) bool { return p.Fault != fault })
}

// Write prints the curves as a table.
func (c Curves) Write(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "capacity %.0f/s\toffered/s\tanswered/s\tof the best\trecovery, s\t\n", c.Capacity)
	for _, p := range c.Points {
		var best float64
		for _, other := range c.of(p.Fault) {
			best = max(best, other.Answered)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f%%\t%.0f\t\n", p.Fault, p.Offered, p.Answered, 100*p.Answered/best, p.RecoveryS)
	}
	return table.Flush()
}
