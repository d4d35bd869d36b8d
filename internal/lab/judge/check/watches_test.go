package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Real watchers follow a crash, a restart in no time and their own outage. Each way of breaking their events must be caught.
func TestABrokenWatchIsCaught(t *testing.T) {
	t.Parallel()
	s := generated(t, "idle", 64)
	if err := generate.AddWatchers(s, "center"); err != nil {
		t.Fatal(err)
	}
	var watcher skipplus.ID
	for watcher = range s.Watches {
		s.Groups["center"] = []skipplus.ID{watcher}
	}
	others := slices.DeleteFunc(slices.Clone(s.Fleet), func(g scenario.Gateway) bool { return g.ID == watcher })
	crashed, restarted, sound := others[10], others[20], others[30]
	s.Length, s.Phases, s.Faults = 170*sec, nil, []scenario.Fault{
		{At: 5 * sec, Op: scenario.OpStop, ID: crashed.ID},
		{At: 10 * sec, Op: scenario.OpStart, ID: restarted.ID, Slot: restarted.Slot, Disk: scenario.DiskKept},
		{At: 60 * sec, Op: scenario.OpPartition, Group: "center"},
		{At: 80 * sec, Op: scenario.OpHeal, Group: "center"},
	}
	played := play(t, s)
	about := func(at time.Duration, news record.News, g scenario.Gateway) []record.Event {
		return []record.Event{record.Watched{At: at, Gateway: watcher, News: news, Peer: scenario.Pointer{ID: g.ID, Slot: g.Slot}}}
	}
	elsewhere := sound
	elsewhere.Slot = crashed.Slot
	for _, test := range []struct {
		name, want string
		lose       func(record.Watched) bool
		add        []record.Event
	}{
		{name: "sound"},
		{name: "up after its crash", want: "said up of", add: about(12*sec, record.Up, crashed)},
		{name: "up at another's address", want: "said up of", add: about(12*sec, record.Up, elsewhere)},
		{name: "down while it runs", want: "though it was live", add: about(30*sec, record.Silent, sound)},
		{name: "down in the watcher's own outage", want: "by a gateway", add: about(78*sec, record.Silent, sound)},
		{name: "a crash for a goodbye", want: "had left", add: about(6*sec, record.Left, crashed)},
		{name: "a member never listed", want: "synced without", lose: func(e record.Watched) bool { return e.Peer.ID == sound.ID }},
		{name: "a crash missed", want: "had not run", lose: func(e record.Watched) bool { return e.News == record.Silent }},
		{name: "a restart missed", want: "missed its restart", lose: func(e record.Watched) bool { return e.At > 0 && e.Peer.ID == restarted.ID }},
		{name: "stale for good", want: "had not been synced", lose: func(e record.Watched) bool { return e.At > 0 && e.News == record.Synced }},
	} {
		broken := run{s, append(slices.DeleteFunc(slices.Clone(played.events), func(event record.Event) bool {
			e, watched := event.(record.Watched)
			return watched && test.lose != nil && test.lose(e)
		}), test.add...)}
		verdict := broken.judge(t, nil)
		if test.want == "" && (!verdict.OK || verdict.Watches.Crash.Count != 1 || verdict.Watches.Start.Count != 1 || verdict.Watches.Stale != 1) ||
			test.want != "" && !strings.Contains(verdict.Summary(), test.want) {
			t.Errorf("%s:\n%s", test.name, verdict.Summary())
		}
	}
}

func TestGarbageExcusesAFalseGoodbyeOnlyFor30Seconds(t *testing.T) {
	for at, want := range map[time.Duration]bool{20 * sec: false, 40 * sec: true} {
		h := newHistory(fleetSize)
		h.Watches = map[skipplus.ID][]skipplus.Range{id(0): {skipplus.Only(id(5))}}
		h.fault(scenario.Fault{At: 5 * sec, Op: scenario.OpCorrupt, ID: id(9)})
		h.add(record.Watched{At: sec, Gateway: id(0), News: record.Up, Peer: h.pointer(5)}, record.Watched{At: at, Gateway: id(0), News: record.Left, Peer: h.pointer(5)})
		if summary := h.check(t).Summary(); strings.Contains(summary, "had left") != want {
			t.Errorf("at %v:\n%s", at, summary)
		}
	}
}
