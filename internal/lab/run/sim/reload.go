package sim

import (
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
)

// SetProfile replaces the profile of a running gateway of this build, now and for later starts.
func (n *Node) SetProfile(profile []byte) {
	n.Config.Profile = profile
	n.control(func() { n.core.(gateway.Role).SetProfile(n.clock(), profile, 0) })
}

// SetCredentials does so with its credentials.
func (n *Node) SetCredentials(own *credential.Credentials) {
	n.control(func() {
		next := gateway.NewCredentials{Credentials: own}
		binary.LittleEndian.PutUint64(next.Entropy[:], n.random.Uint64())
		if g := n.current(); g != nil {
			held := g.Keyring()
			next.Revocations = keyring.Resorted{Before: held, After: keyring.Recall(own.Trust, n.formerRevokers(own.Trust), held.All(), true)}
		}
		n.Install(own)
		n.core.(gateway.Role).SetCredentials(n.clock(), next)
	})
}
