package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// viewer follows a watch in the background.
type viewer struct {
	t *testing.T
	// pace is how long it takes for an event.
	pace atomic.Int64

	mu             sync.Mutex
	events         []string
	last, lastDown fernmoor.Event
	err            error
}

func watchThrough(t *testing.T, sites ...*site) *viewer {
	return watchWith(t, clientOf(t, sites...))
}

func watchWith(t *testing.T, client *Client) *viewer {
	v := &viewer{t: t}
	go func() {
		for event, err := range client.Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			v.mu.Lock()
			text := strings.TrimSuffix(fmt.Sprint(event.Kind, " ", uint8(event.Gateway.ID)), " 0")
			if event.Partitioned {
				text += " marked"
			}
			if v.err = err; event.Kind != fernmoor.EventHeartbeat && err == nil {
				v.events, v.last = append(v.events, text), event
			}
			if event.Kind == fernmoor.EventDown {
				v.lastDown = event
			}
			v.mu.Unlock()
			sleep(t.Context(), time.Duration(v.pace.Load()))
		}
	}()
	return v
}

// expect lets some time pass, and compares the events since the last call.
func (v *viewer) expect(within time.Duration, want string) {
	v.t.Helper()
	wait(within)
	v.mu.Lock()
	defer v.mu.Unlock()
	if got := strings.Join(v.events, ", "); got != want {
		v.t.Fatalf("within %s got %q, %v; want %q", within, got, v.err, want)
	}
	v.events = nil
}

const listed = "up 1, up 2, up 3, synced"

// twoAgents runs a test on a watch through two agents that both reach gateways 1 to 3.
func twoAgents(t *testing.T, test func(a, b *site, v *viewer)) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t, 1, 2, 3)
		v := watchThrough(t, a, b)
		v.expect(time.Second, listed)
		test(a, b, v)
	})
}

func TestAFeederThatIsCutOffWithAnAgentStaysUp(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		a.Remove(3)
		b.Remove(1, 2)
		a.Partitioned = true
		a.say("stale lost most of the fleet")
		b.say("suspect 1", "suspect 2", "down 1", "down 2")
		v.expect(time.Minute, "suspect 1, suspect 2, up 1, up 2")
		a.say("down 3", "synced")
		v.expect(time.Minute, "")
		a.say("suspect 2", "down 2")
		v.expect(0, "suspect 2, down 2")
	})
}

func TestADeathIsNotHeldUpByAnAgentThatCannotSeeIt(t *testing.T) {
	for name, harm := range map[string]func(*site){
		"frozen": func(s *site) { s.frozen.Store(true) },
		"off":    (*site).stop,
		"deaf": func(s *site) {
			s.deafen()
			s.say("stale hears no other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			twoAgents(t, func(a, b *site, v *viewer) {
				harm(a)
				b.Remove(2)
				b.say("down 2")
				v.expect(time.Second, "down 2")
				v.expect(time.Minute, "")
			})
		})
	}
}

func TestAnAgentThatThawsDoesNotRaiseTheDead(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		a.frozen.Store(true)
		b.say("down 2")
		v.expect(3*time.Second, "down 2")
		a.frozen.Store(false)
		v.expect(time.Second, "")
		a.say("stale was paused", "down 2", "synced")
		v.expect(time.Minute, "")
	})
}

func TestAWatchLeavesACutOffAgentAsSoonAsAnotherAnswers(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		b.stop()
		a.Remove(3)
		a.Partitioned = true
		a.say("stale lost most of the fleet", "down 3", "synced")
		v.expect(2*time.Second, "stale, down 3 marked, synced marked")
		v.expect(10*time.Minute, "")
		b.off.Store(false)
		v.expect(2*time.Second, "up 3, stale, synced")
	})
}

func TestARestartOfEitherAgentGoesUnnoticed(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		for _, s := range []*site{a, b} {
			s.stop()
			v.expect(5*time.Second, "")
			s.off.Store(false)
			v.expect(5*time.Second, "")
		}
	})
}

func TestAnOldDenialIsCheckedBeforeItCounts(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		b.say("down 2") // It is back in reach by the time that the other agent stops.
		v.expect(time.Minute, "")
		a.stop()
		v.expect(time.Minute, "")
		b.Remove(2)
		v.expect(DefaultTimeout+time.Second, "down 2")
	})
}

func TestALoneAgentsReturnBringsTheDifferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2, 3)
		v := watchThrough(t, only)
		v.expect(time.Second, listed)
		only.stop()
		v.expect(time.Minute, "stale, stale") // The stream broke, and then connections are refused.
		if !strings.Contains(v.last.Reason, "refused") {
			t.Errorf("the cause given is %q", v.last.Reason)
		}
		only.Members = []fernmoor.Peer{peer(1), peer(3), peer(4)}
		only.off.Store(false)
		v.expect(2*time.Second, "up 4, down 2, synced")
	})
}

func TestACallerThatFallsBehindStartsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2, 3)
		v := watchThrough(t, only)
		v.expect(time.Second, listed)
		v.pace.Store(int64(20 * time.Second))
		only.Remove(3)
		only.say("suspect 1", "up 1", "suspect 2", "up 2", "down 3")
		v.expect(41*time.Second, "suspect 1, up 1, stale")
		v.pace.Store(0)
		v.expect(time.Minute, "down 3, synced")
	})
}

func TestAWatchThatNoAgentTakesEndsWithTheReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := newSite(t)
		full.Full = true
		v := watchThrough(t, full, full)
		if v.expect(DefaultTimeout+2*time.Second, ""); !errors.As(v.err, new(*fernmoor.RetryError)) || !strings.Contains(v.err.Error(), "limit") {
			t.Errorf("got %v", v.err)
		}
	})
}

func TestAnAgentThatHasJustReturnedIsWaitedFor(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		a.Remove(3)
		b.frozen.Store(true)
		a.say("suspect 1", "up 1")
		v.expect(2*time.Second, "")
		b.frozen.Store(false)
		v.expect(500*time.Millisecond, "")
		a.say("down 3")
		v.expect(time.Minute, "")
	})
}

func TestAGoodbyeDuringABreakOfTheStreamKeepsItsReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2, 3, 4)
		var dark []fernmoor.Dark
		only.before = func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Path == "/v1/watch/outage" && json.NewEncoder(w).Encode(fernmoor.Outage{Dark: dark}) == nil
		}
		reasons := map[fernmoor.ID]string{}
		for event, err := range clientOf(t, only).Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			switch {
			case event.Kind == fernmoor.EventUp:
				dark = append(dark, fernmoor.Dark{Gateway: event.Gateway, Reason: "power"})
			case event.Kind == fernmoor.EventDown:
				reasons[event.Gateway.ID] = event.Reason
			case event.Kind == fernmoor.EventSynced && len(dark) == 4:
				dark = append(dark[1:], fernmoor.Dark{})
				dark[1].Gateway.Boot++ // That is another run's goodbye, as the next may be.
				dark[2].Reason, dark[2].First = "silent", &fernmoor.Sighting{Reason: "left"}
				only.stop()
				only.Remove(2, 3, 4)
				wait(time.Second)
				only.off.Store(false)
			}
			if err != nil || len(reasons) == 3 {
				break
			}
		}
		if reasons[2] != "power" || reasons[3] != "silent" || reasons[4] != "silent" {
			t.Errorf("got %v", reasons)
		}
	})
}

func TestAGoodbyeDuringABreakOfTheStreamOutlastsARetirement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2)
		var last fernmoor.Member
		only.before = func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Path == "/v1/picture/retired" && json.NewEncoder(w).Encode(fernmoor.Retirements{Retired: []fernmoor.Dark{{Gateway: last, Reason: "left"}}}) == nil
		}
		for event, err := range clientOf(t, only).Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			switch {
			case err != nil, event.Kind == fernmoor.EventDown:
				if event.Reason != "left" {
					t.Errorf("got %+v, %v", event, err)
				}
				return
			case event.Kind == fernmoor.EventUp:
				last = event.Gateway
			case event.Kind == fernmoor.EventSynced:
				only.stop()
				only.Remove(last.ID)
				wait(time.Second)
				only.off.Store(false)
			}
		}
		t.Error("the watch has ended")
	})
}
