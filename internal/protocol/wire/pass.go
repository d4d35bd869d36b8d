package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Pass shows that whoever made a datagram knows a secret, though anybody can open it. It stands in the place of the boot number.
func Pass(secret Key, header Header, payload []byte) uint64 {
	text := binary.BigEndian.AppendUint64([]byte("fernmoor pass\x00"), uint64(header.Sender))
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(binary.BigEndian.AppendUint32(text, header.Counter))
	mac.Write(payload)
	return binary.BigEndian.Uint64(mac.Sum(nil)) >> (64 - 8*BootBytes)
}

// WithPass has every datagram that is sealed from now on show that.
func (s *Sealer) WithPass(secret Key) *Sealer {
	s.passSecret = &secret
	return s
}
