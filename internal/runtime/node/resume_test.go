package node

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// tap is the only seed of a node, and never answers.
type tap struct {
	*net.UDPConn

	t    *testing.T
	node *Node
	key  wire.Key
}

func newTap(t *testing.T) tap {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	if err != nil {
		t.Fatal(err)
	}
	key := wire.Key(freshEntropy())
	n, err := Start(Config{ID: 1, Listen: "127.0.0.1:0", Keys: []wire.Key{key}, Seeds: []string{conn.LocalAddr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(n.Kill(), conn.Close()) })
	return tap{conn, t, n, key}
}

// next returns a datagram of the node, and its boot number. Other tests' nodes may still knock on this port.
func (p tap) next() (datagram, boot []byte) {
	const bootAt = 12
	datagram = make([]byte, wire.MaxDatagramBytes)
	_ = p.SetReadDeadline(time.Now().Add(time.Minute))
	for {
		size, from, err := p.ReadFromUDPAddrPort(datagram)
		if err != nil {
			p.t.Fatal(err)
		}
		if from == p.node.Address() {
			return datagram[:size], datagram[bootAt : bootAt+wire.BootBytes]
		}
	}
}

// renews reports whether the boot number differs once the node has been made to find something in its next turn.
func (p tap) renews(resume func(*Node)) bool {
	_, before := p.next()
	var sent uint64
	p.node.mu.Lock()
	resume(p.node)
	sent = p.node.core.Status(clock.Now()).Counters.SentDatagrams
	p.node.mu.Unlock()
	for range sent - 1 {
		p.next()
	}
	_, after := p.next()
	return !bytes.Equal(before, after)
}

func TestANodeThatHasMissedTimeSealsWithNewNonces(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*Node){
		"by the steady clock":     func(n *Node) { n.coreDueAt = clock.Now() - safety.LongestStall },
		"by the time of day":      func(n *Node) { n.clockOffset -= time.Minute },
		"by a clock that is back": func(n *Node) { n.clockOffset += time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !newTap(t).renews(resume) {
				t.Error("it goes on with its boot number and counter")
			}
		})
	}
}

// Nothing shows such a resumption, so each copy goes on with the same boot number and counter.
func TestASnapshotThatIsResumedWithItsClocksSealsWithNewNonces(t *testing.T) {
	t.Parallel()
	p := newTap(t)
	sealer := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{p.key})
	datagram, _ := p.next()
	header, payload, err := sealer.Open(nil, datagram)
	if err != nil {
		t.Fatal(err)
	}
	ofCopy := sealer.Seal(nil, header, append(payload, 0))
	const tagBytes = 16
	const sealedAt = wire.SealBytes - tagBytes
	if bytes.HasPrefix(ofCopy[sealedAt:], datagram[sealedAt:][:len(payload)]) {
		t.Error("a copy that says more under the same header uses the same key stream")
	}
}

func TestADatagramCountsOnlyOnceFromOneSource(t *testing.T) {
	t.Parallel()
	p := newTap(t)
	datagram, _ := p.next()
	for range 2 {
		if _, err := p.WriteToUDPAddrPort(datagram, p.node.Address()); err != nil {
			t.Fatal(err)
		}
	}
	counters := p.node.Status().Counters
	for end := time.Now().Add(time.Minute); counters.ReceivedDatagrams < 2 && time.Now().Before(end); counters = p.node.Status().Counters {
		time.Sleep(time.Millisecond)
	}
	if counters.Stale != 1 {
		t.Errorf("%d of two copies were dropped", counters.Stale)
	}
	seen := new(transport.Replays)
	if seen.Repeated(netip.MustParseAddrPort("127.0.0.1:1"), datagram) || seen.Repeated(netip.MustParseAddrPort("127.0.0.1:2"), datagram) {
		t.Error("a copy from elsewhere shuts out the real one")
	}
}
