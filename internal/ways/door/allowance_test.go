package door

import (
	"math"
	"testing"
)

func TestAReducedAllowanceRefusesAllButLocalRequests(t *testing.T) {
	t.Parallel()
	h := openHouse(t)
	busy := h.visit(t, get("/ask/wait"))
	request := <-h.waiting
	if watches := h.Allow(0); watches == 0 || watches*exchangeBytes > leastAllowance/watchShare {
		t.Errorf("%d watches fit the least allowance", watches)
	}
	if Reserve(request, leastAllowance) || !Reserve(request, leastAllowance-exchangeBytes*3/2) {
		t.Fatal("a request must get what is left, and no more")
	}
	h.visit(t, get("/ask/wait")).expect("503")
	h.visit(t, get("/")).expect("200")
	if h.Allow(allBytes) != math.MaxInt || !Reserve(request, leastAllowance) {
		t.Error("the usual limits have not come back")
	}
	close(h.release)
	busy.expect("200")
}
