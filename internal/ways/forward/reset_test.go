package forward_test

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

// runFor runs a forwarder until its webhook has taken some messages, and refused the next.
func runFor(t *testing.T, config forward.Config, consumer *forwardtest.Consumer, messages int64) {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); requests.Add(1) <= messages {
			consumer.Take(body)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	config.Target.URL = server.URL
	defer start(t, config)()
	nodetest.Eventually(t, "a message is refused", func() bool { return requests.Load() > messages })
}

func TestAResetGoesOnWhereItWasBrokenOff(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	config.FromNow = true
	source.darken(4)
	runFor(t, config, consumer, 2)
	source.add(fernmoor.EventUp, 3)
	runFor(t, config, consumer, 2)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 =down1 =down2 =down3 =down4 up3")
}

func TestAResetBeginsAgainIfATrimHasChangedIt(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	config.FromNow = true
	source.darken(3)
	runFor(t, config, consumer, 2)
	// The trimmed are restated under a tag that no forwarder has passed.
	head := &agent{tag: 99}
	head.add(fernmoor.EventGap, 0)
	head.add(fernmoor.EventDown, 2)
	head.add(fernmoor.EventDown, 1)
	source.set(append(head.events, source.events[3]))
	start(t, config)
	awaitStory(t, consumer, "resetgap0 =down1 resetgap0 =down2 =down1 =down3")
}

func TestFromNowLeavesOutNothingOnALaterRun(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	config.FromNow = true
	source.darken(1)
	runFor(t, config, consumer, 1)
	source.reopen(nil)
	runFor(t, config, consumer, 1)
	source.add(fernmoor.EventDown, 2)
	source.add(fernmoor.EventUp, 2)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 resetgap0 gap0 down2 up2")
}

func TestNoEpochIsSentBeforeItIsSaved(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	log, folder := logged(t, &config), filepath.Dir(config.StateFile)
	start(t, config)
	awaitSaved(t, config, source)
	if err := os.Rename(folder, folder+".away"); err != nil {
		t.Skip(err) // Windows keeps a folder with a locked file in place.
	}
	source.darken(1)
	awaitStory(t, consumer, "resetgap0 gap0 down1")
	awaitInFile(t, log, "cannot save the place")
	source.reopen(nil)
	awaitInFile(t, log, "must be saved")
	awaitStory(t, consumer, "resetgap0 gap0 down1")
	if err := os.Rename(folder+".away", folder); err != nil {
		t.Fatal(err)
	}
	awaitStory(t, consumer, "resetgap0 gap0 down1 resetgap0 gap0")
}

// breaking is an agent whose link breaks after every other event.
type breaking struct{ *agent }

func (b breaking) History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		left := 2
		for event, err := range b.agent.History(ctx, request) {
			if left--; left < 0 {
				err = io.ErrUnexpectedEOF
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestAResetOutlastsABreakingLinkToTheAgent(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	config.Source, config.FromNow = breaking{source}, true
	source.darken(3)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 =down1 =down2 =down3")
}

func TestAStateFileOfAnEarlierReleaseGoesOnInItsEpoch(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	consumer.Take([]byte(`{"epoch":"OLD","number":1,"event":"gap","reason":"reset"}`))
	config.StateFile = file(t, fmt.Sprintf(`{"ranges":[{"from":"0000000000000000","to":"ffffffffffffffff"}],"cursor":%q,"epoch":"OLD","number":1}`, source.events[0].Cursor))
	source.darken(1)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 down1")
}
