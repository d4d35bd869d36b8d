package fernmoor

import (
	"context"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// LeafStatus is the part of a [Status] that only a leaf has.
type LeafStatus = directory.LeafStatus

// HostStatus is the part that only a host has.
type HostStatus = directory.HostStatus

// WithMaxAge is [directory.WithMaxAge].
func WithMaxAge(ctx context.Context, age time.Duration) context.Context {
	return directory.WithMaxAge(ctx, age)
}

var isolatedLeaf = Warning{
	Code:        string(base.WarnIsolated),
	Explanation: "No host holds this leaf, so it can neither find nor be found. New hosts take half a minute to begin.",
	NextStep: "Check the link, that the seeds are hosts, and that the network name and key match the fleet's. " +
		"It keeps trying by itself.",
}

func leafStatusOf(core *gateway.Status) *LeafStatus {
	own := core.Leaf
	if own == nil {
		return nil
	}
	return &LeafStatus{
		Hosts: appendPeers([]Peer{}, own.Holders), KeepaliveMs: milliseconds(own.Keepalive), UsedBytes: own.UsedBytes,
		MonthlyBytes: own.Plan.Bytes, ReservedBytes: own.Plan.Reserved, CallEveryMs: milliseconds(own.Plan.CallEvery),
	}
}

func hostStatusOf(core *gateway.Status) *HostStatus {
	if core.Host == nil {
		return nil
	}
	return &HostStatus{Listening: core.Host.Listening, Leases: core.Host.Leases, KeptOut: appendPeers(nil, core.Host.KeptOut)}
}

// explainLeaves explains the trouble that only a leaf or a host has.
func explainLeaves(w base.Warning) Warning {
	warning := Warning{Code: string(w.Code), Peer: w.Peer}
	switch w.Code {
	case base.WarnHostMissing:
		warning.Explanation = "The host at " + w.Peer.String() + " does not answer this gateway, so leaves " +
			"are found only while a host of the other site does."
		warning.NextStep = "Check that host, and the way to it. If it is gone for good, retire it."
	case base.WarnNoHost:
		warning.Explanation = "No host answers this gateway, so it can find no leaf. Members are found as usual."
		warning.NextStep = "Start the hosts, or check the way to them. Leaves return within 30 s of that."
	case base.WarnHostsOnly:
		warning.Explanation = "This gateway reaches other members only through a relay, as on a private APN. " +
			"That slows its neighbors' verdicts, and costs much data."
		warning.NextStep = "Run it with --leaf, and hosts as its seeds. Or let UDP pass between all members."
	case base.WarnKeptOut:
		warning.Explanation = "Some gateways call this host as members and cannot join, one of them from " +
			w.Peer.String() + ". They run, but are not found."
		warning.NextStep = "This host's status has their ids. If they are behind NAT or reach only the hosts, " +
			"run them with --leaf."
	case base.WarnHostDeaf:
		warning.Explanation = "Leaves seem not to reach this host, or most of its leaves are missing. " +
			"It cannot be sure that they are off."
		warning.NextStep = "Check its link to the carrier, and that UDP can come in. " +
			"After a wide outage, this ends as the leaves return."
	case base.WarnOneSite:
		warning.Explanation = "All hosts are in one site, so the loss of that site would leave no leaf in reach."
		warning.NextStep = "Start a host in a second place. " +
			"Hosts with even ids are one site, and those with odd ids the other."
	case base.WarnOlderMembers:
		warning.Explanation = "Some of this host's neighbors run a release that knows no leaves. " +
			"Such an agent calls every leaf not found."
		warning.NextStep = "Upgrade the fleet. Until then, have clients ask only upgraded agents."
	case base.WarnShortBinding:
		warning.Explanation = "A NAT forgets this leaf between two keep-alives, so it often cannot be called."
		warning.NextStep = "Shorten its --keepalive, or have clients ask with a max_age that is longer than that."
	default:
		return explainMachine(w)
	}
	return warning
}
