package study

import (
	"errors"
	"flag"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

var large = flag.Bool("large", false, "simulate fleets of 60,000, which takes hours of CPU time and tens of GB")

const fullSize, largeMemory = 60_000, 32 << 30

func needLarge(t *testing.T) {
	if !*large {
		t.Skip("it needs -large")
	}
}

func TestNoRequestGivesUpInABlackStartAtFullSize(t *testing.T) {
	needLarge(t)
	outcomes, err := Sweep(t.Context(), []Trial{{Scenario: "black-start", Gateways: fullSize, Seed: 54101, Attempt: 3 * time.Second}}, largeMemory, func(Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	var shown error
	if r := outcomes[0].Report; len(r.ViolationKinds) > 0 {
		t.Fatal(r.Summary())
	} else if r.Answers.GaveUp > 0 {
		shown = errors.New(r.Summary())
	}
	knownbug.Sometimes(t, "r075-black-start-gives-up-requests", shown)
}

func TestRepairGrowsNoFasterThanItsBoundUpToFullSize(t *testing.T) {
	const small = 1000
	needLarge(t)
	shares := map[int]float64{}
	_, err := Scaling(t.Context(), Trials([]string{"start-line"}, []int{small, fullSize}, 1, 1), largeMemory, func(r Repair) {
		shares[r.Gateways] = r.Seconds / BoundSeconds(float64(r.Gateways))
	})
	if err != nil || max(shares[small], shares[fullSize]) > 1 {
		t.Fatal(shares, err)
	}
	if t.Log(shares); shares[fullSize] > shares[small] {
		t.Error("repair takes a larger share of its bound at full size")
	}
}
