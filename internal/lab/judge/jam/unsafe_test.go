package jam

import (
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

func TestLoadExcusesOnlyWaits(t *testing.T) {
	for v, want := range map[report.Violation]bool{
		{Promise: "P4", Kind: report.Denial}:  true,
		{Promise: "P6", Kind: report.Detour}:  true,
		{Promise: "P1", Kind: report.Late}:    true,
		{Promise: "P4", Kind: report.Refusal}: false,
	} {
		if unsafe(v) != want {
			t.Errorf("%+v counts: %t", v, !want)
		}
	}
}
