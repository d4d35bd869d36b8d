package gateway

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Defaults and limits of the settings and requests that a driver passes in.
const (
	DefaultRound      = base.DefaultRound
	DefaultBudget     = base.DefaultBudget
	MinBudget         = base.MinBudget
	DefaultRoundBytes = base.DefaultRoundBytes
	MaxBudget         = 65536
	MaxRate           = pacer.MaxRate

	DefaultTimeout = 3 * time.Second
	MaxTimeout     = search.MaxTimeout
	DefaultLimit   = 256
	MaxLimit       = search.MaxLimit

	// MaxPointers caps the table of stable and temporary pointers on insertion.
	MaxPointers = 2048
	// MaxFleet is the largest size that may be stated or remembered.
	MaxFleet = 10_000_000
)

// Config is all that a gateway knows when it starts. The driver validates it.
type Config struct {
	ID      skipplus.ID
	Network string
	// Address is where the gateway listens. It may be unspecified (0.0.0.0):
	// the gateway learns its address from its peers, also when it changes.
	Address netip.AddrPort
	// Advertise, if valid, is the only address that peers may use.
	Advertise netip.AddrPort
	// Machine, if set, says which addresses may be the gateway's. Without it, any peer is believed.
	Machine session.Machine
	// Housemates are all the gateways of this process, in id order, if it has several. Hearing those is no sign of a working link.
	Housemates []skipplus.ID
	// Steady says that the machine keeps its next hop's link-layer address through a lost carrier, and that the driver confirms it, or that it needs none.
	// Verdicts on this gateway then allow nothing for ARP at its end.
	Steady bool
	// Keys are all accepted, and the first one seals. There must be at least one, unless there are Credentials.
	Keys []wire.Key
	// Credentials, if set, are for ID in Network. With Keys as well, gateways that have only those are admitted until the first revocation.
	Credentials *credential.Credentials
	// Keyring is what Gateway.Keyring returned in an earlier run.
	Keyring Keyring
	// Checked is what Gateway.Checked returned then.
	Checked proof.Checked
	// Checker, if set, checks signatures beside the core, and gives them back by Gateway.Conclude.
	Checker proof.Checker
	// Seeds are tried until the gateway is in, and slowly ever after.
	Seeds []netip.AddrPort
	// SeedNames has, for each seed that was given as a name, those of Seeds that it stands for.
	SeedNames [][]netip.AddrPort
	// Remembered and Heard are what Gateway.Remembered and Gateway.Heard returned in an earlier run.
	Remembered, Heard []wire.Pointer
	// Fleet is what Gateway.Fleet returned then. ExpectGateways, unless zero, states the fleet's size instead.
	Fleet          FleetMemory
	ExpectGateways int
	// Roster is what Gateway.Roster returned then.
	Roster Roster
	// Retirements is what Gateway.Retirements returned then.
	Retirements register.Table
	// Witnessed is what Gateway.Witnessed returned then.
	Witnessed register.Witnessed
	// LeafList is what Gateway.LeafList returned then.
	LeafList LeafList
	// Host, if set, makes the gateway a host of leaves. Its id must be valid for one.
	Host *host.Config
	// Leaf is for NewLeaf, which also needs a Machine.
	Leaf *leaf.Settings
	// Center says that an operator may retire gateways at it. Its fleet then dates sightings even before the first retirement.
	Center bool
	// MeasuredRate is what Gateway.MeasuredRate returned then. StatedRate, unless zero, states the link's rate instead, in bytes a second.
	MeasuredRate, StatedRate int
	// Profile is returned, unread, with each found answer about this gateway.
	Profile []byte
	// Version names the build to those who inquire, and Settings is a digest of the driver's.
	Version  string
	Settings uint32
	// Troubles, if set, returns the warnings that only the driver can know. It must not call the gateway.
	Troubles func() []base.Warning
	// Lineage, if set, returns the tags of a [wire.Heritage], and whether the disk may have come from another place. Nor may it call the gateway.
	Lineage func() (tags []uint32, displaced bool)
	// Withholds, if set, reports whether the driver holds the disk back until Gateway.AdoptRoster. Nor may it call the gateway.
	Withholds func() bool
	// ChecksRevocations, if set, reports whether the driver has read some that it has yet to give to Gateway.RecallKeyring.
	ChecksRevocations func() bool
	// KeyringUnread, if set, reports whether the driver has a disk that has yet to give its keyring.
	KeyringUnread func() bool
	// Commissioned, if set, takes requests for findings, to be answered by Gateway.Fulfill. Nor may it call the gateway.
	Commissioned func(Commission)
	// Memory, if set, keeps what the gateway sees of others, for [Gateway.Recall].
	Memory Memory
	// Repeated, if set, is shown each datagram that opens, and reports whether to drop it as a replay. Nor may it call the gateway.
	Repeated func(source netip.AddrPort, datagram []byte) bool
	// Trace, if set, is shown the steps of searches and joins. Nor may it call the gateway.
	Trace func(base.Trace)
	// Budget is the most datagrams sent in any stretch of time one Round long.
	Round  time.Duration
	Budget int
	// Entropy must be fresh and secret at each start. All the gateway's
	// randomness comes from it, so a simulator can replay a run.
	Entropy [32]byte
	// Workspace, if nil, is the gateway's own.
	Workspace *Workspace
}

// Driver carries out a gateway's decisions. The gateway calls it only from
// inside its own methods, and it must not call back into the gateway.
type Driver interface {
	// Send transmits one datagram, whose bytes are valid only during the call.
	Send(to netip.AddrPort, datagram []byte)
	// Answer ends a request. Each request gets exactly one, by its deadline, after any that are search.Partial.
	Answer(search.Answer)
	// Notice reports a change that is worth logging or observing.
	Notice(base.Event)
}
