package door

import (
	"context"
	"sync/atomic"
	"time"
)

// Class is a kind of request. Each has its own memory, so that clients who stall in one leave the others alone.
type Class uint8

// The classes.
const (
	// Local requests are answered by the agent itself, such as health checks.
	Local Class = iota
	// Question is a request to the fleet. It is also refused while the gateway is busy.
	Question
	// Report is a large answer of the agent's own, which must come when it is busy and whatever else is open.
	Report
	// Watch is a request that lasts for as long as its client likes.
	Watch
	// Bulk is a request that sends a body, or works through much of the fleet.
	Bulk
	// arriving is the memory for heads that are not whole yet.
	arriving
	// parked is that for answers which wait for earlier ones of their connection.
	parked
	classes
)

// classBytes is what all requests of a class may hold together, at an ordinary agent. Each has room for its largest request.
var classBytes = [classes]int64{Local: 2 << 20, Question: 12 << 20, Report: 5 << 20, Watch: 12 << 20, Bulk: 12 << 20, arriving: 1 << 20}

// stormPerScale is the memory for questions, for each step of a [Config.Scale] above 1. In a storm, a quarter of a center's
// 20,000 requests a second may wait 3 s for verdicts. Those are 13,500 lookups of 4 KiB, and 1,500 feeders of up to 60 KiB.
const stormPerScale = 24 << 20

// bytesAt is what they may hold with a [Config.Scale].
func (c Class) bytesAt(scale int) int64 {
	switch c {
	case Local:
		return classBytes[c]
	case Question:
		return classBytes[c] + stormPerScale*int64(scale-1)
	case parked:
		return parkingPerScale * int64(scale-1)
	default:
		return classBytes[c] * int64(scale)
	}
}

// keptFromPipelines of the memory for questions is for connections that have none under way.
// Otherwise one client that asks and does not read would hold it all.
const keptFromPipelines = 768 << 10

const (
	// allBytes is for requests and connections together. Their limits add up to more than an agent has, so idle connections give way.
	allBytes = 36 << 20
	// What a connection holds, as measured: its stack and buffers.
	plainBytes, sealedBytes = 9 << 10, 24 << 10
)

// shedIdle closes idle connections while memory is short. Those with TLS cost much to make again, so they stay unless the allowance is reduced.
func (l *ledger) shedIdle() {
	left, reduced := l.roomForConnections()
	if l.connectionsHold() <= left {
		return
	}
	if now, last := int64(time.Since(opening)), l.shedAt.Load(); now-last >= int64(roomPause) && l.shedAt.CompareAndSwap(last, now) {
		if reduced {
			l.sealed.places.shrink(int(left / sealedBytes))
		}
		l.plain.places.shrink(int((left - sealedBytes*int64(len(l.sealed.places.taken))) / plainBytes))
	}
}

// account is what is left of something, such as a class's memory.
type account struct{ free atomic.Int64 }

// charge takes an amount, and reports whether there was that much. If not, the caller must release it.
func (a *account) charge(amount int) bool { return a.free.Add(-int64(amount)) >= 0 }

func (a *account) reserve(amount int) bool {
	if !a.charge(amount) {
		a.release(amount)
		return false
	}
	return true
}

func (a *account) release(amount int) { a.free.Add(int64(amount)) }

// placesOf returns the accounts from which a request of a class takes one place, since it keeps its connection from others.
func (s *Server) placesOf(class Class) []*account {
	switch class {
	case Watch:
		return []*account{&s.watchPlaces, &s.lastingPlaces}
	case Bulk:
		return []*account{&s.lastingPlaces}
	default:
		return nil
	}
}

// fitsPipeline reports whether a request that waits behind another of its connection may take so much.
func (s *Server) fitsPipeline(class Class, bytes int) bool {
	return class != Question || s.accounts[class].free.Load()-int64(bytes) >= keptFromPipelines
}

// reserve charges for a new request.
func (s *Server) reserve(class Class, bytes int) bool {
	fits := s.accounts[class].charge(bytes) && !s.overdrawn(class)
	for _, places := range s.placesOf(class) {
		fits = places.charge(1) && fits
	}
	if !fits {
		s.release(class, bytes)
	}
	s.shedIdle()
	return fits
}

func (s *Server) release(class Class, bytes int) {
	s.accounts[class].release(bytes)
	for _, places := range s.placesOf(class) {
		places.release(1)
	}
}

// Reserve charges a request for memory that it will hold until its handler
// returns. If there is too little, it returns false, and the handler must refuse.
// It is true for a request that came through no Server.
func Reserve(ctx context.Context, bytes int) bool {
	e, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok {
		return true
	}
	if s := e.caller.server; e.pipelined && !s.fitsPipeline(e.class, bytes) || !s.accounts[e.class].reserve(bytes) {
		s.refused.Add(1)
		return false
	}
	if s := e.caller.server; s.overdrawn(e.class) {
		s.accounts[e.class].release(bytes)
		s.refused.Add(1)
		return false
	}
	e.heldBytes.Add(int64(bytes))
	e.caller.server.shedIdle()
	return true
}

// Release gives back some of what [Reserve] has taken.
func Release(ctx context.Context, bytes int) {
	if e, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		e.holdOnly(e.heldBytes.Load() - int64(bytes))
	}
}

// holdOnly is for whoever is working on the request.
func (e *exchange) holdOnly(bytes int64) {
	e.caller.server.accounts[e.class].release(int(e.heldBytes.Swap(bytes) - bytes))
}
