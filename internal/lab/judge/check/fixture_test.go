package check_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	ms        = time.Millisecond
	sec       = time.Second
	fleetSize = 32
	roundTrip = 100 * ms
)

// history is a made-up run. Gateway n has id(n), and starts at slot n.
type history struct {
	*scenario.Scenario
	slots    []scenario.Slot
	events   []record.Event
	requests []scenario.Request
	header   record.Header
}

func id(gateway int) skipplus.ID { return skipplus.ID(100 * (gateway + 1)) }

func span(from, to int) (gateways []int) {
	for gateway := from; gateway < to; gateway++ {
		gateways = append(gateways, gateway)
	}
	return gateways
}

func allBut(gateways ...int) []int {
	return slices.DeleteFunc(span(0, fleetSize), func(gateway int) bool { return slices.Contains(gateways, gateway) })
}

// newHistory starts with a converged fleet. The group "west" is its first ten gateways.
func newHistory(size int) *history {
	h := &history{header: record.Header{Writer: "test"}, Scenario: &scenario.Scenario{
		Length: 150 * sec, Slots: 2 * size, Links: map[string]scenario.Link{"field": scenario.FieldLink()},
		Groups: map[string][]skipplus.ID{},
	}}
	for gateway := range size {
		h.slots = append(h.slots, scenario.Slot(gateway))
		h.Fleet = append(h.Fleet, scenario.Gateway{ID: id(gateway), Link: "field", Slot: h.slots[gateway], Up: true})
	}
	h.Groups["west"] = h.Members(scenario.GroupAll)[:min(10, size)]
	h.settle(0, span(0, size))
	return h
}

// coldLine makes the fleet start unjoined, with each of holders knowing the gateway before it.
func (h *history) coldLine(holders []int) {
	h.Cold, h.events = true, nil
	for _, gateway := range holders {
		h.Pointers = append(h.Pointers, scenario.Holding{Holder: id(gateway), Pointer: h.pointer(gateway - 1)})
	}
}

func (h *history) add(events ...record.Event) { h.events = append(h.events, events...) }

func (h *history) pointer(gateway int) scenario.Pointer {
	return scenario.Pointer{ID: id(gateway), Slot: h.slots[gateway]}
}

func (h *history) pointers(gateways []int) (pointers []scenario.Pointer) {
	for _, gateway := range gateways {
		pointers = append(pointers, h.pointer(gateway))
	}
	return pointers
}

// settle gives each overlay's members their exact tables.
func (h *history) settle(at time.Duration, overlays ...[]int) {
	for _, members := range overlays {
		ids := make([]skipplus.ID, len(members))
		for i, gateway := range members {
			ids[i] = id(gateway)
		}
		for i, neighbors := range oracle.Fleet(skipplus.DefaultNetwork, ids) {
			table := record.Table{At: at, Gateway: ids[i]}
			for _, neighbor := range neighbors {
				table.Neighbors = append(table.Neighbors, h.pointer(members[neighbor]))
			}
			h.add(table)
		}
	}
}

func (h *history) join(at time.Duration, gateways ...int) {
	for _, gateway := range gateways {
		h.add(record.Join{At: at, Gateway: id(gateway)})
	}
}

func (h *history) fault(f scenario.Fault) {
	h.add(record.Fault{Index: len(h.Faults), Begin: f.At, End: f.At})
	h.Faults = append(h.Faults, f)
}

func (h *history) on(at time.Duration, op scenario.Op, gateways ...int) {
	for _, gateway := range gateways {
		h.fault(scenario.Fault{At: at, Op: op, ID: id(gateway)})
	}
}

func (h *history) west(at time.Duration, op scenario.Op) {
	f := scenario.Fault{At: at, Op: op, Group: "west"}
	if op == scenario.OpBlock || op == scenario.OpUnblock {
		f.To = scenario.GroupAll
	}
	h.fault(f)
}

// move is a start, with the last gateway as seed, or a readdress.
func (h *history) move(at time.Duration, op scenario.Op, gateway int, slot scenario.Slot) {
	h.slots[gateway] = slot
	h.fault(scenario.Fault{At: at, Op: op, ID: id(gateway), Slot: slot, Disk: scenario.DiskEmpty, Seeds: h.slots[len(h.slots)-1:]})
}

// ask plays a request through the real client policy. The last reply repeats.
func (h *history) ask(request scenario.Request, takes time.Duration, replies ...record.Reply) {
	request.Row, request.Tag = len(h.requests), "test"
	h.requests = append(h.requests, request)
	call := record.NewCall(request, h.LinkPlan().Stretch(request))
	call.LongestAttempt = 3 * sec
	for now, done := request.At, false; !done; replies = replies[min(1, len(replies)-1):] {
		call.Begin(now)
		now, done = call.End(now+takes, replies[0])
	}
	h.add(call.Request)
}

func lookupOf(at time.Duration, origin, target int) scenario.Request {
	return scenario.Request{At: at, Origin: id(origin), Range: skipplus.Range{From: id(target), To: id(target)}}
}

func (h *history) lookup(at time.Duration, origin, target int, replies ...record.Reply) {
	h.ask(lookupOf(at, origin, target), roundTrip, replies...)
}

// feeder asks gateway 31 for gateways 4 to 7.
func (h *history) feeder(at time.Duration, replies ...record.Reply) {
	h.ask(scenario.Request{At: at, Origin: id(31), IsRange: true, Range: skipplus.Range{From: id(4), To: id(7)}}, roundTrip, replies...)
}

var (
	notFound = record.Reply{Outcome: record.NotFound}
	retry    = record.Reply{Outcome: record.Retry}
	noAnswer = record.Reply{Outcome: record.NoAnswer}
)

func (h *history) found(gateway, hops int) record.Reply {
	return record.Reply{Outcome: record.Found, Gateways: h.pointers([]int{gateway}), Hops: hops}
}

func (h *history) complete(gateways ...int) record.Reply {
	return record.Reply{Outcome: record.Complete, Gateways: h.pointers(gateways)}
}

// part writes events. Unless finished, the writer dies after a mark at until.
func part(tb testing.TB, header record.Header, events []record.Event, until time.Duration, finished bool) *record.Part {
	tb.Helper()
	var data bytes.Buffer
	writer := record.NewWriter(&data, header)
	for _, event := range events {
		writer.Write(event)
	}
	end := writer.Mark
	if finished {
		end = writer.Close
	}
	if err := end(until); err != nil {
		tb.Fatal(err)
	}
	p, err := record.FromBytes(data.Bytes())
	if err != nil {
		tb.Fatal(err)
	}
	return p
}

func (h *history) check(tb testing.TB, parts ...*record.Part) *report.Report {
	tb.Helper()
	if len(parts) == 0 {
		parts = append(parts, part(tb, h.header, h.events, h.Length, true))
	}
	h.Trace = scenario.TraceOf(h.requests)
	r, err := check.Run(h.Scenario, parts...)
	if err != nil {
		tb.Fatal(err)
	}
	return r
}

// requireBroken takes the promises in order, as in "P1 P5", or "" for none.
func requireBroken(t *testing.T, r *report.Report, want string) {
	t.Helper()
	if got := strings.Join(slices.Sorted(maps.Keys(r.ViolationCounts)), " "); got != want || r.OK != (want == "") {
		t.Errorf("broke %q, want %q:\n%s", got, want, r.Summary())
	}
}

// story is a history and the promises that it breaks.
type story struct {
	name, breaks string
	tell         func(h *history)
}

func runStories(t *testing.T, stories []story) {
	t.Helper()
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			h := newHistory(fleetSize)
			s.tell(h)
			requireBroken(t, h.check(t), s.breaks)
		})
	}
}

// crash kills gateway 5 at 10 s. The others have repaired by 15 s.
func (h *history) crash() {
	h.on(10*sec, scenario.OpStop, 5)
	h.settle(15*sec, allBut(5))
}

// split cuts the west off from 10 s to 50 s. The sides have repaired by 15 s.
func (h *history) split() {
	h.west(10*sec, scenario.OpPartition)
	h.settle(15*sec, span(0, 10), span(10, fleetSize))
	h.west(50*sec, scenario.OpHeal)
}

// group names some gateways.
func (h *history) group(gateways []int) string {
	name := fmt.Sprint(gateways)
	h.Groups[name] = nil
	for _, gateway := range gateways {
		h.Groups[name] = append(h.Groups[name], id(gateway))
	}
	return name
}

func (h *history) degrade(at time.Duration, extra scenario.Link, gateways ...int) {
	h.fault(scenario.Fault{At: at, Op: scenario.OpDegrade, Group: h.group(gateways), Extra: extra})
}

func (h *history) fade(at, length time.Duration, gateways ...int) {
	h.degrade(at, scenario.Link{Loss: 1}, gateways...)
	h.fault(scenario.Fault{At: at + length, Op: scenario.OpUndegrade, Group: h.group(gateways)})
}

func (h *history) block(at time.Duration, from, to []int) {
	h.fault(scenario.Fault{At: at, Op: scenario.OpBlock, Group: h.group(from), To: h.group(to)})
}

// slow gives a gateway a long delay, from before t=0.
func (h *history) slow(gateway int, delay time.Duration) {
	h.Links["slow"], h.Fleet[gateway].Link = scenario.Link{Delay: delay}, "slow"
}

// flood has an origin ask more than its budget carries.
func (h *history) flood(at time.Duration, origin int) { h.burst(at, origin, 1700) }

func (h *history) burst(at time.Duration, origin, lookups int) {
	for range lookups {
		h.lookup(at, origin, 20, h.found(20, 2))
	}
}

func neighborsOf(gateway int) (neighbors []int) {
	for _, neighbor := range oracle.Fleet(skipplus.DefaultNetwork, newHistory(fleetSize).Members(scenario.GroupAll))[gateway] {
		neighbors = append(neighbors, int(neighbor))
	}
	return neighbors
}
