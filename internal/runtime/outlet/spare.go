package outlet

import (
	"net/netip"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// spare is a leaf's second port for one host. A seat has one socket, so this has a goroutine of its own.
type spare struct {
	socket   *transport.Socket
	waiter   *transport.Waiter
	openedAt base.Time
	closed   atomic.Bool
}

// freshenSpare reports whether there is one. Its translation may be stale too, so it is replaced unless the host may still answer it.
func (o *Outlet) freshenSpare(w *hostWays) bool {
	if w.spare != nil && o.gateway.Now()-w.spare.openedAt < uplinkTrial {
		return true
	}
	socket, err := transport.Listen(netip.AddrPortFrom(o.socket.Address().Addr(), 0))
	if err != nil {
		return w.spare != nil
	}
	waiter, err := transport.NewWaiter(socket)
	if err != nil {
		_ = socket.Close() // It has sent nothing.
		return w.spare != nil
	}
	w.closeSpare()
	w.spare = &spare{socket: socket, waiter: waiter, openedAt: o.gateway.Now()}
	go o.serveSpare(w.spare)
	return true
}

func (o *Outlet) serveSpare(s *spare) {
	deliver := func(from netip.AddrPort, datagram []byte, waited time.Duration) {
		if !o.paused {
			o.gateway.Arrive(from, datagram, waited)
		}
	}
	receive := func() {
		if !s.closed.Load() {
			o.readingSpare = true
			s.socket.Receive(deliver)
			o.readingSpare = false
		}
	}
	for !s.closed.Load() {
		if s.waiter.Wait() && !o.inTurn(receive) {
			return
		}
	}
}

func (w *hostWays) closeSpare() {
	if s := w.spare; s != nil {
		s.closed.Store(true)
		_, _, w.spare = s.waiter.Close(), s.socket.Close(), nil // Nothing is left to send.
	}
}

func (o *Outlet) closeSpares() {
	for _, w := range o.ways {
		w.closeSpare()
	}
}
