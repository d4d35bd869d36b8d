package store

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

func TestSightingsAreReadWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	folder, err := Open(dir)
	must(t, err)
	defer folder.Close()
	want := []register.Sighting{{ID: 1<<64 - 1, Moment: register.Moment{Timeline: 1<<32 - 1, Seconds: 1<<32 - 1}}, {ID: 7}}
	must(t, folder.SaveSightings(want))
	if got := folder.LoadSightings(); !slices.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
	for i := range formatSightings(want) {
		damaged := formatSightings(want)
		damaged[i] ^= 1
		must(t, folder.replace(sightingsName, damaged))
		if got := folder.LoadSightings(); got != nil {
			t.Errorf("%q gave %v", damaged, got)
		}
	}
}
