package credential

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A revocation is an entry of a register. Its key is a certificate's number, and its note a signature.
// Every version revokes. A higher one only replaces the signature, as when the authority has a new key.
//
// A handover is a revocation of no certificate. By it a signer takes over from all that the trusted list has after it.
const (
	// HandoverVersion outweighs all that a handover sets aside, so that a copy which lacks it is the one that fetches.
	HandoverVersion = 1 << 32
	// ForcedHandoverVersion also says that gateways which do not trust the signer may be shut out.
	ForcedHandoverVersion = HandoverVersion + 1
	// ForcedFleetKeyVersion says the same in the end of a key file, if no authority is being replaced.
	ForcedFleetKeyVersion = 2
	// MaxVersion is more than renewals can reach. Only a stolen authority signs a higher one.
	MaxVersion = 2 * HandoverVersion
)

// Signer is a key that may revoke.
type Signer PublicKey

// Handover is the number of the signer's handover.
func (s Signer) Handover() Number {
	sum := sha256.Sum256([]byte("fernmoor handover\x00" + s))
	return max(Number(binary.BigEndian.Uint64(sum[:])), FleetKey+1)
}

// Lapse is the number of the entry that says how many revocations the signer has not renewed. Its version is so much above a handover's.
func (s Signer) Lapse() Number { return ("lapse" + s).Handover() }

// LeftToLapse reads that entry, or none.
func LeftToLapse(e wire.Entry) int {
	return int(min(max(e.Version, HandoverVersion)-HandoverVersion, math.MaxInt32))
}

// Tag names the signer to other gateways.
func (s Signer) Tag() uint32 { return uint32(s.Handover()) }

func (t *Trust) revocation(e wire.Entry) Statement {
	return Statement{"revocation", t.network, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(e.Key)), e.Version)}
}

// Revoke signs a revocation. Versions count from 1.
func (t *Trust) Revoke(number Number, version uint64, key crypto.Signer) wire.Entry {
	e := wire.Entry{Key: skipplus.ID(number), Version: version}
	e.Note = wire.Note(t.revocation(e).Sign(key))
	return e
}

// Signed reports whether a revocation is a signer's, be that trusted or not.
func (t *Trust) Signed(e wire.Entry, by Signer) bool {
	return e.Version > 0 && t.revocation(e).SignedBy(PublicKey(by), []byte(e.Note))
}

// Admits reports whether a revocation is signed by one who may.
func (t *Trust) Admits(e wire.Entry) bool { return t.SignerOf(e) != "" }

// SignerOf returns the trusted signer of a revocation, or none. Nobody may sign the handover of one that replaces it.
func (t *Trust) SignerOf(e wire.Entry) Signer {
	if t.traced != nil {
		if known, found := t.traced.Load(e); found {
			return known.(Signer)
		}
	}
	for _, s := range t.signers {
		if t.Signed(e, s) {
			if t.traced != nil {
				t.traced.Store(e, s)
			}
			return s
		}
		if s.Handover() == Number(e.Key) || s.Lapse() == Number(e.Key) {
			break
		}
	}
	return ""
}

// Memo is a map that all users of a [Trust] may share.
type Memo interface {
	Load(key any) (value any, found bool)
	Store(key, value any)
}

// Remember comes before any other use. Each revocation is then checked only once, so that a handover sorts them quickly.
func (t *Trust) Remember(memo Memo) { t.traced = memo }

// Changing reports whether more than one of the network's own authorities is trusted, as while one is being replaced.
func (t *Trust) Changing() bool { return t.changing }

// Tags names the trusted signers.
func (t *Trust) Tags() (tags []uint32) {
	for _, s := range t.signers {
		tags = append(tags, s.Tag())
	}
	return tags
}

// OfCertificate reports whether a number is neither the key file's, nor a trusted signer's handover or lapse.
func (t *Trust) OfCertificate(number Number) bool {
	isSigners := func(s Signer) bool { return number == s.Handover() || number == s.Lapse() }
	return number != FleetKey && !slices.ContainsFunc(t.signers, isSigners)
}

// InCharge returns the signers that no handover in a register has replaced, and whether it has a handover.
func (t *Trust) InCharge(get func(skipplus.ID) wire.Entry) (signers []Signer, handedOver bool) {
	for i, s := range t.signers {
		if get(skipplus.ID(s.Handover())).Version > 0 {
			return t.signers[:i+1], true
		}
	}
	return t.signers, false
}

// Revokers returns the certificates of the trusted [RevokerName]s.
func (t *Trust) Revokers() []*x509.Certificate { return t.revokers }

// Vouches returns the signer of a revoker's certificate that a trusted CA has issued, whether or not that is listed itself.
func (t *Trust) Vouches(revoker *x509.Certificate) (Signer, bool) {
	key, err := PublicKeyOf(revoker.PublicKey)
	return Signer(key), err == nil && t.checkRevoker(revoker) == nil
}
