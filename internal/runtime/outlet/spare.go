package outlet

import (
	"net/netip"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// spare is a leaf's second port. A seat has one socket, so this has a goroutine of its own.
type spare struct {
	socket   *transport.Socket
	waiter   *transport.Waiter
	openedAt base.Time
	closed   atomic.Bool
}

// freshenSpare reports whether there is one. Its translation may be stale too, so it is replaced unless some host answers it, or still may.
func (o *Outlet) freshenSpare() bool {
	if o.spare != nil && (o.gateway.Now()-o.spare.openedAt < uplinkTrial || o.spareIsProved()) {
		return true
	}
	socket, err := transport.Listen(netip.AddrPortFrom(o.socket.Address().Addr(), 0))
	if err != nil {
		return o.spare != nil
	}
	waiter, err := transport.NewWaiter(socket)
	if err != nil {
		_ = socket.Close() // It has sent nothing.
		return o.spare != nil
	}
	o.closeSpare()
	o.spare = &spare{socket: socket, waiter: waiter, openedAt: o.gateway.Now()}
	go o.serveSpare(o.spare)
	return true
}

func (o *Outlet) spareIsProved() bool {
	for _, w := range o.ways {
		if w.proved.spare {
			return true
		}
	}
	return false
}

func (o *Outlet) serveSpare(s *spare) {
	deliver := func(from netip.AddrPort, datagram []byte, waited time.Duration) {
		if !o.paused {
			o.gateway.Arrive(from, datagram, waited)
		}
	}
	receive := func() {
		if o.spare == s {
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

func (o *Outlet) closeSpare() {
	if s := o.spare; s != nil {
		s.closed.Store(true)
		_, _, o.spare = s.waiter.Close(), s.socket.Close(), nil // Nothing is left to send.
	}
}
