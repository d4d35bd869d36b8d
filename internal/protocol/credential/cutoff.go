package credential

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"math"
	"math/big"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Second is a Unix time by the clock of the machine that enrolls or revokes. No gateway compares it with its own.
type Second uint32

// undatable is when a utility's own CA has issued a certificate, so that no cutoff ends it.
const undatable Second = math.MaxUint32

// A serial number is dated(3) second(37) random(24). Those of releases before 0.7.0 begin with other bits.
const (
	datedMark, datedAt = 1, 61
	serialRandomBits   = 24
)

// Serial makes a serial number. It always takes eight bytes.
func Serial(issued Second, random uint32) *big.Int {
	const randomMask = 1<<serialRandomBits - 1
	return new(big.Int).SetUint64(datedMark<<datedAt | uint64(issued)<<serialRandomBits | uint64(random)&randomMask)
}

// IssuedAt reads a serial number. It takes one with no date for the earliest.
func IssuedAt(serial uint64) Second {
	if serial>>datedAt != datedMark {
		return 0
	}
	return Second(serial >> serialRandomBits)
}

func issuedAtOf(c *x509.Certificate) Second {
	if !c.NotBefore.Equal(firstDay) || !c.NotAfter.Equal(lastDay) {
		return undatable
	}
	return IssuedAt(c.SerialNumber.Uint64())
}

// A Cutoff ends all certificates of an id that were issued before some second, whichever copy of the authority did that.
//
// It travels as the revocations of two numbers, so every release checks, stores and passes it on, and keys follow it.
// The first can be found from the id, and has the second. The other is a hash that says which id is meant:
//
//	ffff(16) hash of the id(16) second(32)
//	ffff(16) hash of id and second(48)
type Cutoff struct {
	ID     skipplus.ID
	Before Second
}

// FirstOfCutoffs is the lowest of their numbers.
const FirstOfCutoffs Number = 0xffff << 48

// OfCutoff reports whether a number is kept for those. One in 65,536 of other issuers' certificates has such a one too.
func (n Number) OfCutoff() bool { return n >= FirstOfCutoffs }

// Numbers returns those that are revoked for it.
func (c Cutoff) Numbers() [2]Number {
	text := binary.BigEndian.AppendUint64([]byte("fernmoor cutoff\x00"), uint64(c.ID))
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(text, uint32(c.Before)))
	return [2]Number{Number(CutoffsOf(c.ID).From) | Number(c.Before), FirstOfCutoffs | Number(binary.BigEndian.Uint64(sum[:]))}
}

// CutoffsOf returns the range that has the first number of each cutoff of an id, and some of others.
func CutoffsOf(id skipplus.ID) skipplus.Range {
	const golden = 0x9e3779b97f4a7c15
	hash := (id ^ id>>32) * golden >> 48
	first := skipplus.ID(FirstOfCutoffs) | hash<<32
	return skipplus.Range{From: first, To: first | math.MaxUint32}
}
