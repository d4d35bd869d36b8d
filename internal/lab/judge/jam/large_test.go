package jam

import (
	"errors"
	"flag"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

var large = flag.Bool("large", false, "simulate 186,000 requests, which takes a minute")

func TestAFleetThatLosesAQuarterUnderLoadSoonAnswersAsBefore(t *testing.T) {
	const seed, capacity = 831030, 9208
	if !*large {
		t.Skip("it needs -large")
	}
	o, err := Run(t.Context(), Draw(seed), capacity)
	if err != nil || len(o.Failures) > 0 {
		t.Fatal(o, err)
	}
	var shown error
	if o.Recovery > 15*time.Second {
		shown = errors.New(o.String())
	}
	knownbug.Sometimes(t, "r066-loaded-fleet-recovers-slowly", shown)
}
