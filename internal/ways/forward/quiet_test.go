package forward_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

// datedAgent has a clock that goes on by a second with each step.
type datedAgent struct {
	agent

	turn sync.Mutex
	now  time.Time
	// full says that its disk is.
	full bool
}

func (a *datedAgent) History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	a.turn.Lock()
	defer a.turn.Unlock()
	events, now, full := a.agent.History(ctx, request), a.now, a.full
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		for event, err := range events {
			if event.Kind == fernmoor.EventSynced {
				event.Noted, event.StoredUntil = now, now
			}
			if full {
				event.StoredUntil, event.Complete = time.Time{}, false
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// step dates the event that a change adds, if it adds one.
func (a *datedAgent) step(change func() (outage string)) {
	a.turn.Lock()
	defer a.turn.Unlock()
	before := len(a.events)
	a.now = a.now.Add(time.Second)
	outage := change()
	if len(a.events) > before {
		last := &a.events[before]
		last.Noted, last.Witnessed, last.Outage = a.now, true, outage
	}
}

func TestExactlyTheLongOutagesComeThroughCrashesOfTheForwarderAndRestartsOfTheAgent(t *testing.T) {
	var plays sync.WaitGroup // They mostly wait.
	for seed := range *seeds {
		plays.Go(func() { t.Run(fmt.Sprint(seed), func(t *testing.T) { playQuietly(t, rand.New(rand.NewPCG(seed, 0))) }) })
	}
	plays.Wait()
}

func playQuietly(t *testing.T, random *rand.Rand) {
	const delay, gateways = 8 * time.Second, 6
	source, consumer := &datedAgent{now: time.Unix(1000, 0)}, new(forwardtest.Consumer)
	config := configFor(t, &source.agent, flakyHook(t, consumer))
	config.Source, config.DownAfter = source, delay
	stop, darkSince := start(t, config), map[fernmoor.ID]time.Time{}
	var long []string
	nameOf := func(id fernmoor.ID) string { return fmt.Sprint(id, darkSince[id].Unix()) }
	toggle := func(id fernmoor.ID) string {
		if darkSince[id].IsZero() {
			darkSince[id] = source.now
			source.add(fernmoor.EventDown, id)
			return nameOf(id)
		}
		defer delete(darkSince, id)
		if source.now.Sub(darkSince[id]) > delay {
			long = append(long, nameOf(id))
		}
		source.add(fernmoor.EventUp, id)
		return nameOf(id)
	}
	for range 200 {
		time.Sleep(10 * time.Millisecond)
		switch random.IntN(20) {
		case 0:
			source.step(func() string { source.reopen(source.events); return "" })
		case 1: // A crash saves nothing, but an epoch is saved before it is used.
			saved, _ := os.ReadFile(config.StateFile)
			stop()
			if last, _ := os.ReadFile(config.StateFile); bytes.Equal(epochField.Find(last), epochField.Find(saved)) {
				config.StateFile = file(t, string(saved))
			}
			stop = start(t, config)
		default:
			source.step(func() string { return toggle(fernmoor.ID(1 + random.IntN(gateways))) })
		}
	}
	for id := range darkSince {
		long = append(long, nameOf(id))
	}
	source.step(func() string { source.now = source.now.Add(delay); return "" })
	slices.Sort(long)
	var downs []string
	var fault error
	defer func() { t.Logf("got %v, want %v; %v", downs, long, fault) }()
	nodetest.Eventually(t, "the consumer has the long outages", func() bool {
		var events []fernmoor.StoredEvent
		messages, _, err := consumer.Messages()
		downs, fault = nil, err
		for _, m := range messages {
			events = append(events, m.StoredEvent)
			if m.Kind == fernmoor.EventDown {
				downs = append(downs, m.Outage)
			}
		}
		downs = slices.Compact(slices.Sorted(slices.Values(downs)))
		return fault == nil && slices.Equal(downs, long) && slices.Equal(forwardtest.Dark(events), forwardtest.Dark(source.events))
	})
}

func TestADownThatIsHeldComesThoughTheDelayIsDropped(t *testing.T) {
	source, consumer := &datedAgent{now: time.Unix(1000, 0)}, new(forwardtest.Consumer)
	config := configFor(t, &source.agent, flakyHook(t, consumer))
	config.Source, config.DownAfter = source, time.Hour
	source.step(func() string { source.add(fernmoor.EventDown, 1); return "" })
	source.step(func() string { source.add(fernmoor.EventUp, 2); return "" })
	stop := start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0 up2")
	nodetest.Eventually(t, "the place is saved", func() bool {
		saved, _ := os.ReadFile(config.StateFile)
		return bytes.Contains(saved, []byte(`"number":3,"run"`))
	})
	stop()
	config.DownAfter = 0
	start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0 up2 resetgap0 =down1")
}

// The forwarder crashes just after it has sent the down. By then the agent has stored a return that had come in time.
func TestADownThatAFullDiskHasLetOutIsTakenBack(t *testing.T) {
	source, consumer := &datedAgent{now: time.Unix(1000, 0)}, new(forwardtest.Consumer)
	var atDelivery atomic.Pointer[[]byte]
	config := configFor(t, &source.agent, "")
	stateFile := config.StateFile
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		saved, _ := os.ReadFile(stateFile)
		atDelivery.Store(&saved)
		consumer.Take(body)
	}))
	t.Cleanup(hook.Close)
	config.Source, config.DownAfter, config.Target.URL = source, time.Minute, hook.URL
	source.step(func() string { source.add(fernmoor.EventDown, 1); return "" })
	diedAt := source.now
	source.now, source.full = diedAt.Add(time.Hour), true
	stop := start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0 down1")
	stop()

	source.now, source.full = diedAt, false
	source.step(func() string { source.add(fernmoor.EventUp, 1); return "" })
	config.StateFile = file(t, string(*atDelivery.Load()))
	start(t, config)
	nodetest.Eventually(t, "the consumer has it as running", func() bool { return consumer.Lacks(nil) == nil })
}
