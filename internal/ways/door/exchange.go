package door

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// exchange is one request and its answer, in the shape of a connection for net/http to serve.
type exchange struct {
	net.Conn

	caller    *caller
	arrivedAt time.Time
	// unread is the request's head or, if it is the last, all that the door has read.
	unread []byte
	// last: the connection ends with this request. Only then may it have a body, or ask for the answer's head only.
	last, mayHaveBody, headOnly bool
	// pipelined: it came while another of its connection was under way.
	pipelined bool
	// answered: net/http has written the whole answer, and would keep the connection.
	answered atomic.Bool
	// sentAhead is how much of answerStart has been written before the answer.
	sentAhead int

	class     Class
	heldBytes atomic.Int64

	// turn is closed when the answers before this one are written. It is nil if there are none.
	turn    <-chan struct{}
	done    chan struct{}
	closing sync.Once
	// These are under the caller's mutex. next is the exchange whose turn follows.
	refusalsAfter int
	next          *exchange
	parkedAnswer  []byte
	parkedBytes   int

	// errand is nil if a handler answers. started and finished are under the caller's mutex.
	errand            Errand
	started, finished bool
}

// Waited returns how long ago a request reached this machine, which is long if the process was kept from running.
func Waited(ctx context.Context) time.Duration {
	if e, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		return time.Since(e.arrivedAt)
	}
	return 0
}

func (e *exchange) Read(into []byte) (int, error) {
	switch {
	case len(e.unread) > 0:
		count := copy(into, e.unread)
		e.unread = e.unread[count:]
		return count, nil
	case e.answered.Load():
		return 0, io.EOF
	case e.mayHaveBody:
		e.caller.server.config.Gateway.Attend()
		return e.Conn.Read(into)
	case e.last:
		return 0, e.awaitClose()
	}
	// net/http is looking whether the client has gone, which the request's context tells it.
	return 0, nil
}

// awaitClose drops all that follows the last request. Given one byte, net/http would stop looking whether the client has gone.
func (e *exchange) awaitClose() (err error) {
	for dropped := make([]byte, smallBuffer); err == nil; {
		_, err = e.Conn.Read(dropped)
		e.caller.server.config.Gateway.Attend()
	}
	return err
}

func (e *exchange) Write(data []byte) (int, error) {
	if e.headOnly {
		// The head is the whole answer. A stream would go on unseen, since net/http drops what it writes.
		defer e.caller.hangUp()
	}
	// A short answer is not held back: it would keep its share of memory while all who wait behind it take theirs.
	if e.awaitTurn(); e.class != Local {
		e.caller.server.config.Gateway.Attend()
	}
	skipped := min(e.sentAhead, len(data))
	e.sentAhead -= skipped
	count, err := e.caller.write(data[skipped:])
	return skipped + count, err
}

func (e *exchange) awaitTurn() {
	if e.turn != nil {
		e.caller.leaveDesk()
		<-e.turn
	}
}

// Close writes the refusals that follow this answer, and passes the turn on.
func (e *exchange) Close() error {
	e.closing.Do(func() {
		c := e.caller
		c.leaveDesk()
		e.awaitTurn()
		if !e.last && !e.answered.Load() {
			c.abort()
		}
		for count := e.takeRefusals(); count > 0; count = e.takeRefusals() {
			c.writeRefusals(count)
		}
		c.server.release(e.class, int(e.heldBytes.Load()))
		c.server.accounts[parked].release(e.parkedBytes)
		e.passTurn()
	})
	return nil
}

// takeRefusals returns 0 only once no more can be added.
func (e *exchange) takeRefusals() (count int) {
	c := e.caller
	c.mu.Lock()
	defer c.mu.Unlock()
	if count, e.refusalsAfter = e.refusalsAfter, 0; count == 0 && c.newest == e {
		c.newest = nil
		c.guest.SetIdle(true)
	}
	return count
}

func (e *exchange) SetReadDeadline(at time.Time) error {
	if e.last {
		return e.Conn.SetReadDeadline(at)
	}
	return nil
}

// SetWriteDeadline does nothing: each write has its own, so a stream lasts while it is read.
func (e *exchange) SetWriteDeadline(time.Time) error { return nil }

func (e *exchange) SetDeadline(at time.Time) error { return e.SetReadDeadline(at) }
