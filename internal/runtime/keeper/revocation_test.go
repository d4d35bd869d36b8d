package keeper

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

func TestTheRestOfALargeFleetKnowsItselfCutOffThoughItCountsFarTooMany(t *testing.T) {
	if rest := 600 - quorumOf(600); rest*7/5 >= 600/2 {
		t.Errorf("%d of 600 may be left out", rest)
	}
}

// On slow links it ran out of time, and a renewal then shut out a gateway that had not been asked.
func TestAnUnfinishedRollCallStopsARenewalButNoRevocation(t *testing.T) {
	old := issuer.New("old")
	own := old.Issue(1).Under(issuer.New("new").Trust(old))
	for _, urgent := range []bool{false, true} {
		b := newBench(Config{Credentials: own})
		r, verdict := &revocation{asker: asker{k: b.Keeper}}, errors.New("it does not end")
		r.adds = urgent
		r.callRoll(b.status(), func(roll health.Tally) { verdict = judgeRoll(roll, 0, urgent) })
		b.run(rollCallTakesAtMost)
		if urgent && verdict != nil || !urgent && !errors.As(verdict, new(*directory.RetryError)) {
			t.Errorf("urgent: %v: %v", urgent, verdict)
		}
	}
}

func TestAnUnansweredRollCallStopsARenewal(t *testing.T) {
	roll := health.Tally{Answered: 9, Unanswered: []skipplus.ID{1}}
	if verdict := judgeRoll(roll, 10, false); !errors.As(verdict, new(*directory.RetryError)) {
		t.Errorf("got %v", verdict)
	}
}
