package node

import (
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MaxKeys is the most keys that a node accepts at once.
const MaxKeys = 8

// CheckKeys reports whether a node would take these keys.
func CheckKeys(keys []wire.Key) error {
	switch {
	case len(keys) == 0:
		return invalid.Errorf("there is no key: make one with 'fernmoor keygen', and give the same to every gateway")
	case len(keys) > MaxKeys:
		return invalid.Errorf("there are %d keys: the most is %d, so remove retired ones", len(keys), MaxKeys)
	case slices.Contains(keys, wire.Key{}):
		return invalid.Errorf("a key is all zeros, which is no secret: make one with 'fernmoor keygen'")
	}
	return nil
}

func checkIdentity(core gateway.Config) error {
	switch own := core.Credentials; {
	case own != nil && own.ID != core.ID:
		return invalid.Errorf("the credentials are for gateway %v, not %v: give this gateway its own, or leave the id out", own.ID, core.ID)
	case own != nil && own.Trust.Network() != core.Network:
		return invalid.Errorf("the credentials are for the network %.80q, not %.80q", own.Trust.Network(), core.Network)
	case own != nil && len(core.Keys) == 0:
		return nil
	}
	return CheckKeys(core.Keys)
}

// SetKeys replaces the keys.
func (n *Node) SetKeys(keys []wire.Key) error {
	if err := CheckKeys(keys); err != nil {
		return err
	}
	keys = slices.Clone(keys)
	n.call(func() {
		n.role.SetKeys(keys)
		n.keeper.SetKeys(keys)
	})
	return nil
}

// KeyFingerprints names the keys in use, the sealing key first.
func (n *Node) KeyFingerprints() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	keys := n.role.Keys()
	fingerprints := make([]string, len(keys))
	for i, key := range keys {
		fingerprints[i] = Fingerprint(key)
	}
	return fingerprints
}

// Fingerprint names a key without giving it away, so that operators can compare gateways.
func Fingerprint(key wire.Key) string { return wire.FormatFingerprint(wire.KeyFingerprint(key)) }
