package study

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

func TestNothingIsRefusedForLongOnMixedLinks(t *testing.T) {
	for scenario, bug := range map[string]string{"storm-random": "r049-crowds-and-storms-in-weather", "links-random": "r063-ranges-on-long-paths"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			outcomes, err := Sweep(t.Context(), []Trial{{Scenario: scenario, Gateways: 200, Seed: 2, Attempt: 3 * time.Second}}, 1<<30, func(Outcome) {})
			if err != nil {
				t.Fatal(err)
			}
			var shown error
			for kind := range outcomes[0].Report.ViolationKinds {
				if shown = errors.New(outcomes[0].Report.Summary()); kind != report.Refusal {
					t.Fatal(shown)
				}
			}
			knownbug.Sometimes(t, bug, shown)
		})
	}
}
