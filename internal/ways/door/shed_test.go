package door

import (
	"testing"
	"time"
)

func TestIdleConnectionsGiveWayWhenRequestsNeedTheMemory(t *testing.T) {
	t.Parallel()
	h := openHouse(t)
	busy := h.visit(t, get("/ask/wait"))
	request := <-h.waiting
	idle := make([]visitor, keptIdle+2)
	for i := range idle {
		idle[i] = h.visit(t, get("/"))
		idle[i].expect("200")
		if i == 0 {
			time.Sleep(evictAfter / 2) // It is the longest idle by far.
		}
	}
	time.Sleep(evictAfter * 3 / 2)
	if !Reserve(request, 1) || len(h.plain.places.taken) <= len(idle) {
		t.Fatal("idle connections went though there was memory")
	}
	for _, class := range []Class{Watch, Bulk, Report} {
		h.accounts[class].charge(int(classBytes[class]))
		defer h.accounts[class].release(int(classBytes[class]))
	}
	if !Reserve(request, int(classBytes[Question])-1<<20) {
		t.Fatal("the request was refused")
	}
	idle[0].expect("closed")
	idle[len(idle)-1].say(get("/"))
	idle[len(idle)-1].expect("200")
	close(h.release)
	busy.expect("200")
}

func TestABurstOfConnectionsLeavesOtherDoorsTheirMemory(t *testing.T) {
	h := openHouse(t)
	h.elsewhere.Store(allBytes)
	for range 2 * idleBurst {
		h.visit(t, "")
	}
	h.visit(t, get("/status")).expect("200")
	if guests := h.plain.places.idleCount(); guests > idleBurst {
		t.Errorf("%d are let in", guests)
	}
}
