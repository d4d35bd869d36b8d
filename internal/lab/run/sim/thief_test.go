package sim

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The two highest ranks of a group key.
const rankEstablished, rankFiled = 2, 3

// handedKey is a group key as a Handout has it. Place 0 is the key that seals, and 1 the next.
type handedKey struct {
	Secret               wire.Key
	Set                  uint64
	Count                uint32
	Rank, Place, Seconds uint8
}

func digestOfRevoked(numbers ...credential.Number) uint64 {
	text, _ := binary.Append(nil, binary.BigEndian, numbers)
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])
}

// handOut has a gateway greet the holder of another's credentials, who answers with keys of its own choosing. Neither holds a revocation.
func (f fleet) handOut(stolen, dupe *Node, keys ...handedKey) {
	f.t.Helper()
	public, own, encoder := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}}), stolen.Config.Credentials, new(wire.Encoder)
	header := wire.Header{Sender: own.ID, Boot: 1}
	var hello []byte
	dupe.OnSend = func(to netip.AddrPort, datagram []byte) {
		_, payload, _ := public.Open(nil, datagram)
		for message := range new(wire.Decoder).All(payload) {
			if m, ok := message.(*wire.Keying); ok && m.Step == wire.Hello && to == stolen.Address() {
				hello = slices.Clone(m.Content)
			}
		}
	}
	dupe.Inject(stolen.Address(), wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{9}}).Seal(nil, header, encoder.Append(nil, &wire.Heard{})))
	if !f.RunUntil(time.Second, func() bool { return hello != nil }) {
		f.t.Fatal("no Hello has come")
	}
	plain, _ := binary.Append(nil, binary.BigEndian, keys)
	to, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(hello)
	f.must(err)
	sealed, err := hpke.Seal(to, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte("fernmoor handout\x00"+skipplus.DefaultNetwork), plain)
	f.must(err)
	m := &wire.Keying{
		Step: wire.Handout, Key: wire.KeyName{Set: digestOfRevoked(), Rank: keys[len(keys)-1].Rank, ID: 1}, Set: digestOfRevoked(),
		Sender: own.ID, Number: uint64(own.Number), Content: sealed, Lenient: true, Signature: hello,
	}
	m.Signature = own.Sign(credential.Statement{Purpose: "keying", Network: skipplus.DefaultNetwork, Content: encoder.Append(nil, m)})
	header.Counter++
	dupe.Inject(stolen.Address(), public.Seal(nil, header, encoder.Append(encoder.Append(nil, &wire.Certificate{ID: own.ID, Bytes: own.Chain}), m)))
}

func TestARevokedGatewayCannotPlantAKeyThroughANewcomer(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	stolen, newcomer := nodes[5], nodes[12]
	number, planted, bait := stolen.Config.Credentials.Number, wire.Key{1}, wire.Key{2}
	f.revoke(nodes[0], stolen)
	f.mustShutOut(allBut(nodes, stolen), keysOf(stolen), stolen)
	stolen.PowerCut()
	newcomer.PowerCut()
	newcomer.SetDisk(nil)
	heal := f.Partition([]*Node{newcomer})
	newcomer.Start(nodes[0].Address())
	f.RunFor(100 * time.Millisecond)
	f.handOut(stolen, newcomer,
		handedKey{Secret: planted, Set: digestOfRevoked(number), Count: 1, Rank: rankFiled},
		handedKey{Secret: bait, Set: digestOfRevoked(), Rank: rankEstablished, Place: 1, Seconds: 12})
	heal()
	f.RunFor(2 * time.Minute)
	f.mustJoin(newcomer)
	if duped := slices.DeleteFunc(f.Up(), func(n *Node) bool { return !slices.Contains(keysOf(n), planted) }); len(duped) > 0 {
		t.Errorf("%d of %d gateways accept the key that the revoked one chose", len(duped), len(f.Up()))
	}
}

// Only the one that the thief has told itself warns, and none holds that against its revocation.
func TestAMemberCannotMakeAFleetBelieveInAKeyFile(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	f.handOut(nodes[5], nodes[12], handedKey{Secret: wire.Key{1}, Set: digestOfRevoked(), Rank: rankFiled})
	f.RunFor(time.Minute)
	revocation := []register.Entry{{Key: skipplus.ID(nodes[5].Config.Credentials.Number)}}
	for _, n := range nodes {
		if use := n.current().KeyFileUse(revocation); use.State == keyring.KeyFileShown {
			t.Errorf("%v would refuse the revocation on the word of %v", n.ID(), use.By)
		}
		if warns := slices.Contains(n.Status().Warnings, base.Warning{Code: base.WarnFleetKey}); warns != (n == nodes[12]) {
			t.Errorf("%v warns of a key file: %v", n.ID(), warns)
		}
	}
}

func TestARetirementByAMemberCanBeUndone(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	nodes[5].WriteRetirements(register.Entry{Key: nodes[10].ID(), Version: math.MaxUint64})
	f.RunFor(10 * time.Second)
	f.revoke(nodes[0], nodes[5])
	f.RunFor(5 * time.Minute)
	if register.IsRetired(nodes[0].Retirements().Get(nodes[10].ID()).Version) {
		t.Error("a running gateway stays retired")
	}
}

func TestARepeatedAddressUndoesNoRetirement(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	m := &forger{fleet: f, own: nodes[2], dupe: nodes[9], victim: nodes[10], sealer: wire.NewSealer(skipplus.DefaultNetwork, keysOf(nodes[2]))}
	id := m.victim.ID()
	f.mustFind(m.dupe, m.victim)
	m.darken()
	m.dupe.WriteRetirements(register.Retirement(id, register.Reversed(0), 1))
	f.RunFor(time.Minute)
	if !register.IsRetired(nodes[0].Retirements().Get(id).Version) {
		t.Fatal("it is not retired")
	}
	m.dupe.Ask(f.Now()+time.Millisecond, LookupCall(id))
	m.answer(10*time.Second, func(message wire.Message) wire.Message {
		if q, ok := message.(*wire.Query); ok && q.Subject == id {
			return &wire.Report{Ticket: q.Ticket, Range: skipplus.Only(id), Living: []wire.Pointer{m.victim.Pointer()}}
		}
		return nil
	})
	if !register.IsRetired(nodes[0].Retirements().Get(id).Version) {
		t.Error("a gateway that has not run is no longer retired")
	}
}

func TestAMemberCannotWriteAnUndoing(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	retired := register.Retirement(nodes[10].ID(), register.Reversed(0), 1)
	nodes[10].PowerCut()
	f.RunFor(time.Minute)
	nodes[0].WriteRetirements(retired)
	f.RunFor(10 * time.Second)
	nodes[5].WriteRetirements(register.Entry{Key: retired.Key, Version: register.Reversed(retired.Version)})
	f.RunFor(10 * time.Second)
	var shown error
	if !register.IsRetired(nodes[0].Retirements().Get(retired.Key).Version) {
		shown = errors.New("a gateway that has not run is no longer retired")
	}
	knownbug.Always(t, "n-retirements-need-no-proof", shown)
}

func TestARevokedMemberHasUsedUpNobodysVersions(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	stolen, center, id := nodes[5], nodes[0], nodes[10].ID()
	nodes[10].PowerCut()
	for _, version := range []uint64{register.Ceiling(0), register.Ceiling(1), math.MaxUint64 - 1} {
		stolen.WriteRetirements(register.Entry{Key: id, Version: version})
		f.RunFor(10 * time.Second)
	}
	f.revoke(center, stolen)
	f.RunFor(time.Minute)
	center.WriteRetirements(register.Retirement(id, register.Reversed(center.Retirements().Get(id).Version), 1))
	f.mustAll(allBut(f.Up(), stolen), f.Now(), 10*time.Second, "holds the retirement", func(n *Node) bool { return register.IsRetired(n.Retirements().Get(id).Version) })
}

func TestAReturnUndoesARetirementWithCertificates(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	back := nodes[10]
	retired := func(n *Node) bool { return register.IsRetired(n.Retirements().Get(back.ID()).Version) }
	back.PowerCut()
	f.RunFor(time.Minute)
	nodes[0].WriteRetirements(register.Retirement(back.ID(), register.Reversed(0), 1))
	f.mustAll(f.Up(), f.Now(), 10*time.Second, "holds the retirement", retired)
	back.Start(nodes[0].Address())
	f.mustAll(nodes, f.Now(), 10*time.Second, "has it undone", func(n *Node) bool { return !retired(n) })
}
