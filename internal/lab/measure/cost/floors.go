package cost

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/base/textfile"
)

// floorUnit is what the benchmarks of this package report.
const floorUnit = "cpu-µs/op"

var floorLine = regexp.MustCompile(`(?m)^Benchmark(\w+)\S*\s.*\s([\d.]+) ` + floorUnit)

// Floors are the least CPU time, in µs, that this machine takes for the steps of an agent's work.
type Floors struct {
	// RareWakeUp and FrequentWakeUp are a sleeping thread's, to receive a datagram and send one: when calm, and in a storm.
	RareWakeUp, FrequentWakeUp float64
	// Datagram is one sent and one received without sleeping, Request the same over TCP, and Seal the cipher both ways.
	Datagram, Request, Seal float64
}

// ReadFloors reads a file with the output of this package's benchmarks.
func ReadFloors(path string) (f Floors, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return f, err
	}
	measured := map[string]string{}
	for _, match := range floorLine.FindAllStringSubmatch(text, -1) {
		measured[match[1]] = match[2]
	}
	for name, into := range map[string]*float64{
		"RareWakeUp": &f.RareWakeUp, "FrequentWakeUp": &f.FrequentWakeUp, "Datagram": &f.Datagram, "Request": &f.Request, "Seal": &f.Seal,
	} {
		if *into, err = strconv.ParseFloat(measured[name], 64); err != nil {
			return f, fmt.Errorf("%s has no result of Benchmark%s", path, name)
		}
	}
	return f, nil
}

// Print writes each figure that was measured beside its floor.
//
// A fleet's floor is for the datagrams and requests that it had, with a wake-up for each.
// A center's is for one datagram out and one in, and the client's request and answer.
func (f Floors) Print(out io.Writer, all []Figures) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "program\tµs of CPU\tfloor\tfigure\tratio")
	for _, figures := range all {
		row := func(name string, w Window, floor, figure float64) {
			if w.AgentSeconds > 0 {
				fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.1f\n", figures.Program, name, floor, figure, figure/floor)
			}
		}
		calm, storm, center, lookup := figures.Plain, figures.Storm, figures.Center, f.Datagram+f.Seal
		row("a calm agent, a second", calm, f.ofFleet(calm, f.RareWakeUp), calm.MicrosPerSecond())
		row("in a storm, a second", storm, f.ofFleet(storm, f.FrequentWakeUp), storm.MicrosPerSecond())
		row("a center's lookup: HTTP", center["http"], lookup+f.Request, center["http"].MicrosPerAnswer())
		row("in a batch", center["batch"], lookup, center["batch"].MicrosPerAnswer())
		row("DNS", center["dns"], lookup+f.Datagram, center["dns"].MicrosPerAnswer())
	}
	return table.Flush()
}

func (f Floors) ofFleet(w Window, wakeUp float64) float64 {
	return w.PerSecond(float64(w.Datagrams)*(wakeUp+f.Seal) + float64(w.Answered)*(wakeUp+f.Request))
}
