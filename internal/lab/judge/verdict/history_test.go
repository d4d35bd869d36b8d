package verdict

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestHistoryHasTheJoinsAndThenTheRequests(t *testing.T) {
	const ms = time.Millisecond
	dir := t.TempDir()
	out, err := record.Create(dir, record.Header{Writer: "test"})
	if err != nil {
		t.Fatal(err)
	}
	out.Write(record.Request{
		Request: scenario.Request{At: 871 * ms, Origin: 1, IsRange: true, Range: skipplus.Range{From: 2, To: 9}, Tag: `a "b"`},
		Attempts: []record.Attempt{
			{Sent: 871 * ms, Answered: 900 * ms, From: 2, Reply: record.Reply{
				Outcome: record.Complete, More: true, Next: 4, Gateways: []scenario.Pointer{{ID: 3, Slot: 7}},
			}},
			{Sent: 900 * ms, Answered: 3900 * ms, From: 4},
		},
	})
	out.Write(record.Join{At: 2500*ms + 665*time.Microsecond, Gateway: 10, Withdrawn: true})
	if err := out.Close(time.Minute); err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	if err := WriteHistory(&got, nil, dir); err != nil {
		t.Fatal(err)
	}
	const want = `{"kind":"join","t_ms":2500.665,"id":"000000000000000a","withdrawn":true}
{"kind":"request","t_ms":871,"origin":"0000000000000001","op":"range","lo":"0000000000000002","hi":"0000000000000009","tag":"a \"b\"","attempts":[` +
		`{"sent_ms":871,"answered_ms":900,"status":"complete","from":"0000000000000002","next":"0000000000000004","hops":0,` +
		`"gateways":[{"id":"0000000000000003","addr":7}]},` +
		`{"sent_ms":900,"answered_ms":3900,"status":"none","from":"0000000000000004","next":null,"hops":0,"gateways":[]}]}` + "\n"
	if got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
	if err := WriteHistory(&got, nil, t.TempDir()); err == nil {
		t.Error("an empty folder has a history")
	}
}
