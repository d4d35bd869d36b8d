package leaf

import (
	"cmp"
	"errors"
	"math"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxWaiting caps the messages that wait for the budget.
const maxWaiting = 64

// port seals and opens a leaf's datagrams, each of one message, and holds them to the budget.
type port struct {
	self *base.Self
	// sealer is that of a key file, and keys go with a certificate. Either may be nil.
	sealer *wire.Sealer
	keys   *leafkey.Hosts
	// keyFileEnded: a host has shown that the fleet has left its key file.
	keyFileEnded bool
	header       wire.Header
	transmit     func(to netip.AddrPort, datagram []byte)
	waiting      []letter
	// ticks are the last that went to each site.
	ticks [hostid.Sites]tick
	// recent are the datagrams of the last round, the oldest first.
	recent []sending
	// used is the bytes of this run, both ways and with IP and UDP headers.
	used uint64
	// peak is the most datagrams that it has sent in a round.
	peak int
}

type letter struct {
	to      netip.AddrPort
	sealer  *wire.Sealer
	payload []byte
	brief   bool
	// tick, unless it has no host, takes the place of the payload.
	tick tick
}

// tick is a try of a renewal that has nothing new to say. Its header is filled in as it leaves.
type tick struct {
	wire.Tick
	host skipplus.ID
	turn uint8
}

type sending struct {
	at    base.Time
	bytes int
}

// newPort counts the first round as spent, since it cannot know what the last run has just sent.
func newPort(self *base.Self, keys []wire.Key, transmit func(netip.AddrPort, []byte)) port {
	p := port{self: self, transmit: transmit}
	p.setKeys(keys)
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

// renew keeps the low bits of the boot number, which are all that watches give, since this is no restart.
func (p *port) renew() {
	last := p.header.Boot
	for p.header.Boot == last {
		p.reboot()
		p.header.Boot = p.header.Boot&^math.MaxUint32 | last&math.MaxUint32
	}
}

func (p *port) roundBytes() int { return base.DefaultRoundBytes * p.self.Budget / base.DefaultBudget }

func (p *port) setKeys(keys []wire.Key) {
	switch {
	case len(keys) == 0 || p.keyFileEnded:
		p.sealer = nil
	case p.sealer == nil:
		p.sealer = wire.NewSealer(p.self.Network, keys)
	default:
		p.sealer.SetKeys(keys)
	}
}

func (p *port) endKeyFile() { p.sealer, p.keyFileEnded = nil, true }

// sealerFor prefers a host's own key to the key file. It returns nil if there is neither.
func (p *port) sealerFor(host wire.Pointer) *wire.Sealer {
	if p.keys == nil {
		return p.sealer
	}
	return cmp.Or(p.keys.SealerFor(host), p.sealer)
}

// allowKeyFile is for a host that has long been silent, and may have lost its certificate.
func (p *port) allowKeyFile(host skipplus.ID) {
	if p.keys != nil && p.sealer != nil {
		p.keys.Forget(host)
	}
}

// lastHeaders returns that of the last datagram from a host's address.
type lastHeaders func(netip.AddrPort) (wire.Header, bool)

// open returns no message for a greeting, or a datagram that has none to read.
func (p *port) open(source netip.AddrPort, datagram []byte, last lastHeaders) (leafkey.Opened, wire.Message) {
	counters := &p.self.Counters
	p.countReceived(source, datagram)
	opened, err := p.unseal(source, datagram, last)
	var message wire.Message
	if err == nil && opened.Payload != nil {
		message, _, err = new(wire.Decoder).Next(opened.Payload)
	}
	switch {
	case err == nil:
		return opened, message
	case errors.Is(err, leafkey.ErrUntrusted):
		counters.WrongKey++
		p.self.Warn(base.WarnUntrusted, source)
	case errors.Is(err, wire.ErrWrongKey), errors.Is(err, wire.ErrRetiredKey):
		counters.WrongKey++
		p.self.Warn(base.WarnWrongKey, source)
	default:
		counters.Damaged++
	}
	return leafkey.Opened{}, nil
}

func (p *port) unseal(source netip.AddrPort, datagram []byte, last lastHeaders) (opened leafkey.Opened, err error) {
	if wire.IsBrief(datagram) {
		header, known := last(source)
		sealer := p.sealerFor(wire.Pointer{ID: header.Sender})
		if !known || sealer == nil {
			return opened, wire.ErrStale
		}
		opened.Header, opened.Payload, err = sealer.OpenBrief(nil, datagram, header)
		return opened, err
	}
	if p.keys != nil {
		if opened, err = p.keys.Open(source, datagram); !errors.Is(err, wire.ErrForeign) || p.sealer == nil {
			return opened, err
		}
	}
	opened.Header, opened.Payload, err = p.sealer.Open(nil, datagram)
	if err == nil && p.sealerFor(wire.Pointer{ID: opened.Sender}) != p.sealer {
		err = wire.ErrStale // Whoever has the file could speak for a host that has shown a certificate.
	}
	return opened, err
}

// post drops a message for a host that there is no key for yet.
func (p *port) post(to wire.Pointer, message wire.Message, brief bool) {
	if sealer := p.sealerFor(to); sealer != nil {
		p.enqueue(letter{to: to.Address, sealer: sealer, payload: new(wire.Encoder).Append(nil, message), brief: brief})
	}
}

func (p *port) postTick(to wire.Pointer, turn uint8, paired bool) {
	if sealer := p.sealerFor(to); sealer != nil {
		p.enqueue(letter{to: to.Address, sealer: sealer, tick: tick{wire.Tick{Paired: paired}, to.ID, turn}})
	}
}

// openTock returns the tick that a datagram answers, which has no host if there is none.
func (p *port) openTock(source netip.AddrPort, datagram []byte) (tick, wire.Tock) {
	p.countReceived(source, datagram)
	for _, sent := range p.ticks {
		sealer := p.sealerFor(wire.Pointer{ID: sent.host})
		if sealer == nil {
			continue
		}
		if tock, ok := sealer.OpenTock(datagram, sent.Header); ok {
			return sent, tock
		}
	}
	p.self.Counters.Stale++
	return tick{}, wire.Tock{}
}

func (p *port) countReceived(source netip.AddrPort, datagram []byte) {
	p.count(source, datagram)
	p.self.Counters.ReceivedDatagrams++
	p.self.Counters.ReceivedBytes += uint64(len(datagram))
}

func (p *port) postSealed(to netip.AddrPort, sealer *wire.Sealer, payload []byte) {
	p.enqueue(letter{to: to, sealer: sealer, payload: payload})
}

func (p *port) enqueue(l letter) {
	if len(p.waiting) >= maxWaiting {
		p.self.Counters.Shed++
		return
	}
	p.waiting = append(p.waiting, l)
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

func (p *port) seal(l letter) []byte {
	p.header.Advance(&p.self.Random)
	buffer := make([]byte, 0, len(l.payload)+wire.SealBytes)
	switch {
	case l.tick.host != 0:
		l.tick.Header = p.header
		p.ticks[hostid.Site(l.tick.host)] = l.tick
		return l.sealer.SealTick(l.tick.Tick)
	case l.brief:
		return l.sealer.SealBrief(buffer, p.header, l.payload)
	}
	return l.sealer.Seal(buffer, p.header, l.payload)
}

func (p *port) send(l letter) {
	datagram := p.seal(l)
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
