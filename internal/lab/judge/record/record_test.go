package record_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const ms = time.Millisecond

// oneOfEach has the request last, as eventsOf returns it.
func oneOfEach() []record.Event {
	peers := []scenario.Pointer{{ID: skipplus.MaxID, Slot: 7}, {ID: 3, Slot: scenario.NoSlot}}
	return []record.Event{
		record.Fault{Index: 2, Begin: 5 * ms, End: 9 * ms},
		record.Join{At: -time.Second, Gateway: 1 << 63, Withdrawn: true},
		record.Neighbor{At: time.Microsecond, Gateway: 4, Change: record.Evicted, Peer: peers[0]},
		record.Table{At: ms, Gateway: 5, Neighbors: peers},
		record.TableSize{At: ms, Gateway: 5, Stable: 46, Temporary: 2},
		record.Traffic{From: ms, To: 2 * ms, Gateway: 6, Datagrams: 1, Bytes: 2, PeakDatagrams: 3, PeakBytes: 4, LargestBytes: 5},
		record.Request{
			Request: scenario.Request{Row: 9, At: ms, Origin: 8, IsRange: true, Range: skipplus.Range{From: 2, To: 90}, Tag: "crew"},
			Attempts: []record.Attempt{
				{Sent: ms, Answered: 2 * ms, Timeout: 3 * ms, From: 2, Reply: record.Reply{Outcome: record.Complete, Gateways: peers, More: true, Next: 50, Partitioned: true}},
				{Sent: 3 * ms, Answered: 4 * ms, Timeout: ms, From: 50, Reply: record.Reply{Outcome: record.Retry, Hops: 4, Stalled: 2 * ms}},
			},
		},
	}
}

func eventsOf(t *testing.T, part *record.Part) (events []record.Event) {
	t.Helper()
	err := cmp.Or(
		part.EachFleetEvent(func(e record.Event) { events = append(events, e) }),
		part.EachRequest(func(r record.Request) { events = append(events, r) }))
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPartsMergeFromFolders(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a", "b"} {
		writer, err := record.Create(filepath.Join(dir, name), record.Header{Writer: name, ClockError: ms, Gateways: []skipplus.ID{5}})
		must(t, err)
		for _, event := range oneOfEach() {
			writer.Write(event)
		}
		must(t, writer.Close(time.Minute))
	}
	must(t, os.WriteFile(filepath.Join(dir, "lost.rec"), nil, 0o600))
	parts, err := record.Open(dir)
	if err != nil || len(parts) != 2 {
		t.Fatalf("%d parts: %v", len(parts), err)
	}
	for _, part := range parts {
		if !part.Finished || part.Until != time.Minute || part.ClockError != ms || part.Network != skipplus.DefaultNetwork || part.Gateways[0] != 5 {
			t.Errorf("part is %+v", part)
		}
		if got := eventsOf(t, part); !reflect.DeepEqual(got, oneOfEach()) {
			t.Errorf("got %+v\nwant %+v", got, oneOfEach())
		}
	}
	if _, err := record.Open(dir, dir); err == nil || !strings.Contains(err.Error(), "give each record once") {
		t.Errorf("the same parts twice: %v", err)
	}
}

func TestAPartCutAnywhereKeepsAllItVouchesFor(t *testing.T) {
	var data bytes.Buffer
	writer := record.NewWriter(&data, record.Header{Writer: "cut"})
	headerBytes := data.Len()
	for second := range time.Duration(3) {
		for _, event := range oneOfEach() {
			writer.Write(event)
		}
		must(t, writer.Mark((second+1)*time.Second))
	}
	whole := data.Len()
	must(t, writer.Close(time.Minute))
	for length := headerBytes; length <= whole; length++ {
		// A power cut may leave zeros where the rest should be.
		for _, tail := range [][]byte{nil, make([]byte, 4096)} {
			part, err := record.FromBytes(slices.Concat(data.Bytes()[:length], tail))
			must(t, err)
			vouched := int(max(part.Until, 0)/time.Second) * len(oneOfEach())
			if got := len(eventsOf(t, part)); part.Finished || got < vouched || length == whole && part.Until != 3*time.Second {
				t.Fatalf("cut at %d: %d events until %v, finished %v", length, got, part.Until, part.Finished)
			}
		}
	}
}

func TestAnotherKindOfFileIsRefused(t *testing.T) {
	if _, err := record.FromBytes([]byte("id,district,feeder,prefix_bits\n")); err == nil || !strings.Contains(err.Error(), "not a record") {
		t.Errorf("got %v", err)
	}
}

// play answers each attempt after it has taken takes, or its timeout if that is less.
func play(request scenario.Request, takes time.Duration, reply func(record.Ask) record.Reply) []record.Attempt {
	call := record.NewCall(request, 1)
	for now, done := request.At, false; !done; {
		ask := call.Begin(now)
		now, done = call.End(now+min(takes, ask.Timeout), reply(ask))
	}
	return call.Request.Attempts
}

func TestClientBacksOffAndGivesUpInTime(t *testing.T) {
	refuse := func(record.Ask) record.Reply { return record.Reply{Outcome: record.Retry} }
	for row := range 50 {
		for _, takes := range []time.Duration{0, time.Hour} {
			attempts := play(scenario.Request{Row: row, At: time.Minute}, takes, refuse)
			if end := attempts[len(attempts)-1].Answered - time.Minute; end > record.Patience || end < record.Patience-1300*ms {
				t.Fatalf("gave up after %v", end)
			}
			for i, attempt := range attempts[1:] {
				pause, nominal := attempt.Sent-attempts[i].Answered, min(100*ms<<i, time.Second)
				if pause < nominal*3/4 || pause > nominal*5/4 || attempt.Timeout != (time.Minute+record.Patience-attempt.Sent).Truncate(ms) {
					t.Fatalf("pause %d is %v, then a timeout of %v", i, pause, attempt.Timeout)
				}
			}
		}
	}
}

func TestAnAttemptHasAllTheTimeUnlessItIsLimited(t *testing.T) {
	for limit, want := range map[time.Duration]time.Duration{0: 2 * record.Patience, 3 * time.Second: 6 * time.Second} {
		call := record.NewCall(scenario.Request{}, 2)
		call.LongestAttempt = limit
		if got := call.Begin(0).Timeout; got != want {
			t.Errorf("with a limit of %v on a round trip of 2 s, the timeout is %v, want %v", limit, got, want)
		}
	}
}

func TestClientFollowsPagesForAsLongAsTheyCome(t *testing.T) {
	attempts := play(scenario.Request{IsRange: true, Range: skipplus.Range{To: 299}}, time.Second, func(ask record.Ask) record.Reply {
		return record.Reply{Outcome: record.Complete, More: ask.Range.From < 290, Next: ask.Range.From + 10}
	})
	if last := attempts[len(attempts)-1]; len(attempts) != 30 || last.From != 290 || last.Timeout != record.Patience {
		t.Errorf("%d attempts, the last %+v", len(attempts), last)
	}
}

func TestMeterRecordsWhatThePromisesNeed(t *testing.T) {
	var got []record.Event
	meter := record.NewMeter(1, scenario.DefaultRound, func(e record.Event) { got = append(got, e) })
	for i, temporary := range []int{0, 0, 5, 3, 5, 0} {
		meter.Sizes(time.Duration(i), 9, temporary)
	}
	for _, at := range []time.Duration{10 * ms, 99 * ms, 100 * ms, 2500 * ms} {
		meter.Sent(at, 50)
	}
	meter.Flush()
	want := []record.Event{
		record.TableSize{At: 0, Gateway: 1, Stable: 9},
		record.TableSize{At: 2, Gateway: 1, Stable: 9, Temporary: 5},
		record.TableSize{At: 5, Gateway: 1, Stable: 9},
		record.Traffic{To: time.Second, Gateway: 1, Datagrams: 3, Bytes: 150, PeakDatagrams: 3, PeakBytes: 150, LargestBytes: 50},
		record.Traffic{From: 2 * time.Second, To: 3 * time.Second, Gateway: 1, Datagrams: 1, Bytes: 50, PeakDatagrams: 1, PeakBytes: 50, LargestBytes: 50},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
