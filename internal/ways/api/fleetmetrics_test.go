package api

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// An absent series would keep its last value in an alert.
func TestEveryKnownWarningHasItsSeriesHoweverManyOthersThereAre(t *testing.T) {
	found := fleetCounts{warnings: map[string]int{}, endedAt: time.Now()}
	for _, code := range warningCodes {
		found.warnings[string(code)] = 0
	}
	for i := range maxValues + 5 {
		found.warnings[fmt.Sprint("later", i)] = 1
	}
	var page strings.Builder
	metricsPage{&page}.fleet(found)
	for _, code := range append(warningCodes, otherValue) {
		if !strings.Contains(page.String(), fmt.Sprintf("fernmoor_fleet_warnings{code=%q}", code)) {
			t.Errorf("%s has no series", code)
		}
	}
}
