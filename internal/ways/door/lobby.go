// Package door stands between a gateway and its clients, so that whatever they
// do costs it bounded memory and never comes before its protocol work.
//
// A Lobby admits TCP connections. A Server reads HTTP requests off them, refuses
// the excess unparsed, and lends the rest to a clerk or to net/http, one request at a time.
package door

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/base/rawio"
)

const firstErrorPause, lastErrorPause = 5 * time.Millisecond, time.Second

// Gateway is what a door protects: a *node.Node.
type Gateway interface {
	// Attend gives the protocol its turn. It is called before each small piece of work for a client.
	Attend()
	// Busy reports whether a lookup or a range would be refused just now.
	Busy() bool
}

// Unattended is the Gateway of a door that has none to protect.
type Unattended struct{}

// Attend does nothing.
func (Unattended) Attend() {}

// Busy is never true.
func (Unattended) Busy() bool { return false }

// Persist calls try until it succeeds, the socket is closed or ctx ends. The
// pauses between grow, since a want of file descriptors or buffers fails each try at once.
func Persist(ctx context.Context, log *slog.Logger, try func() error) error {
	for pause := firstErrorPause; ; pause = min(2*pause, lastErrorPause) {
		err := try()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return err
		}
		if pause < lastErrorPause && 2*pause >= lastErrorPause {
			log.Warn("cannot take in clients, and will keep trying", "error", err)
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, pause time.Duration) error {
	select {
	case <-time.After(pause):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Guest is a connection that a Lobby has admitted.
type Guest struct {
	rawio.Conn

	// idleSince is by the monotonic clock since opening, or notIdle.
	idleSince atomic.Int64
}

const notIdle = -1

var opening = time.Now()

// SetIdle says whether the guest has no request under way. Only an idle guest may be closed to make room.
func (g *Guest) SetIdle(idle bool) {
	if idle {
		g.idleSince.Store(int64(time.Since(opening)))
	} else {
		g.idleSince.Store(notIdle)
	}
}

// Reset closes the connection, and has the kernel drop what it has yet to send.
func (g *Guest) Reset() {
	if stream, ok := g.Conn.Conn.(*net.TCPConn); ok {
		_ = stream.SetLinger(0) // It fails only once the connection is closed.
	}
	_ = g.Close()
}

// acceptsInARow is how many guests come before those have their turn. Until their requests are read and charged, there seems to be room for more.
const acceptsInARow = 16

// Lobby serves the connections of one listener, as many as there are places for.
type Lobby struct {
	listener net.Listener
	places   *Places
	running  sync.WaitGroup
	cancel   context.CancelFunc
}

// OpenLobby calls serve for each connection, and closes that when serve returns.
func OpenLobby(listener net.Listener, places *Places, log *slog.Logger, serve func(*Guest)) *Lobby {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Lobby{listener: listener, cancel: cancel, places: places}
	l.running.Go(func() {
		for count := 1; ; count++ {
			if count%acceptsInARow == 0 {
				runtime.Gosched()
			}
			var conn net.Conn
			if Persist(ctx, log, func() (err error) { conn, err = l.accept(); return err }) != nil {
				return
			}
			guest := &Guest{Conn: rawio.Wrap(conn)}
			if !places.take(ctx, guest, l) {
				_ = guest.Close()
				return
			}
			l.running.Go(func() {
				defer places.free(guest)
				serve(guest)
			})
		}
	})
	return l
}

// accept makes room if the process has run out of files before the places have.
func (l *Lobby) accept() (net.Conn, error) {
	conn, err := l.listener.Accept()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		l.places.evictOne()
	}
	return conn, err
}

// Close admits nobody more, gives requests under way the grace to be answered, and closes every connection.
func (l *Lobby) Close(grace time.Duration) error {
	l.cancel()
	err := l.listener.Close()
	for deadline := time.Now().Add(grace); l.places.closeGuests(l, time.Now().After(deadline)) > 0; {
		time.Sleep(firstErrorPause)
	}
	l.running.Wait()
	return err
}
