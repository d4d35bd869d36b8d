// Package leafkey gives a leaf and a host that have certificates a key that only the two of them have.
// A leaf never has the group key, so a change of that costs it nothing, and it can speak only in its own name.
//
// Each side shows a badge: its certificate, and an X25519 key that it has signed. Their agreement is the key.
// A leaf makes a badge for each run. A host's follows from its private key and certificate, so after a restart it needs only
// the leaf's again, and signs nothing.
//
// Badges travel in greetings, which are sealed with a secret that follows from the authority's certificate.
// All these datagrams name another network than the members' do, so that neither is taken for the other.
package leafkey

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// own is one side's badge, and what goes with it. It never changes.
type own struct {
	credentials *credential.Credentials
	network     string
	private     *ecdh.PrivateKey
	badge       wire.Badge
	// tag names that.
	tag uint32
	// greeter seals and opens greetings.
	greeter *wire.Sealer
}

// newOwn takes a leaf's run, which is zero for a host.
func newOwn(credentials *credential.Credentials, boot uint64, seed [32]byte) *own {
	o := &own{credentials: credentials, network: credentials.Trust.Network() + "\x00leaves"}
	o.private, _ = ecdh.X25519().NewPrivateKey(seed[:]) // Any 32 bytes are one.
	o.badge = wire.Badge{Boot: boot, Public: o.private.PublicKey().Bytes()}
	o.badge.Signature = credentials.Sign(o.statement(credentials.ID, &o.badge))
	o.tag = tagOf(o.badge.Public)
	o.greeter = wire.NewSealer(o.network, credentials.Secrets)
	return o
}

// statement is what a badge's signature covers. A host's holds for any run of any leaf.
func (o *own) statement(holder skipplus.ID, m *wire.Badge) credential.Statement {
	content := binary.BigEndian.AppendUint64(nil, uint64(holder))
	if !hostid.Valid(holder) {
		content = binary.BigEndian.AppendUint64(content, m.Boot)
	}
	return credential.Statement{Purpose: "badge", Network: o.network, Content: append(content, m.Public...)}
}

// tagOf names the key of a badge. It is never zero.
func tagOf(public []byte) uint32 {
	sum := sha256.Sum256(public)
	return binary.BigEndian.Uint32(sum[:]) | 1
}

// allPieces says that no chain need be shown.
const allPieces = math.MaxUint16

// show returns the payloads of a greeting: the pieces of the chain that the other lacks, and the badge with what a question says.
func (o *own) show(question wire.Badge, otherHolds uint16) [][]byte {
	var messages []wire.Message
	for i, piece := range proof.PiecesOf(o.credentials.ID, o.credentials.Chain) {
		if otherHolds&(1<<i) == 0 {
			messages = append(messages, piece)
		}
	}
	question.Public, question.Signature = o.badge.Public, o.badge.Signature
	return pack(append(messages, &question)...)
}

// pack returns messages as the fewest payloads.
func pack(messages ...wire.Message) (payloads [][]byte) {
	for _, m := range messages {
		encoded, last := new(wire.Encoder).Append(nil, m), len(payloads)-1
		if last >= 0 && len(payloads[last])+len(encoded) <= session.MaxMessageBytes {
			payloads[last] = append(payloads[last], encoded...)
		} else {
			payloads = append(payloads, encoded)
		}
	}
	return payloads
}

// agree checks another's badge, and returns the key of the two. It knows of no revocation.
func (o *own) agree(self *base.Self, from wire.Pointer, chain []byte, m *wire.Badge) (credential.Holder, wire.Key, bool) {
	holder, err := o.credentials.Trust.Check(from.ID, chain)
	if err != nil || !o.statement(from.ID, m).SignedBy(holder.Key, m.Signature) {
		self.Warn(base.WarnUntrusted, from.Address)
		self.NoteClaim(from, wire.SignUntrusted)
		return holder, wire.Key{}, false
	}
	key, err := o.derive(from.ID, m.Public)
	return holder, key, err == nil
}

// derive binds the key to both ids, since anybody can sign a copy of another's public key.
func (o *own) derive(other skipplus.ID, public []byte) (wire.Key, error) {
	remote, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return wire.Key{}, err
	}
	secret, err := o.private.ECDH(remote)
	if err != nil {
		return wire.Key{}, err
	}
	ids := []skipplus.ID{o.credentials.ID, other}
	slices.Sort(ids)
	key, err := hkdf.Key(sha256.New, secret, nil, "fernmoor leaf key "+ids[0].String()+ids[1].String(), len(wire.Key{}))
	if err != nil {
		return wire.Key{}, err
	}
	return wire.Key(key), nil
}

// sealers are those of the keys that were last used. One takes forty times the memory of its key.
type sealers []*wire.Sealer

func (all sealers) of(network string, key wire.Key) *wire.Sealer {
	kept := &all[binary.BigEndian.Uint32(key[:])%uint32(len(all))]
	if *kept == nil || !(*kept).SealsWith(key) {
		*kept = wire.NewSealer(network, []wire.Key{key})
	}
	return *kept
}

// greeting returns the badge of one, if it has that, and keeps the pieces of a chain as those of its sender.
func greeting(chains *proof.Chains, sender wire.Pointer, payload []byte) (badge *wire.Badge) {
	for message := range new(wire.Decoder).All(payload) {
		switch m := message.(type) {
		case *wire.Certificate:
			m.ID = sender.ID
			chains.Take(sender.Address, m)
		case *wire.Badge:
			badge = m
		}
	}
	return badge
}
