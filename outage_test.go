package fernmoor_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// watchUntil reads a watch of everything up to an event of one kind, and calls synced on the way.
func watchUntil(t *testing.T, g *fernmoor.Gateway, last fernmoor.EventKind, synced func() error) {
	for event, err := range g.Watch(t.Context(), fernmoor.Prefix(0, 0)) {
		if err == nil && event.Kind == fernmoor.EventSynced && synced != nil {
			err, synced = synced(), nil
		}
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == last {
			return
		}
	}
}

func TestWhatAWatchSawOutlivesItAndItsGateway(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 6, node.Config{})
	config := node.Config{ID: 0x15, Seeds: nodetest.Seeds(fleet[0]), DataDir: t.TempDir()}
	g := (*fernmoor.Gateway)(nodetest.Start(t, config))
	watchUntil(t, g, fernmoor.EventDown, fleet[3].Close)
	seen := g.Outage()
	if len(seen.Dark) != 1 || !seen.Dark[0].Witnessed || len(seen.Watched) > 0 || seen.Complete || !seen.Since.IsZero() {
		t.Fatalf("after the last reader: %+v", seen)
	}

	err := g.Close()
	died := time.Now()
	if err = errors.Join(err, fleet[5].Close()); err != nil {
		t.Fatal(err)
	}
	g = (*fernmoor.Gateway)(nodetest.Start(t, config))
	watchUntil(t, g, fernmoor.EventSynced, nil)
	dark := g.Outage(fernmoor.Range{From: 0x40, To: 0x60}).Dark
	if len(dark) != 2 || dark[0].Witnessed || dark[0].First == nil || *dark[0].First != (fernmoor.Sighting{Reason: "left", Date: seen.Dark[0].Date}) {
		t.Fatalf("after a restart: %+v", dark)
	}
	first, second := g.OutagePage(0x40, 1), g.OutagePage(0x41, 1)
	if len(first.Dark) != 1 || first.Next == nil || *first.Next != 0x60 || len(second.Dark) != 1 || second.Next != nil {
		t.Errorf("in pages: %+v, %+v", first, second)
	}
	if date := dark[1].Date; date.Witnessed || date.After.IsZero() || date.After.After(died) || date.Time.Before(died) {
		t.Errorf("a death at %s is dated %+v", died, date)
	}
}

func TestANewcomersPictureShowsThoseThatWereDarkBefore(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 6, node.Config{})
	if err := fleet[4].Close(); err != nil {
		t.Fatal(err)
	}
	g := (*fernmoor.Gateway)(nodetest.Start(t, node.Config{ID: 0x15, Seeds: nodetest.Seeds(fleet[0])}))
	var picture fernmoor.Picture
	nodetest.Eventually(t, "the picture is complete", func() bool {
		picture, _ = g.Picture(fernmoor.PictureRequest{Range: fernmoor.Prefix(0, 0)})
		return picture.Status == fernmoor.PictureLive && picture.Searched
	})
	if dark := g.Outage().Dark; picture.Up != 6 || len(dark) != 1 || dark[0].Gateway.ID != 0x50 || dark[0].Witnessed || !dark[0].After.IsZero() {
		t.Errorf("got %+v, with these dark: %+v", picture.Counts, dark)
	}
}

func TestPicturesStayWatchedWithinTheirLimits(t *testing.T) {
	t.Parallel()
	config := node.Config{ID: 1, Seeds: nodetest.Seeds(nodetest.Fleet(t, 2, node.Config{})...), DataDir: t.TempDir()}
	g := (*fernmoor.Gateway)(nodetest.Start(t, config))
	draw := func(id fernmoor.ID, layout fernmoor.Layout) (fernmoor.Picture, error) {
		return g.Picture(fernmoor.PictureRequest{Range: fernmoor.Prefix(2*id, 64), Layout: layout})
	}
	if _, err := draw(0, fernmoor.Layout{District: 16, Feeder: 8}); !errors.Is(err, fernmoor.ErrInvalid) {
		t.Errorf("a district inside a feeder: %v", err)
	}
	const limit = 32
	for id := range fernmoor.ID(limit) {
		if picture, err := draw(id, fernmoor.Layout{}); err != nil || picture.KeptUntil.Sub(picture.Time).Round(time.Minute) != 15*time.Minute {
			t.Fatalf("picture %d: %v, kept until %s", id, err, picture.KeptUntil)
		}
	}
	if _, err := draw(limit, fernmoor.Layout{}); !errors.As(err, new(*fernmoor.RetryError)) {
		t.Errorf("with all in use: %v", err)
	}
	if err := g.Close(); err != nil {
		t.Fatal(err)
	}
	g = (*fernmoor.Gateway)(nodetest.Start(t, config))
	nodetest.Eventually(t, "they are watched again with no reader", func() bool {
		outage := g.Outage()
		return len(outage.Watched) == limit && outage.Complete
	})
	if _, err := draw(limit, fernmoor.Layout{}); err != nil || len(g.Outage().Watched) != limit {
		t.Errorf("with none in use: %v, %d watched", err, len(g.Outage().Watched))
	}
}
