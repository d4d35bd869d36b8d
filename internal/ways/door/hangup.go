package door

import (
	"context"
	"time"
)

const (
	// answerStart is how every answer begins, so it can be sent before the answer is known.
	answerStart = "HTTP/1."
	// startBytesApart gives a tunnel time to find that its own client has gone, which takes it two writes.
	startBytesApart = 250 * time.Millisecond
)

// HungUp reports whether a request's client has gone. It must come before any of the answer.
// It asks the kernel too, since the context ends only once a read has found that.
func HungUp(ctx context.Context) bool {
	e, served := ctx.Value(exchangeKey{}).(*exchange)
	if !served {
		return ctx.Err() != nil
	}
	return (ctx.Err() != nil || e.caller.guest.HungUp()) && !e.stillReads()
}

// SeemsGone is HungUp for a handler that cannot wait. Of a client that has shut only its sending side it is true, unless HungUp has found that out.
func SeemsGone(ctx context.Context) bool {
	e, served := ctx.Value(exchangeKey{}).(*exchange)
	if served && e.sentAhead > 0 {
		_, open := e.caller.guest.receipt()
		return !open
	}
	return ctx.Err() != nil || served && e.caller.guest.HungUp()
}

// stillReads tells a client that has shut only its sending side from one that has closed. They differ only in that the latter resets what it is sent.
func (e *exchange) stillReads() bool {
	c := e.caller
	for e.awaitTurn(); e.sentAhead < len(answerStart) && c.server.ctx.Err() == nil; e.sentAhead++ {
		if _, err := c.write([]byte{answerStart[e.sentAhead]}); err != nil {
			return false
		}
		time.Sleep(startBytesApart)
	}
	for ; c.server.ctx.Err() == nil; time.Sleep(startBytesApart) {
		if taken, open := c.guest.receipt(); taken || !open { // The kernel ends it after stallTimeout.
			return open
		}
	}
	return false
}
