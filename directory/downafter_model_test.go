package directory_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// randomEvents has one event a second, about a few gateways.
func randomEvents(seed uint64) (events []directory.Event) {
	const length, gateways = 2000, 6
	kinds := []directory.EventKind{"up", "up", "suspect", "suspect", "down", "down", "heartbeat", "heartbeat", "stale", "synced", "synced"}
	random := rand.New(rand.NewPCG(seed, 0))
	for second := range int64(length) {
		event := directory.Event{Kind: kinds[random.IntN(len(kinds))], Time: time.Unix(second+1, 0)}
		event.Gateway.ID = directory.ID(1 + random.IntN(gateways))
		events = append(events, event)
	}
	return events
}

// alarm is a down that came out, with its own second, and how many events had gone in by then.
type alarm struct {
	id     directory.ID
	second int64
	after  int
}

func alarmsOfAPlainModel(events []directory.Event, delay time.Duration) map[alarm]int {
	alarms, since, stale := map[alarm]int{}, map[directory.ID]time.Time{}, false
	for i, event := range events {
		switch id := event.Gateway.ID; {
		case event.Kind == directory.EventUp:
			delete(since, id)
		case event.Kind == directory.EventDown && since[id].IsZero():
			since[id] = event.Time
		case event.Kind == directory.EventStale || event.Kind == directory.EventSynced:
			stale = event.Kind == directory.EventStale
		}
		for id, at := range since {
			if !stale && event.Time.Sub(at) >= delay {
				alarms[alarm{id, at.Unix(), i + 1}]++
				delete(since, id)
			}
		}
	}
	return alarms
}

func alarmsOfAWatch(t *testing.T, events []directory.Event, delay time.Duration) map[alarm]int {
	t.Helper()
	got, taken := map[alarm]int{}, 0
	counted := func(yield func(directory.Event, error) bool) {
		for _, event := range events {
			if taken++; !yield(event, nil) {
				return
			}
		}
	}
	for event, err := range directory.DownAfter(delay, counted) {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == directory.EventDown {
			got[alarm{event.Gateway.ID, event.Time.Unix(), taken}]++
		}
	}
	return got
}

// The watches run side by side, and those of one seed share what they hold.
func TestWatchesOfRandomEventsRaiseTheAlarmsOfAPlainModel(t *testing.T) {
	for seed := range uint64(5) {
		events := randomEvents(seed)
		for _, delay := range []time.Duration{time.Second, 5 * time.Second, 15 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(seed, delay), func(t *testing.T) {
				t.Parallel()
				got := alarmsOfAWatch(t, events, delay)
				if want := alarmsOfAPlainModel(events, delay); len(want) == 0 || !maps.Equal(got, want) {
					t.Errorf("the %d alarms are not the model's %d", len(got), len(want))
				}
			})
		}
	}
}
