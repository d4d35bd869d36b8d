package timing

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/vitals"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const stormAt, runLength = 10 * time.Second, 40 * time.Second

// machineDoneIn has gateway number, which gives up gateway 1 so many seconds into the storm.
func machineDoneIn(t *testing.T, number int) *Machine {
	t.Helper()
	var content bytes.Buffer
	id, peer, at := skipplus.ID(number), scenario.Pointer{ID: 1}, stormAt+time.Duration(number)*time.Second
	writer := record.NewWriter(&content, record.Header{Writer: "only"})
	writer.Write(record.Neighbor{At: time.Second, Gateway: id, Change: record.Added, Peer: peer})
	writer.Write(record.Neighbor{At: at - time.Second/2, Gateway: id, Change: record.Evicted, Peer: peer})
	writer.Write(record.Neighbor{At: at, Gateway: id, Change: record.Removed, Peer: peer})
	if err := writer.Close(runLength); err != nil {
		t.Fatal(err)
	}
	part, err := record.FromBytes(content.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	second := vitals.Second{Busy: 60, Computing: 30, InKernel: 20, Stolen: number, OnDisk: 1, Sent: 500}
	chart := slices.Concat(make(vitals.Chart, 10), slices.Repeat(vitals.Chart{second}, 30))
	return &Machine{Name: fmt.Sprint("m", number), Gateways: []skipplus.ID{id}, Parts: []*record.Part{part}, Chart: chart}
}

func TestTheTableShowsTheTailAndWhatCoresDidBeforeIt(t *testing.T) {
	var machines []*Machine
	for _, number := range []int{20, 1, 2, 3, 4, 5, 6, 7, 8, 14} {
		machines = append(machines, machineDoneIn(t, number))
	}
	phases := []scenario.Phase{{Name: "calm", To: stormAt}, {Name: "storm", From: stormAt, To: runLength, ConvergedBy: new(runLength)}}
	table, err := Measure(phases, machines)
	if err != nil {
		t.Fatal(err)
	}
	text := table.String()
	for _, want := range []string{
		"| Verdicts | 10 | 10 | 4.5 | 13.5 | 19.5 |",
		"| Changes of tables | 10 | 10 | 5.0 | 14.0 | 20.0 |",
		"after 14.0 s", "sent 500 datagrams",
		"| 30 | 20 | 10 | 7 | 1 | 32 |",
		"| m5, the median | 5.0 | 1 | 60; 5 | m1 | 60; 1 |",
		"| m20 | 20.0 | 1 | 60; 20 | m1 | 60; 1 |",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the table lacks %q", want)
		}
	}
	if strings.Contains(text, "calm") || t.Failed() {
		t.Errorf("only the storm has a repair:\n%s", text)
	}
}
