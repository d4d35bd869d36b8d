package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
)

// On slow links it ran out of time, and a renewal then shut out a gateway that had not been asked.
func TestAnUnfinishedRollCallStopsARenewalButNoRevocation(t *testing.T) {
	t.Parallel()
	old := issuer.New("old")
	own := old.Issue(1).Under(issuer.New("new").Trust(old))
	n, err := Start(Config{ID: 1, Listen: "127.0.0.1:0", Credentials: own, Seeds: []string{newTap(t).LocalAddr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Kill() })
	for _, urgent := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		err := n.callRoll(ctx, own.Issuer, nil, urgent)
		if cancel(); urgent && err != nil || !urgent && !errors.As(err, new(*directory.RetryError)) {
			t.Errorf("urgent: %v: %v", urgent, err)
		}
	}
}

func TestTheRestOfALargeFleetKnowsItselfCutOffThoughItCountsFarTooMany(t *testing.T) {
	if rest := 600 - quorumOf(600); rest*7/5 >= 600/2 {
		t.Errorf("%d of 600 may be left out", rest)
	}
}
