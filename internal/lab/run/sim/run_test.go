package sim

import (
	"bytes"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestTheExampleScenarioKeepsEveryPromise(t *testing.T) {
	example, err := scenario.Load("../scenario/testdata/example")
	if err != nil {
		t.Fatal(err)
	}
	for _, ipv6 := range []bool{false, true} {
		part, _, err := RunInMemory(t.Context(), example, Options{Settings: Settings{Seed: 1, IPv6: ipv6}})
		if err != nil {
			t.Fatal(err)
		}
		if report, err := check.Run(example, part); err != nil {
			t.Error(err)
		} else if !report.OK {
			t.Error(report.Summary())
		}
	}
}

func TestTheRecordDependsOnTheSeedAndNotOnTheWorkers(t *testing.T) {
	t.Parallel()
	storm, err := generate.New("storm", 200, 1)
	if err != nil {
		t.Fatal(err)
	}
	shared := scenario.FieldLink()
	shared.Shared = true
	storm.Links["shared"] = shared
	for i := range storm.Fleet[:120] {
		storm.Fleet[i].Link = "shared"
	}
	recordOf := func(settings Settings) []byte {
		var buffer bytes.Buffer
		if _, err := Run(t.Context(), storm, Options{Settings: settings}, record.NewWriter(&buffer, Header)); err != nil {
			t.Fatal(err)
		}
		return buffer.Bytes()
	}
	alone := recordOf(Settings{Seed: 1, Workers: 1})
	if !bytes.Equal(alone, recordOf(Settings{Seed: 1, Workers: 5})) {
		t.Error("one worker and five give different records")
	}
	if bytes.Equal(alone, recordOf(Settings{Seed: 2, Workers: 1})) {
		t.Error("two seeds give the same record")
	}
}
