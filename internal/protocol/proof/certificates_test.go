package proof

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAProofWithAWrongNumberDoesNotUseUpTheCertificate(t *testing.T) {
	authority, from := issuer.New("fleet"), netip.MustParseAddrPort("192.0.2.1:7470")
	c, other := Certificates{own: authority.Enroll(1)}, authority.Enroll(2)
	c.Take(from, &wire.Certificate{ID: other.ID, Bytes: other.Chain})
	if _, err := c.KeyOf(other.ID, other.Number+1, from); err == nil {
		t.Error("the wrong number has a key")
	}
	if key, err := c.KeyOf(other.ID, other.Number, from); key != other.Key {
		t.Error(err)
	}
}
