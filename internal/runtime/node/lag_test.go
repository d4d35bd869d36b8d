package node_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestALateNodeTellsItsCoreAndServesOnlyAFewClients(t *testing.T) {
	t.Parallel()
	const stall, requests = 1200 * time.Millisecond, 24
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: []string{silentAddress(t)}, Budget: 1024, TakeSeat: takeAbsentSeat})
	time.Sleep(stall)
	request, refused := search.LookupRequest{Timeout: gateway.MaxTimeout}, 0
	for request.ID = range requests {
		select {
		case answer := <-lookup(n, request):
			if answer.Reason == search.ReasonBusy {
				refused++
			}
		default:
		}
	}
	if lag := n.Status().Lag; lag < stall/4 || refused == 0 || refused == requests {
		t.Errorf("after a stall of %v the lag is %v, and %d of %d requests are refused", stall, lag, refused, requests)
	}
}

func TestACenterShedsOnlyForAsLongAsItHasLagged(t *testing.T) {
	t.Parallel()
	for budget, want := range map[int]time.Duration{gateway.DefaultBudget: 2 * time.Second, 4096: 150 * time.Millisecond} {
		if sheds := nodetest.Start(t, node.Config{ID: 2, Budget: budget}).ShedsAfter(150 * time.Millisecond); sheds != want {
			t.Errorf("with a budget of %d, it sheds for %v", budget, sheds)
		}
	}
}

func TestAHiccupCostsACentersClientsNoRefusalAndLeavesThemTimeForAVerdict(t *testing.T) {
	t.Parallel()
	const timeout, verdict = 3 * time.Second, 2500 * time.Millisecond
	center := nodetest.Start(t, node.Config{ID: 2, Budget: 4096})
	if busy, toWork := center.AfterHiccup(100*time.Millisecond, timeout); busy > 0 || toWork < verdict {
		t.Errorf("after a hiccup it refuses for %v, and gives a request %v", busy, toWork)
	}
	if busy, toWork := center.AfterHiccup(time.Second, timeout); busy != time.Second || toWork != 2*time.Second {
		t.Errorf("after a stall it refuses for %v, and gives a request %v", busy, toWork)
	}
}

func TestADatagramThatLayUnreadCountsAsLag(t *testing.T) {
	t.Parallel()
	seed := nodetest.Start(t, node.Config{ID: 1})
	seed.Pause() // Alarms that pass in a pause are not counted.
	nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(seed)})
	time.Sleep(500 * time.Millisecond)
	seed.Resume()
	nodetest.Eventually(t, "it knows that it lags", func() bool { return seed.Status().Lag > 0 })
}

func TestALateTurnReadsTheSocketWhateverItIsFor(t *testing.T) {
	t.Parallel()
	late := nodetest.Start(t, node.Config{ID: 1, Seeds: []string{silentAddress(t)}, TakeSeat: takeAbsentSeat})
	caller := nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(late)})
	nodetest.Eventually(t, "a call waits", func() bool { return caller.Status().Counters.SentDatagrams > 0 })
	time.Sleep(3 * gateway.DefaultRound)
	must(t, late.SetKeys([]wire.Key{nodetest.Key(t)}))
	if late.Status().Counters.ReceivedDatagrams == 0 {
		t.Error("the core ran with the call unread")
	}
}
