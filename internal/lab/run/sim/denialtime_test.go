package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// death is a row of the manual's table of how long a denial takes.
type death struct {
	name string
	// own is the link of the gateway that dies, neighbor that of the next, and weather what is added to all.
	own, neighbor, weather link.Profile
	lastGasp               bool
}

// BenchmarkDenial measures that table, in simulated seconds. Run it with -benchtime 1x.
func BenchmarkDenial(b *testing.B) {
	const fleets = 5
	lossy, satellite, distant := FieldLink, FieldLink, FieldLink
	lossy.Loss, satellite.DelayMs, distant.DelayMs = 0.2, 350, 1450
	radio := link.Profile{DelayMs: 120, JitterMs: 90, Loss: 0.015, KbitS: 64}
	for _, d := range []death{
		{name: "last-gasp", own: FieldLink, neighbor: FieldLink, lastGasp: true},
		{name: "field", own: FieldLink, neighbor: FieldLink},
		{name: "lossy", own: lossy, neighbor: FieldLink},
		{name: "weather", own: FieldLink, neighbor: FieldLink, weather: link.Profile{DelayMs: 100, JitterMs: 130, Loss: 0.06}},
		{name: "radios", own: radio, neighbor: radio},
		{name: "satellite-neighbor", own: FieldLink, neighbor: satellite},
		{name: "satellites", own: satellite, neighbor: satellite},
		{name: "distant-neighbor", own: FieldLink, neighbor: distant},
	} {
		for _, steady := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/steady=%t", d.name, steady), func(b *testing.B) {
				waits := make([]float64, fleets)
				for b.Loop() {
					for i := range waits {
						waits[i] = d.untilDenied(b, uint64(i+1), steady).Seconds()
					}
				}
				slices.Sort(waits)
				b.ReportMetric(waits[fleets/2], "median-s")
				b.ReportMetric(waits[fleets-1], "worst-s")
			})
		}
	}
}

// untilDenied returns the time from the death to the first not-found, while five gateways a second ask.
func (d death) untilDenied(b *testing.B, seed uint64, steady bool) time.Duration {
	const size, place = 100, 50
	w := NewWorld(Settings{Seed: seed})
	links := slices.Repeat([]link.Profile{FieldLink}, size)
	links[place], links[place+1] = d.own, d.neighbor
	for i, profile := range links {
		w.Add(skipplus.ID((i+1)*idSpacing), profile).Config.Steady = steady
	}
	nodes := w.Nodes()
	if err := w.Converge(nodes); err != nil {
		b.Fatal(err)
	}
	w.Degrade(nodes, d.weather)
	w.RunFor(time.Minute)
	if d.lastGasp {
		nodes[place].LastGasp()
	} else {
		nodes[place].PowerCut()
	}
	diedAt, deniedAt := w.Now(), time.Duration(0)
	for i := 0; deniedAt == 0; i++ {
		if w.Now() > diedAt+time.Minute {
			b.Fatal("it was never denied")
		}
		call := LookupCall(nodes[place].ID())
		call.Done = func(call *Call) {
			if call.Answer.Outcome == search.NotFound && deniedAt == 0 {
				deniedAt = call.Ended
			}
		}
		nodes[i%place].Ask(w.Now(), call)
		w.RunFor(200 * time.Millisecond)
	}
	return deniedAt - diedAt
}
