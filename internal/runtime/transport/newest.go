package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// ReceiveFew takes fewDatagrams, or the newestDatagrams of a stale backlog.
	fewDatagrams, newestDatagrams = 16, 32
	// mostSkipped is more than the kernel's buffer holds, and ends the reading in a flood.
	mostSkipped = 4096
)

// newest keeps the last datagrams of a backlog.
type newest struct {
	count int
	ring  [newestDatagrams]struct {
		from   netip.AddrPort
		waited time.Duration
		size   int
		bytes  [bufferBytes]byte
	}
}

var newests = sync.Pool{New: func() any { return new(newest) }}

func (n *newest) keep(from netip.AddrPort, datagram []byte, waited time.Duration) {
	slot := &n.ring[n.count%newestDatagrams]
	slot.from, slot.waited, slot.size = from, waited, copy(slot.bytes[:], datagram)
	n.count++
}

// ReceiveFew is Receive for a caller that is short of time. If the first datagram is stale, it skips to the newest.
// A caller that answered in order would only ever answer those who have given up, and so be asked all the more.
func (s *Socket) ReceiveFew(staleAfter time.Duration, deliver Receiver) {
	var backlog *newest
	s.calls.receive(func(from netip.AddrPort, datagram []byte, waited time.Duration) {
		if backlog == nil && waited >= staleAfter {
			backlog = newests.Get().(*newest)
			backlog.count = 0
		}
		if backlog != nil {
			backlog.keep(from, datagram, waited)
		} else {
			deliver(from, datagram, waited)
		}
	}, fewDatagrams)
	if backlog == nil {
		return
	}
	defer newests.Put(backlog)
	s.calls.receive(backlog.keep, mostSkipped)
	for i := max(backlog.count-newestDatagrams, 0); i < backlog.count; i++ {
		slot := &backlog.ring[i%newestDatagrams]
		deliver(slot.from, slot.bytes[:slot.size], slot.waited)
	}
}
