package leaf

import (
	"errors"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxWaiting caps the messages that wait for the budget.
const maxWaiting = 64

// port seals and opens a leaf's datagrams, each of one message, and holds them to the budget.
type port struct {
	self     *base.Self
	sealer   *wire.Sealer
	header   wire.Header
	transmit func(to netip.AddrPort, datagram []byte)
	waiting  []letter
	// recent are the datagrams of the last round, the oldest first.
	recent []sending
	// used is the bytes of this run, both ways and with IP and UDP headers.
	used uint64
	// peak is the most datagrams that it has sent in a round.
	peak int
}

type letter struct {
	to      netip.AddrPort
	payload []byte
	brief   bool
}

type sending struct {
	at    base.Time
	bytes int
}

// newPort counts the first round as spent, since it cannot know what the last run has just sent.
func newPort(self *base.Self, keys []wire.Key, transmit func(netip.AddrPort, []byte)) port {
	p := port{self: self, sealer: wire.NewSealer(self.Network, keys), transmit: transmit}
	p.header.Sender = self.ID
	p.reboot()
	p.recent = []sending{{self.Now, p.roundBytes()}}
	return p
}

// reboot drops what waits, since a host could not open a brief datagram of the new run.
func (p *port) reboot() {
	p.header.Boot, p.waiting = 0, nil
	for p.header.Boot == 0 { // to a host, zero is no run
		p.header.Reboot(&p.self.Random)
	}
}

func (p *port) roundBytes() int { return base.DefaultRoundBytes * p.self.Budget / base.DefaultBudget }

// open returns no message for a datagram that has none to read.
func (p *port) open(source netip.AddrPort, datagram []byte,
	lastHeader func(netip.AddrPort) (wire.Header, bool)) (wire.Header, wire.Message) {
	counters := &p.self.Counters
	p.count(source, datagram)
	counters.ReceivedDatagrams++
	counters.ReceivedBytes += uint64(len(datagram))
	header, payload, err := wire.Header{}, []byte(nil), wire.ErrStale
	if !wire.IsBrief(datagram) {
		header, payload, err = p.sealer.Open(nil, datagram)
	} else if last, ok := lastHeader(source); ok {
		header, payload, err = p.sealer.OpenBrief(nil, datagram, last)
	}
	var message wire.Message
	if err == nil {
		message, _, err = new(wire.Decoder).Next(payload)
	}
	switch {
	case err == nil:
	case errors.Is(err, wire.ErrWrongKey), errors.Is(err, wire.ErrRetiredKey):
		counters.WrongKey++
		p.self.Warn(base.WarnWrongKey, source)
	default:
		counters.Damaged++
	}
	return header, message
}

func (p *port) post(to netip.AddrPort, message wire.Message, brief bool) {
	if len(p.waiting) >= maxWaiting {
		p.self.Counters.Shed++
		return
	}
	p.waiting = append(p.waiting, letter{to, new(wire.Encoder).Append(nil, message), brief})
}

// flush sends what the budget allows, and returns when it allows more, if more is waiting.
func (p *port) flush() base.Time {
	// A datagram leaves a moment after it is metered.
	now, window := p.self.Now, p.self.Round+p.self.Round/50
	for len(p.recent) > 0 && p.recent[0].at+window <= now {
		p.recent = p.recent[1:]
	}
	for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		bytes := len(p.waiting[0].payload) + wire.SealBytes
		for _, sent := range p.recent {
			bytes += sent.bytes
		}
		if len(p.recent) >= p.self.Budget || bytes > p.roundBytes() {
			return p.recent[0].at + window
		}
		p.send(p.waiting[0])
	}
	return base.Never
}

func (p *port) send(l letter) {
	seal := p.sealer.Seal
	if l.brief {
		seal = p.sealer.SealBrief
	}
	p.header.Advance(&p.self.Random)
	datagram := seal(make([]byte, 0, len(l.payload)+wire.SealBytes), p.header, l.payload)
	p.recent = append(p.recent, sending{p.self.Now, len(datagram)})
	p.peak = max(p.peak, len(p.recent))
	p.self.Counters.SentDatagrams++
	p.self.Counters.SentBytes += uint64(len(datagram))
	p.count(l.to, datagram)
	p.transmit(l.to, datagram)
}

func (p *port) count(other netip.AddrPort, datagram []byte) {
	p.used += uint64(len(datagram)) + ipv4Bytes
	if other.Addr().Is6() {
		p.used += ipv6Bytes - ipv4Bytes
	}
}
