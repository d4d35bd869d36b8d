package node

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// The kinds of trouble that the runtime finds, beside the core's.
const (
	// WarnCannotSave: a file of the data folder could not be written when that was last tried, or a write hangs.
	WarnCannotSave base.WarningCode = "cannot_save"
	// WarnCrashLoop: the last few runs were short and had no clean stop, and this one is still young.
	WarnCrashLoop base.WarningCode = "crash_loop"
	// WarnExposedSecret: every user of the machine can read a key or the token. It is raised through Config.Troubles.
	WarnExposedSecret base.WarningCode = "exposed_secret"
	// WarnBadFile: a file of settings, credentials or other secrets has an error, or cannot be read. It is raised through Config.Troubles.
	WarnBadFile base.WarningCode = "bad_file"
	// WarnNotReloaded: such a file has a change that waits for a reload or a restart. It is raised through Config.Troubles.
	WarnNotReloaded base.WarningCode = "not_reloaded"
	// WarnTLSExpiry: the API's certificate is out of date, or soon will be. It is raised through Config.Troubles.
	WarnTLSExpiry base.WarningCode = "tls_expiry"
	// WarnAddressGone: the socket is bound to an IP address, given as Peer, that this machine no longer has.
	WarnAddressGone base.WarningCode = "address_gone"
)

// isLocal is replaced in tests.
var isLocal = transport.IsLocal

func (n *Node) troubles() (warnings []base.Warning) {
	if n.callersTroubles != nil {
		warnings = n.callersTroubles()
	}
	if n.keeper.CannotSave() {
		warnings = append(warnings, base.Warning{Code: WarnCannotSave})
	}
	if n.keeper.Looping() {
		warnings = append(warnings, base.Warning{Code: WarnCrashLoop})
	}
	if address := n.outlet.Socket().Address(); n.outlet.Failing && !isLocal(address.Addr()) {
		warnings = append(warnings, base.Warning{Code: WarnAddressGone, Peer: address})
	}
	return warnings
}
