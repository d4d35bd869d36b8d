package verdict

import (
	"reflect"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestOutsidePhasesShareNoSecond(t *testing.T) {
	const ms = time.Millisecond
	got := stretch([]scenario.Phase{
		{Name: "heal", From: 45_700 * ms, LastFault: 45_900 * ms, To: 46_100 * ms},
		{Name: "cut", From: 15_700 * ms, LastFault: 15_900 * ms, To: 16_100 * ms},
	}, time.Minute)
	want := []scenario.Phase{
		{Name: "cut", From: 15_000 * ms, LastFault: 15_900 * ms, To: 45_000 * ms},
		{Name: "heal", From: 45_000 * ms, LastFault: 45_900 * ms, To: time.Minute},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
