package check_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func marked(reply record.Reply) record.Reply {
	reply.Partitioned = true
	return reply
}

// exile cuts the last gateways of the line off from 10 s to 50 s. The fleet is exact again at 60 s.
func (h *history) exile(size int, meanwhile ...func(*history)) {
	side := span(fleetSize-size, fleetSize)
	h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpPartition, Group: h.group(side)})
	h.settle(15*sec, span(0, fleetSize-size), side)
	for _, step := range meanwhile {
		step(h)
	}
	h.fault(scenario.Fault{At: 50 * sec, Op: scenario.OpHeal, Group: h.group(side)})
	h.settle(60*sec, allBut())
}

func TestP8TheMarkLastsThroughAHeal(t *testing.T) {
	const quarter = fleetSize / 4
	marks := func(h *history) { h.lookup(20*sec, 31, 5, marked(notFound)) }
	deniedAt := func(at time.Duration, size int, meanwhile ...func(*history)) func(*history) {
		return func(h *history) {
			h.exile(size, meanwhile...)
			h.lookup(at, 31, 5, notFound)
		}
	}
	runStories(t, []story{
		{"unmarked during the cut", "P8", deniedAt(30*sec, quarter, marks)},
		{"unmarked during the heal", "P8", deniedAt(52*sec, quarter, marks)},
		{"a range, unmarked during the heal", "P8", func(h *history) { h.exile(quarter, marks); h.feeder(52*sec, h.complete(4, 6, 7)) }},
		{"recorded before the mark, and answered after it", "P8", func(h *history) { h.lookup(52*sec, 31, 5, notFound); h.exile(quarter, marks) }},
		{"marked during the heal", "", func(h *history) { h.exile(quarter, marks); h.lookup(52*sec, 31, 5, marked(notFound)) }},
		{"marked once the fleet is exact", "P8", func(h *history) { h.exile(quarter, marks); h.lookup(61*sec, 31, 5, marked(notFound)) }},
		{"before the first mark", "", deniedAt(18*sec, quarter, marks)},
		{"with no mark ever", "", deniedAt(52*sec, quarter)},
		{"by a side of over a quarter", "", deniedAt(52*sec, quarter+1, marks)},
		{"after another's mark", "", deniedAt(52*sec, quarter, func(h *history) { h.lookup(20*sec, 30, 5, marked(notFound)) })},
		{"after a mark from before the cut", "", deniedAt(52*sec, quarter, func(h *history) { h.lookup(5*sec, 31, 99, marked(notFound)) })},
		{"of an id that no gateway has", "", func(h *history) { h.exile(quarter, marks); h.lookup(52*sec, 31, 99, notFound) }},
		{"by the large side", "", func(h *history) {
			h.exile(quarter, func(h *history) { h.lookup(20*sec, 5, 31, marked(notFound)) })
			h.lookup(52*sec, 5, 31, notFound)
		}},
		{"by a later run of the origin", "", deniedAt(52*sec, quarter, marks, func(h *history) {
			h.move(30*sec, scenario.OpStart, 31, 31)
			h.join(31*sec, 31)
			h.settle(32*sec, span(fleetSize-quarter, fleetSize))
		})},
		{"after the target's own outage", "", deniedAt(52*sec, quarter, marks, func(h *history) { h.fade(45*sec, 4*sec, 5) })},
		{"after the target's fade", "P8", deniedAt(52*sec, quarter, marks, func(h *history) { h.fade(45*sec, sec, 5) })},
		{"after the origin's outage", "P8", deniedAt(52*sec, quarter, marks, func(h *history) { h.fade(45*sec, 4*sec, 31) })},
		{"after junk in the origin", "", deniedAt(30*sec, quarter, marks, func(h *history) { h.on(25*sec, scenario.OpCorrupt, 31) })},
	})
}

func TestAWatchOwesTheMarkToo(t *testing.T) {
	watching := func(news record.News, partitioned bool) func(*history) {
		return func(h *history) {
			h.Watches = map[skipplus.ID][]skipplus.Range{id(31): {{From: id(5), To: id(6)}}}
			tell := func(at time.Duration, news record.News, gateway int, partitioned bool) {
				h.add(record.Watched{At: at, Gateway: id(31), News: news, Peer: h.pointer(gateway), Partitioned: partitioned})
			}
			h.exile(2)
			tell(0, record.Up, 5, false)
			tell(0, record.Up, 6, false)
			tell(20*sec, record.Silent, 5, true)
			tell(52*sec, news, 6, partitioned)
			tell(55*sec, record.Up, 5, false)
			tell(55*sec, record.Up, 6, false)
			tell(55*sec, record.Synced, 6, false)
		}
	}
	runStories(t, []story{
		{"down", "P8", watching(record.Silent, false)},
		{"down, marked", "", watching(record.Silent, true)},
		{"synced", "P8", watching(record.Synced, false)},
		{"synced, marked", "", watching(record.Synced, true)},
	})
}
