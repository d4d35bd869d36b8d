package base

import (
	"maps"
	"net/netip"
	"slices"
)

// raised is the last cause of a warning.
type raised struct {
	at   Time
	peer netip.AddrPort
}

// Warn raises a warning, or renews it.
func (s *Self) Warn(code WarningCode, peer netip.AddrPort) { s.warnings[code] = raised{s.Now, peer} }

// Unwarn ends a warning whose cause is known to have gone.
func (s *Self) Unwarn(code WarningCode) { delete(s.warnings, code) }

// Warned reports whether a warning has had a cause within this time.
func (s *Self) Warned(code WarningCode, within Time) bool {
	cause, ok := s.warnings[code]
	return ok && cause.at <= s.Now && s.Now-cause.at < within
}

// Warns reports whether a warning holds now.
func (s *Self) Warns(code WarningCode) bool { return s.Warned(code, warnFor) }

// TwinAt returns where another gateway has lately been proved to use this id, if anywhere.
func (s *Self) TwinAt() netip.AddrPort {
	if !s.Warns(WarnDuplicateID) {
		return netip.AddrPort{}
	}
	return s.warnings[WarnDuplicateID].peer
}

// RaisedWarnings returns those that have lately had a cause, in order of code.
func (s *Self) RaisedWarnings(now Time) (warnings []Warning) {
	for _, code := range slices.Sorted(maps.Keys(s.warnings)) {
		if s.Warned(code, warnFor-(now-s.Now)) {
			warnings = append(warnings, Warning{Code: code, Peer: s.warnings[code].peer})
		}
	}
	return warnings
}

// WarningCode is a stable name for a kind of trouble.
type WarningCode string

// The kinds of trouble.
const (
	// WarnIsolated: no neighbor answers, nor any gateway that it searches for. A gateway that sends but cannot receive shows this.
	WarnIsolated WarningCode = "isolated"
	// WarnPartitioned: this gateway reaches less than half of the fleet it knew.
	WarnPartitioned WarningCode = "partitioned"
	// WarnSilentSeed: no fleet is founded, since a newcomer has reached none of its seeds. If that is this gateway, Peer is one of them.
	WarnSilentSeed WarningCode = "silent_seed"
	// WarnWrongKey: datagrams of this network arrive from Peer under a key not held here.
	WarnWrongKey WarningCode = "wrong_key"
	// WarnRetiredKey: they arrive under a key that has been taken out of the key file since the start.
	WarnRetiredKey WarningCode = "retired_key"
	// WarnUntrusted: Peer's certificate is not trusted here, or this gateway's is not there.
	WarnUntrusted WarningCode = "untrusted_certificate"
	// WarnRevoked: this gateway's own certificate has been revoked.
	WarnRevoked WarningCode = "revoked"
	// WarnFleetKey: this gateway has a certificate, and its fleet still talks under the key of a key file.
	WarnFleetKey WarningCode = "fleet_key_in_use"
	// WarnOtherVersion: they arrive in a wire version that this build does not speak.
	WarnOtherVersion WarningCode = "other_version"
	// WarnDuplicateID: a gateway with this id runs at Peer too.
	WarnDuplicateID WarningCode = "duplicate_id"
	// WarnUnreachableAddress: peers hear this gateway but cannot reach it at its address, or that holds only on one link.
	WarnUnreachableAddress WarningCode = "unreachable_address"
	// WarnTranslatedAddress: it gives out an address that is neither its machine's nor advertised, or is kept out by one.
	WarnTranslatedAddress WarningCode = "translated_address"
	// WarnRelayed: Peer and this gateway reach each other only through a third.
	WarnRelayed WarningCode = "relayed"
	// WarnRepliesOnly: strangers reach this gateway only through a relay, as behind a firewall that passes only replies.
	WarnRepliesOnly WarningCode = "replies_only"
	// WarnLinkOutage: all neighbors fell silent together, and have come back.
	WarnLinkOutage WarningCode = "link_outage"
	// WarnSlowLink: even the quickest round trip takes a second.
	WarnSlowLink WarningCode = "slow_link"
	// WarnLossyLink: over a third of the probes of living neighbors go unanswered.
	WarnLossyLink WarningCode = "lossy_link"
	// WarnShortOfCPU: work keeps waiting for the processor.
	WarnShortOfCPU WarningCode = "short_of_cpu"
	// WarnOverBudget: requests were shed lately.
	WarnOverBudget WarningCode = "over_budget"
	// WarnHighDegree: SKIP+ gives this gateway more than 6·log2 n neighbors, by its estimate of n.
	WarnHighDegree WarningCode = "high_degree"
	// WarnFleetTooLarge: the roster has more ids than a watch can follow, or the list of leaves has no room for another.
	WarnFleetTooLarge WarningCode = "fleet_too_large"
	// WarnHostMissing: the host at Peer has not lately answered this gateway.
	WarnHostMissing WarningCode = "host_missing"
	// WarnNoHost: no host has, and this gateway is a member.
	WarnNoHost WarningCode = "no_host"
	// WarnHostsOnly: this member reaches no neighbor but hosts without a relay, and so should be a leaf.
	WarnHostsOnly WarningCode = "hosts_only"
	// WarnKeptOut: gateways call this host as members and cannot join, one of them from Peer.
	WarnKeptOut WarningCode = "kept_out"
	// WarnHostDeaf: leaves seem not to reach this host.
	WarnHostDeaf WarningCode = "host_deaf"
	// WarnOneSite: all hosts are in one site.
	WarnOneSite WarningCode = "one_site"
	// WarnOlderMembers: a host's neighbor runs a release that knows no leaves.
	WarnOlderMembers WarningCode = "older_members"
	// WarnShortBinding: a NAT forgets this leaf between two keep-alives, so it often cannot be called.
	WarnShortBinding WarningCode = "short_binding"
)

// Warning is trouble that holds now. Peer is the other party, if there is one.
type Warning struct {
	Code WarningCode
	Peer netip.AddrPort
}
