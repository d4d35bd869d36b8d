package forward_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

func TestWhatFromNowLeftOutStaysOutAfterARestore(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	config.FromNow = true
	source.add(fernmoor.EventDown, 1)
	source.add(fernmoor.EventUp, 1)
	source.reopen(source.events)
	backup := source.events
	source.add(fernmoor.EventDown, 2)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 =down2")
	source.reopen(backup)
	awaitStory(t, consumer, "resetgap0 =down2 resetgap0 gap0")
}

func TestNowIsTheFirstRunThoughTheTargetWasDown(t *testing.T) {
	var tried atomic.Bool
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		tried.Store(true)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(broken.Close)
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, broken.URL)
	config.FromNow = true
	source.add(fernmoor.EventDown, 1)
	stop := start(t, config)
	nodetest.Eventually(t, "it has tried the target", tried.Load)
	source.add(fernmoor.EventDown, 2)
	source.add(fernmoor.EventUp, 2)
	stop()
	config.Target.URL = flakyHook(t, consumer)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 =down1 down2 up2")
}
