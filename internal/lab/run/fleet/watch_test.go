package fleet

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

func TestAJoinThatReachesTheLabLateFollowsTheOpeningState(t *testing.T) {
	var written bytes.Buffer
	joinedAt := time.Now().Add(-time.Second)
	r := &recorder{Writer: record.NewWriter(&written, record.Header{}), startUnixNs: time.Now().Add(recordLead).UnixNano()}
	w := newWatch(1, time.Second, new(layout.Layout), nil)
	w.begin(r, true)
	w.observe(node.Observation{UnixNs: joinedAt.UnixNano(), Kind: node.Joined})

	closeErr := r.Close(0)
	part, err := record.FromBytes(written.Bytes())
	if err := errors.Join(closeErr, err); err != nil {
		t.Fatal(err)
	}
	var joins []record.Join
	err = part.EachFleetEvent(func(event record.Event) {
		if join, is := event.(record.Join); is {
			joins = append(joins, join)
		}
	})
	if err != nil || len(joins) != 2 || joins[1].Withdrawn || joins[1].At < joins[0].At {
		t.Errorf("got %+v, %v", joins, err)
	}
}
