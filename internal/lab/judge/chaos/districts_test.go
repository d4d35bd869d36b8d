package chaos

import (
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestEveryFamilyOfDistrictsCanBeSavedAsText(t *testing.T) {
	for _, family := range Families() {
		for nth := range uint64(5) {
			text := family.Generate(nth).String()
			if read, err := Parse(text); err != nil || read.String() != text {
				t.Fatalf("%s %d: %v in\n%s", family, nth, err, text)
			}
		}
	}
}

func TestADistrictBehindAPairInBadWeatherIsSeldomDenied(t *testing.T) {
	t.Parallel()
	const fleets = 8
	var shown []error
	for nth := range uint64(fleets) {
		shown = append(shown, denialsIn(t, InWeather.Generate(100+nth).AnswersOnly(), 1)...)
	}
	knownbug.AtMost(t, "n-weak-pair-is-proved-too-late", knownbug.Rate{Most: 3, Of: fleets}, shown)
}

func TestNobodyInABlockedDistrictIsDenied(t *testing.T) {
	for family, fleets := range map[Family][]uint64{
		Growing: {108, 117, 121}, Restarting: {110, 112, 118}, Busy: {100, 119}, BusyWay: {100}, Distant: {100}, Scattered: {100},
	} {
		t.Run(string(family), func(t *testing.T) {
			t.Parallel()
			for _, nth := range fleets {
				if err := denialIn(t, family.Generate(nth).AnswersOnly(), 1); err != nil {
					t.Errorf("fleet %d: %v", nth, err)
				}
			}
		})
	}
}
