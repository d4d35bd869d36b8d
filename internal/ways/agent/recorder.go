package agent

import (
	"context"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// The standing picture and its history belong to the agent. One of its gateways, the recorder, keeps them for all.

const (
	// recorderPatience is how long the start waits for the folders to show which that has been.
	recorderPatience = time.Second
	// Histories that were written within sameRun of each other are equally new.
	sameRun = time.Minute
)

// chooseRecorder returns the place of the gateway with the newest history, so that rows may be added and moved.
// Among equals, that is the first with an API.
func chooseRecorder(gateways []config.Gateway) int {
	usual := max(slices.IndexFunc(gateways, func(g config.Gateway) bool { return len(g.Listeners) > 0 }), 0)
	if len(gateways) == 1 || len(gateways[0].Node.Picture)+len(gateways[0].Node.Inventory) == 0 {
		return usual
	}
	chosen := make(chan int, 1)
	go func() {
		best, newest := usual, historyWrittenAt(gateways[usual].Node.DataDir)
		for i, g := range gateways {
			if at := historyWrittenAt(g.Node.DataDir); at.After(newest.Add(sameRun)) {
				best, newest = i, at
			}
		}
		chosen <- best
	}()
	select {
	case best := <-chosen:
		return best
	case <-time.After(recorderPatience):
		return usual
	}
}

func historyWrittenAt(dir string) (last time.Time) {
	files, _ := os.ReadDir(dir) // A new gateway has no folder.
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), "history-") {
			continue
		}
		if info, err := file.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last
}

// besideRecorder is a gateway that leaves to the recorder what lies within the standing picture.
type besideRecorder struct {
	*fernmoor.Gateway
	recorder *member
}

// records is true of no range at all if there is a standing picture.
func (m *member) records(ranges ...fernmoor.Range) bool {
	standing := ledger.Union(m.node.Recorded())
	return len(standing) > 0 && !slices.ContainsFunc(ranges, func(asked fernmoor.Range) bool {
		return !slices.ContainsFunc(standing, func(r fernmoor.Range) bool { return ledger.Covers(r, asked) })
	})
}

func (b besideRecorder) keeperOf(ranges ...fernmoor.Range) *fernmoor.Gateway {
	if b.recorder.records(ranges...) {
		return b.recorder.gateway()
	}
	return b.Gateway
}

func (b besideRecorder) History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	return b.keeperOf().History(ctx, request)
}

func (b besideRecorder) OutagePage(start fernmoor.ID, limit int, ranges ...fernmoor.Range) fernmoor.Outage {
	return b.keeperOf(ranges...).OutagePage(start, limit, ranges...)
}

func (b besideRecorder) Picture(request fernmoor.PictureRequest) (fernmoor.Picture, error) {
	return b.keeperOf(request.Range).Picture(request)
}

func (b besideRecorder) Retire(r fernmoor.Range) (int, error) { return b.keeperOf(r).Retire(r) }

func (b besideRecorder) Unretire(r fernmoor.Range) (int, error) { return b.keeperOf(r).Unretire(r) }

func (b besideRecorder) RetiredPage(start fernmoor.ID, limit int, ranges ...fernmoor.Range) fernmoor.Retirements {
	return b.keeperOf(ranges...).RetiredPage(start, limit, ranges...)
}
