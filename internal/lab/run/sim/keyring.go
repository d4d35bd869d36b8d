package sim

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Revoke hands the gateway revocations, as the command does.
func (n *Node) Revoke(entries ...register.Entry) {
	n.control(func() { n.current().Revoke(n.clock(), entries...) })
}

// Keyring returns the revocations of a running gateway, and the keys that it accepts.
func (n *Node) Keyring() (register.Table, []wire.Key) {
	return n.current().Keyring().Revocations, n.current().Keys()
}

// saveKeyring does as the agent: the disk loses no revocation, and gives back those that memory has lost.
func (n *Node) saveKeyring() {
	g, stored := n.current(), n.disk.keyring.Revocations
	if n.disk.keyringDue = false; g == nil || n.Config.Credentials == nil {
		return
	}
	g.Revoke(n.clock(), slices.Collect(stored.Since(g.Keyring().Revocations))...)
	merged, _ := stored.With(g.Keyring().Revocations.All())
	n.disk.keyring = gateway.Keyring{Revocations: merged, Key: g.Keyring().Key}
}
