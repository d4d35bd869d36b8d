package door

import (
	"context"
	"sync/atomic"
)

// Class is a kind of request. Each has its own memory, so that clients who stall in one leave the others alone.
type Class uint8

// The classes.
const (
	// Local requests are answered by the agent itself, such as health checks.
	Local Class = iota
	// Question is a request to the fleet. It is also refused while the gateway is busy. Its answer cannot be a stream.
	Question
	// Report is a large answer of the agent's own, which must come when it is busy and when streams are many.
	Report
	// Stream is a request that sends a body or lasts.
	Stream
	// arriving is the memory for heads that are not whole yet.
	arriving
	classes
)

// classBytes is what all requests of a class may hold together.
var classBytes = [classes]int64{Local: 2 << 20, Question: 12 << 20, Report: 3 << 20, Stream: 12 << 20, arriving: 2 << 20}

// account is what is left of something, such as a class's memory.
type account struct{ free atomic.Int64 }

func (a *account) reserve(amount int) bool {
	if a.free.Add(-int64(amount)) < 0 {
		a.release(amount)
		return false
	}
	return true
}

func (a *account) release(amount int) { a.free.Add(int64(amount)) }

// reserve charges for a new request. A stream also keeps its connection from being reused, so it takes one of the places for streams.
func (s *Server) reserve(class Class, bytes int) bool {
	if class == Stream && !s.streamPlaces.reserve(1) {
		return false
	}
	if !s.accounts[class].reserve(bytes) {
		s.release(class, 0)
		return false
	}
	return true
}

func (s *Server) release(class Class, bytes int) {
	if s.accounts[class].release(bytes); class == Stream {
		s.streamPlaces.release(1)
	}
}

// Reserve charges a request for memory that it will hold until its answer is
// written. If there is too little, it returns false, and the handler must refuse.
// It is true for a request that came through no Server.
func Reserve(ctx context.Context, bytes int) bool {
	e, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok {
		return true
	}
	if !e.caller.server.accounts[e.class].reserve(bytes) {
		e.caller.server.refused.Add(1)
		return false
	}
	e.heldBytes.Add(int64(bytes))
	return true
}

// Refused returns how many requests have been refused by the Server that this one came through.
func Refused(ctx context.Context) uint64 {
	if e, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		return e.caller.server.refused.Load()
	}
	return 0
}
