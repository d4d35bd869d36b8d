package pack

import (
	"bytes"
	"cmp"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// contents returns all of a part, in an order that does not depend on the writer's.
func contents(t *testing.T, part *record.Part) []any {
	t.Helper()
	events := map[skipplus.ID][]record.Event{}
	var requests []record.Request
	err := errors.Join(
		part.EachFleetEvent(func(e record.Event) { events[entryOf(e).gateway] = append(events[entryOf(e).gateway], e) }),
		part.EachRequest(func(r record.Request) { requests = append(requests, r) }))
	if err != nil || len(events) == 0 || len(requests) == 0 {
		t.Fatalf("%d gateways and %d requests: %v", len(events), len(requests), err)
	}
	slices.SortFunc(requests, func(a, b record.Request) int { return cmp.Compare(a.Row, b.Row) })
	return []any{part.Header, part.Until, part.Finished, events, requests}
}

func TestPackingLosesNothing(t *testing.T) {
	s, err := generate.New("mixed", 50, 1)
	if err != nil {
		t.Fatal(err)
	}
	var whole bytes.Buffer
	writer := record.NewWriter(&whole, sim.Header)
	paged := record.Reply{Outcome: record.Complete, More: true, Next: 7, Partitioned: true, Gateways: []scenario.Pointer{{ID: 3, Slot: scenario.NoSlot}}}
	paged.Stalled, paged.Silent = time.Second, []scenario.Pointer{{ID: 5, Slot: 2}}
	writer.Write(record.Usage{Until: time.Minute, Gateway: 9, Bytes: 520, IPv6: true})
	writer.Write(record.Request{Request: scenario.Request{Row: 1 << 30}, Attempts: []record.Attempt{{Reply: paged}}})
	if _, err := sim.Run(t.Context(), s, sim.Options{}, writer); err != nil {
		t.Fatal(err)
	}
	for _, finished := range []bool{true, false} {
		part, err := record.FromBytes(whole.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		part.Finished = finished
		var file bytes.Buffer
		if err := Pack(&file, part, s); err != nil || file.Len() >= whole.Len() {
			t.Fatalf("%d bytes became %d: %v", whole.Len(), file.Len(), err)
		}
		if _, err := Unpack(bytes.NewReader(file.Bytes()[:file.Len()/2]), s); err == nil {
			t.Error("half a file was taken for a whole one")
		}
		unpacked, err := Unpack(&file, s)
		if err != nil || !reflect.DeepEqual(contents(t, unpacked), contents(t, part)) {
			t.Errorf("the part came back changed: %v", err)
		}
	}
}

func TestCodebookIsOneToOneAtTheEdges(t *testing.T) {
	book := newCodebook(&scenario.Scenario{Fleet: []scenario.Gateway{{ID: skipplus.MaxID, Slot: 1}, {ID: 0, Slot: 2}, {ID: 2}, {ID: 3, Slot: 3}}})
	for _, id := range []skipplus.ID{0, 1, 2, 3, 4, 5, skipplus.MaxID - 1, skipplus.MaxID} {
		pointer := scenario.Pointer{ID: id, Slot: scenario.NoSlot}
		if got := book.restore(book.shorten(pointer)); got != pointer {
			t.Errorf("%v came back as %v", pointer, got)
		}
	}
}
