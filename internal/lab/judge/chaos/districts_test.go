package chaos

import "testing"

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
