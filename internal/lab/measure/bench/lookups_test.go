package bench

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

// stormLasts is about how long the benchmark's last fleet has run when its lookups begin.
const stormLasts = 40 * time.Second

// BenchmarkLookups is the last line of the standing benchmark alone, which needs only two cores.
func BenchmarkLookups(b *testing.B) {
	s, err := Scenario(1000, 1)
	if err != nil {
		b.Fatal(err)
	}
	plain, err := startCrowd(s, link.Profile{}, false)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = plain.close() }) // The figure is taken by then.
	time.Sleep(stormLasts)
	sum := 0.0
	for b.Loop() {
		rate, err := measureLookups(b.Context(), plain, uint64(sum))
		if err != nil {
			b.Fatal(err)
		}
		sum += rate
	}
	b.ReportMetric(sum/float64(b.N), "lookups/cpu-s")
}
