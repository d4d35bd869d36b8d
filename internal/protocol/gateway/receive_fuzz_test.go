package gateway_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// FuzzReceive hands a gateway any bytes: as a datagram, and as the messages of one that a neighbor or a stranger
// has sealed. Whatever they say, every gateway keeps to its budget and its caps, and answers each request once and in time.
func FuzzReceive(f *testing.F) { fuzzReceive(f, false) }

// FuzzCertified also has the bytes sealed under the public key.
func FuzzCertified(f *testing.F) { fuzzReceive(f, true) }

func fuzzReceive(f *testing.F, certified bool) {
	sample := newTrio(f, certified)
	sample.ask()
	sample.members[2].Leave(sample.now)
	sample.run(time.Second)
	for i, payload := range sample.payloads {
		f.Add(payload, uint8(i))
	}
	f.Fuzz(func(t *testing.T, payload []byte, sender uint8) {
		tr := newTrio(t, certified)
		header, from := wire.Header{Sender: skipplus.ID(sender), Boot: 1, Counter: 1}, coretest.Peer(skipplus.ID(sender))
		if i := int(sender % 4); i < len(tr.members) {
			header, from = tr.members[i].header, tr.members[i].Pointer
			header.Counter++
		}
		tr.ask()
		target := tr.members[1]
		target.Receive(tr.now, from.Address, slices.Clone(payload))
		target.Receive(tr.now, from.Address, tr.sealer.Seal(nil, header, payload[:min(len(payload), wire.MaxPayloadBytes)]))
		target.Receive(tr.now, from.Address, wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}}).Seal(nil, header, payload[:min(len(payload), wire.MaxPayloadBytes)]))
		target.wakeAt = tr.now
		tr.run(trioTimeout + time.Second)
		for _, m := range tr.members {
			status := m.Status(tr.now)
			sorted := slices.IsSortedFunc(status.Neighbors, func(a, b gateway.Neighbor) int { return cmp.Compare(a.ID, b.ID) })
			if !sorted || status.Peak > gateway.DefaultBudget || len(status.Neighbors)+status.Temporary > gateway.MaxPointers || m.open != 0 {
				t.Errorf("%d requests are open, in %+v", m.open, status)
			}
		}
	})
}

const trioTimeout = time.Second

// trio is three joined gateways on a network without loss.
type trio struct {
	testing.TB
	now     base.Time
	sealer  *wire.Sealer
	keys    []wire.Key
	members []*member
	flying  []func()
	// payloads has one sample of each sequence of kinds of message that was sent.
	payloads [][]byte
	kinds    map[string]bool
}

type member struct {
	*gateway.Gateway
	wire.Pointer
	trio   *trio
	wakeAt base.Time
	// header is that of its last datagram.
	header wire.Header
	open   int
}

func newTrio(t testing.TB, certified bool) *trio {
	keys, authority := []wire.Key{{1}}, issuer.New("fleet")
	tr := &trio{TB: t, sealer: wire.NewSealer(skipplus.DefaultNetwork, keys), kinds: map[string]bool{}}
	for _, id := range []skipplus.ID{1000, 2000, 3000} {
		m := &member{Pointer: coretest.Peer(id), trio: tr}
		config := gateway.Config{
			ID: id, Network: skipplus.DefaultNetwork, Address: m.Address, Keys: keys, Seeds: []netip.AddrPort{coretest.Peer(1000).Address},
			Round: gateway.DefaultRound, Budget: gateway.DefaultBudget, Entropy: [32]byte{byte(id)},
		}
		if certified {
			config.Keys, config.Credentials = nil, authority.Enroll(id)
		}
		m.Gateway = gateway.New(0, config, m)
		tr.members = append(tr.members, m)
	}
	if tr.run(10 * time.Second); !tr.members[1].Status(tr.now).Joined {
		t.Fatal("the gateways have not joined")
	}
	return tr
}

// ask starts a lookup of a neighbor, one of an absent id and a range, at each gateway.
func (tr *trio) ask() {
	for _, m := range tr.members {
		m.open, m.wakeAt = m.open+3, tr.now
		m.Lookup(tr.now, search.LookupRequest{ID: 3000, Timeout: trioTimeout, Trace: true})
		m.Lookup(tr.now, search.LookupRequest{ID: 2500, Timeout: trioTimeout})
		m.Range(tr.now, search.RangeRequest{Range: skipplus.Range{To: skipplus.MaxID}, Limit: 10, Timeout: trioTimeout})
	}
}

func (tr *trio) run(period base.Time) {
	for end := tr.now + period; tr.now < end; tr.now += 10 * time.Millisecond {
		arriving := tr.flying
		tr.flying = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, m := range tr.members {
			if m.wakeAt <= tr.now {
				m.wakeAt = m.Advance(tr.now)
			}
		}
	}
}

func (m *member) Send(to netip.AddrPort, datagram []byte) {
	tr := m.trio
	if keys := m.Keys(); !slices.Equal(keys, tr.keys) {
		tr.keys = keys
		tr.sealer.SetKeys(append(slices.Clone(keys), wire.Key{}))
	}
	header, payload, err := tr.sealer.Open(nil, datagram)
	if wire.IsBrief(datagram) {
		header, payload, err = tr.sealer.OpenBrief(nil, datagram, m.header)
	}
	kinds := ""
	for rest, decoder := payload, new(wire.Decoder); err == nil && len(rest) > 0; {
		var message wire.Message
		message, rest, err = decoder.Next(rest)
		kinds += fmt.Sprintf("%T", message)
	}
	if m.header = header; err != nil {
		tr.Fatalf("%d sent %x: %v", m.ID, datagram, err)
	}
	if !tr.kinds[kinds] {
		tr.kinds[kinds], tr.payloads = true, append(tr.payloads, payload)
	}
	if i := slices.IndexFunc(tr.members, func(other *member) bool { return other.Address == to }); i >= 0 {
		receiver, bytes := tr.members[i], slices.Clone(datagram)
		tr.flying = append(tr.flying, func() {
			receiver.Receive(tr.now, m.Address, bytes)
			receiver.wakeAt = tr.now
		})
	}
}

func (m *member) Answer(search.Answer) { m.open-- }

func (*member) Notice(base.Event) {}
