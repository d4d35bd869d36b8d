package sim

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Revoke hands the gateway revocations, as the command does.
func (n *Node) Revoke(entries ...register.Entry) {
	n.control(func() { n.current().Revoke(n.clock(), entries...) })
}

// Keyring returns the revocations of a running gateway, and the keys that it accepts.
func (n *Node) Keyring() (register.Table, []wire.Key) {
	return n.current().Keyring().All(), n.current().Keys()
}

// saveKeyring does as the agent: the disk loses no revocation, and gives back those that memory has lost.
func (n *Node) saveKeyring() {
	g := n.current()
	if n.disk.keyringDue = false; g == nil || n.Config.Credentials == nil {
		return
	}
	g.Revoke(n.clock(), slices.Collect(n.disk.keyring.All().Since(g.Keyring().All()))...)
	held := g.Keyring()
	n.disk.keyring = gateway.Keyring{Revocations: held.Revocations.Mended(), Aside: held.Aside.Mended(), Key: held.Key, Exposed: held.Exposed}
	n.disk.keyring.Inherited = held.Inherited.Mended()
}

// Install gives a gateway that is off other credentials, by which its disk is judged as the agent judges it.
func (n *Node) Install(own *credential.Credentials) {
	saved := keyring.Recall(own.Trust, n.formerRevokers(own.Trust), n.disk.keyring.All(), true)
	saved.Key = n.disk.keyring.Key
	before := n.Config.Credentials
	saved.Exposed = n.disk.keyring.Exposed || before != nil && own.Trust.Drops(before.Trust.Roots())
	if before == nil || before.Number != own.Number {
		saved.Key = keyring.Key{}
	}
	n.Config.Credentials, n.disk.keyring = own, saved
}

func (n *Node) formerRevokers(trust *credential.Trust) (former []credential.Signer) {
	if n.Config.Credentials == nil {
		return nil
	}
	for _, revoker := range n.Config.Credentials.Trust.Revokers() {
		if signer, vouched := trust.Vouches(revoker); vouched {
			former = append(former, signer)
		}
	}
	return former
}
