package recorded_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// feed is what a consumer keeps of one center, by "Two control centers" in docs/history.md.
type feed struct {
	last store.Cursor
	dark map[skipplus.ID]listed
	// returned has the outage id of each up that has ended a witnessed down.
	returned map[string]bool
}

type listed struct {
	outage string
	// witnessed: it has come from such a down. watched: that was not restated, and no gap has followed.
	witnessed, watched bool
}

func newFeed() *feed { return &feed{dark: map[skipplus.ID]listed{}, returned: map[string]bool{}} }

// follow takes what is new in a history, or all of it in a new epoch.
func (f *feed) follow(events []store.Event) {
	at := slices.IndexFunc(events, func(e store.Event) bool { return e.Cursor == f.last })
	if at < 0 {
		clear(f.dark)
	}
	for _, e := range events[at+1:] {
		f.take(e)
	}
}

func (f *feed) take(e store.Event) {
	id := e.IDs.From
	f.last = e.Cursor
	switch e.Kind {
	case ledger.KindDown, ledger.KindUnretired:
		witnessed := e.Kind == ledger.KindDown && e.Witnessed
		f.dark[id] = listed{e.Outage.Of(id), witnessed, witnessed && !e.Restated}
	case ledger.KindUp:
		if f.dark[id].witnessed {
			f.returned[e.Outage.Of(id)] = true
		}
		delete(f.dark, id)
	case ledger.KindRetired, ledger.KindUnlisted:
		delete(f.dark, id)
	case ledger.KindGap:
		for id, entry := range f.dark {
			entry.watched = entry.watched && !e.IDs.Contains(id)
			f.dark[id] = entry
		}
	}
}

func (f *feed) copy() *feed { return &feed{f.last, maps.Clone(f.dark), maps.Clone(f.returned)} }

func (f *feed) hasDark(id skipplus.ID, other *feed) bool {
	entry, has := f.dark[id]
	return has && (!entry.watched || !other.returned[entry.outage])
}

func eitherHasDark(a, b *feed, id skipplus.ID) bool { return a.hasDark(id, b) || b.hasDark(id, a) }

// feeds are those of a play's centers.
type feeds struct {
	live [2]*feed
	// stopped has each as it was at earlier times, and would still be if its forwarder had then failed for good.
	stopped [2][]*feed
}

// forward has a center's feed catch up.
func (p *play) forward(i int) {
	f := &p.feeds
	if f.live[i] == nil {
		f.live[i] = newFeed()
	}
	if !p.centers[i].Running() || p.centers[i].DiskWait != 0 {
		return
	}
	if events, err := p.centers[i].History(); err == nil {
		f.live[i].follow(events)
		f.stopped[i] = append(f.stopped[i], f.live[i].copy())
	}
}

// judgeFeeds demands the centers' lists of the two feeds, and no less than one's list however far the other is behind.
func (p *play) judgeFeeds() {
	p.forward(0)
	p.forward(1)
	for _, g := range p.targets {
		listed := false
		for i, center := range p.centers {
			_, has := p.has(center, ledger.Dark, g.id)
			hides := func(other *feed) bool { return !eitherHasDark(p.feeds.live[i], other, g.id) }
			if has && slices.ContainsFunc(p.feeds.stopped[1-i], hides) {
				p.fail("a late feed hides that %d lists %d", center.Node.ID(), g.id)
			}
			listed = listed || has
		}
		if eitherHasDark(p.feeds.live[0], p.feeds.live[1], g.id) != listed {
			p.fail("the consumer is wrong about %d, which is listed: %t", g.id, listed)
		}
	}
}

// openByID is a consumer that goes by ids alone, as the manual of the preview of 0.7.0 had it. It returns the gateways with an open outage.
func openByID(events []store.Event) []skipplus.ID {
	open, seen := map[string]skipplus.ID{}, map[string]bool{}
	for _, e := range events {
		id, outage := e.IDs.From, e.Outage.Of(e.IDs.From)
		switch {
		case e.Kind == ledger.KindGap:
		case e.Kind != ledger.KindDown && e.Kind != ledger.KindUnretired:
			maps.DeleteFunc(open, func(key string, of skipplus.ID) bool { return key == outage || outage == "" && of == id })
		case !seen[outage]:
			open[outage], seen[outage] = id, true
		}
	}
	return slices.Sorted(maps.Values(open))
}

func (p *play) history(center *recorded.Agent) []store.Event {
	events, err := center.History()
	if err != nil {
		p.fail("%d has no history: %v", center.Node.ID(), err)
	}
	return events
}

// One center's whole feed comes after the other's.
func TestAConsumerThatGoesByIDsHasEachOutageOnce(t *testing.T) {
	t.Parallel()
	restartWith := func(p *play, inventory []skipplus.ID) {
		for _, center := range p.centers {
			center.Stop()
			center.Inventory = inventory
			p.RunFor(time.Second)
			p.start(center)
			p.RunFor(time.Minute)
		}
	}
	for name, meanwhile := range map[string]func(*play, skipplus.ID){
		"nothing": func(*play, skipplus.ID) {},
		"a retirement is undone": func(p *play, id skipplus.ID) {
			for _, undo := range []bool{false, true, false, true} {
				p.centers[0].Decide(recorder.Request{IDs: skipplus.Only(id), Undo: undo})
				p.RunFor(apart)
			}
		},
		"the inventory lacks it for a time": func(p *play, id skipplus.ID) {
			restartWith(p, []skipplus.ID{p.centers[0].Node.ID()})
			restartWith(p, []skipplus.ID{p.centers[0].Node.ID(), id})
		},
	} {
		p := newPlay(t, 1)
		p.centers[0].Decide(recorder.Request{IDs: skipplus.Only(ghost)})
		g := p.targets[0]
		g.agent.PowerCut()
		p.RunFor(time.Minute)
		meanwhile(p, g.id)
		both := func() []store.Event { return slices.Concat(p.history(p.centers[0]), p.history(p.centers[1])) }
		if open := openByID(both()); !slices.Equal(open, []skipplus.ID{g.id}) {
			t.Errorf("%s: it has outages of %v, want one of %v", name, open, g.id)
		}
		p.start(g.agent)
		p.RunFor(time.Minute)
		if open := openByID(both()); len(open) > 0 {
			t.Errorf("%s: after the return it has outages of %v", name, open)
		}
	}
}
