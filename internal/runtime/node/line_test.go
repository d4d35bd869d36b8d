package node_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/seat"
)

// seatBehind has a line so long that its occupant is visited only when the test does that.
type seatBehind struct{ absentSeat }

func (seatBehind) Behind() bool { return true }

func TestARequestTakesNoTurnFromALineThatIsFarBehind(t *testing.T) {
	var occupant seat.Occupant
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: []string{silentAddress(t)}, TakeSeat: func(o seat.Occupant) (seat.Seat, error) {
		occupant = o
		return seatBehind{}, nil
	}})
	ask := func() <-chan search.Answer { return lookup(n, search.LookupRequest{ID: 1, Timeout: time.Minute}) }

	// A turn for anything else would begin the request too, so one try may come too late.
	nodetest.Eventually(t, "a request waits in line", func() bool {
		n.ShedsAfter(2 * base.StaleAfter)
		ask()
		return n.InLine() > 0
	})
	if occupant.Visit(true); n.InLine() > 0 {
		t.Error("its turn has not begun the request")
	}
	answers := ask()
	must(t, n.Kill())
	if answer := <-answers; answer.Outcome != search.Retry {
		t.Errorf("after the node had stopped: %+v", answer)
	}
}
