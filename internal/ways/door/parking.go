package door

import "bytes"

// In a storm most connections come to wait seconds for the verdict on some dead id, and all their later answers wait behind that.
// Those are parked: they keep no goroutine, and leave the memory for questions to the ones that are still under way.

const (
	// parkedBytes is what an exchange holds beside its text, and parkedErrandBytes what a finished errand does in all.
	parkedBytes, parkedErrandBytes = 512, 1536
	// parkingPerScale is the memory for them, for each step of a [Config.Scale] above 1.
	parkingPerScale = 16 << 20
)

// chargeAsParked reports whether there was room.
func (e *exchange) chargeAsParked(bytes int) bool {
	if !e.caller.server.accounts[parked].reserve(bytes) {
		return false
	}
	e.holdOnly(0)
	e.parkedBytes = bytes
	return true
}

// park keeps a whole answer until its turn, and then writes it and closes the exchange. If it returns false, that is left to the caller.
func (e *exchange) park(answer []byte) bool {
	if e.turn == nil || len(answer) > keptBytes {
		return false
	}
	e.caller.mu.Lock()
	defer e.caller.mu.Unlock()
	select {
	case <-e.turn:
		return false
	default:
	}
	if !e.chargeAsParked(parkedBytes + len(e.unread) + len(answer)) {
		return false
	}
	e.parkedAnswer = bytes.Clone(answer)
	return true
}

// passTurn starts the writing of the next answer, if that is parked.
func (e *exchange) passTurn() {
	e.caller.mu.Lock()
	defer e.caller.mu.Unlock()
	close(e.done)
	if next := e.next; next != nil && next.parkedAnswer != nil {
		e.caller.server.scribes.Start(func() { next.finish(next.parkedAnswer) })
	}
	e.next = nil
}

// finish writes the rest of an answer, and closes the exchange.
func (e *exchange) finish(rest []byte) {
	_, err := e.Write(rest)
	e.answered.Store(err == nil)
	_ = e.Close() // It never fails.
}
