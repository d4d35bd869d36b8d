package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

func TestATagHidesNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plain, tagged := newSite(t, 1, 2), newSite(t, 3)
		tagged.Members = slices.Insert(tagged.Members, 0, elsewhere(2))
		recloser := fernmoor.Profile{Tags: []string{"recloser"}}
		plain.Profiles, tagged.Profiles = nil, map[fernmoor.ID]fernmoor.Profile{2: recloser, 3: recloser}
		page, err := clientOf(t, plain, tagged).Records(t.Context(), fernmoor.Prefix(0, 0), 0, "recloser")
		if err != nil || len(page.Gateways) != 2 || !errors.Is(page.Doubt(), fernmoor.ErrConflict) ||
			!slices.Equal(page.Conflict, []fernmoor.Peer{elsewhere(2), peer(2)}) {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}

func (s *site) beat() {
	select {
	case s.Changes <- fernmoor.Event{Kind: fernmoor.EventHeartbeat, Time: time.Now()}:
	default: // It is stuck in a write.
	}
}

func TestAFrozenAgentDelaysNoHeldDown(t *testing.T) {
	const delay = 10 * time.Second
	for freezeAt := 5 * time.Second; freezeAt < delay; freezeAt += time.Second / 2 {
		synctest.Test(t, func(t *testing.T) {
			first, second := newSite(t, 1), newSite(t, 1)
			downs := make(chan time.Time, 1)
			go func() {
				for event, err := range fernmoor.DownAfter(delay, clientOf(t, first, second).Watch(t.Context(), fernmoor.Prefix(0, 0))) {
					if err == nil && event.Kind == fernmoor.EventDown {
						downs <- time.Now()
					}
				}
			}()
			wait(time.Second)
			first.say("down 1")
			second.say("down 1")
			began := time.Now()
			for at := time.Duration(0); at < 2*delay; at += time.Second / 2 {
				if second.frozen.Store(at >= freezeAt); at%time.Second == 0 {
					first.beat()
					second.beat()
				}
				wait(time.Second / 2)
			}
			if len(downs) == 0 {
				t.Fatalf("frozen after %s: no down", freezeAt)
			}
			if late := (<-downs).Sub(began) - delay; late < 0 || late > time.Second {
				t.Errorf("frozen after %s: the down is %s late", freezeAt, late)
			}
		})
	}
}
