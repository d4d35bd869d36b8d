package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// ReceiveFew takes fewDatagrams, or up to the newestDatagrams of a stale backlog.
	fewDatagrams, newestDatagrams = 16, 32
	// mostSkipped is more than the kernel's buffer holds, and ends the reading in a flood.
	mostSkipped = 4096
)

// newest keeps the last datagrams of a backlog, and hands the others to skim.
type newest struct {
	count, kept int
	skim        Receiver
	ring        [newestDatagrams]struct {
		from   netip.AddrPort
		waited time.Duration
		size   int
		bytes  [bufferBytes]byte
	}
}

var newests = sync.Pool{New: func() any { return new(newest) }}

func (n *newest) keep(from netip.AddrPort, datagram []byte, waited time.Duration) {
	if n.count >= n.kept {
		n.hand(n.count, n.skim)
	}
	slot := &n.ring[n.count%n.kept]
	slot.from, slot.waited, slot.size = from, waited, copy(slot.bytes[:], datagram)
	n.count++
}

func (n *newest) hand(place int, to Receiver) {
	slot := &n.ring[place%n.kept]
	to(slot.from, slot.bytes[:slot.size], slot.waited)
}

// ReceiveFew is Receive for a caller that is short of time. If the first datagram is stale, it delivers only so many of the newest, and skim gets the rest.
// A caller that answered in order would only ever answer those who have given up, and so be asked all the more.
func (s *Socket) ReceiveFew(staleAfter time.Duration, most int, skim, deliver Receiver) {
	var backlog *newest
	s.calls.receive(func(from netip.AddrPort, datagram []byte, waited time.Duration) {
		if backlog == nil && waited >= staleAfter {
			backlog = newests.Get().(*newest)
			backlog.count, backlog.kept, backlog.skim = 0, min(max(most, 1), newestDatagrams), skim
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
	s.calls.receive(backlog.keep, mostSkipped)
	for i := max(backlog.count-backlog.kept, 0); i < backlog.count; i++ {
		backlog.hand(i, deliver)
	}
	backlog.skim = nil
	newests.Put(backlog)
}
