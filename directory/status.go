package directory

import "net/netip"

// Status is a snapshot of a gateway. It marshals as the HTTP API's status.
type Status struct {
	ID ID `json:"id"`
	// Bits, as 16 hex digits, place the gateway in the overlay's levels.
	Bits    string `json:"bits"`
	Network string `json:"network"`
	// Version names the build, as 'fernmoor --version' does.
	Version string         `json:"version"`
	Address netip.AddrPort `json:"address"`
	Profile
	// Boot differs after each restart. It is the number that watches give for this gateway.
	Boot uint32 `json:"boot"`
	// Joined says that the join was acknowledged, so that others find this gateway.
	Joined bool `json:"joined"`
	// Stable says that nothing the gateway knows would change its neighbors.
	Stable bool `json:"stable"`
	// Neighbors are in id order.
	Neighbors []Neighbor `json:"neighbors"`
	// Temporary counts pointers that repair has yet to prove or hand on.
	Temporary int `json:"temporary"`
	// Lost counts peers that fell silent and are probed slowly, to heal partitions.
	Lost int `json:"lost"`
	// Evictions counts the neighbors that it has given up for silence in this run, and Goodbyes those that left.
	Evictions uint64 `json:"evictions"`
	Goodbyes  uint64 `json:"goodbyes"`
	// Hints counts the entries of its neighbors' own tables, which shorten lookups.
	Hints    int       `json:"hints"`
	Reach    Reach     `json:"reach"`
	Roster   Roster    `json:"roster"`
	Budget   Budget    `json:"budget"`
	Sent     Traffic   `json:"sent"`
	Received Traffic   `json:"received"`
	Warnings []Warning `json:"warnings"`
	// Keys are the fingerprints of the accepted keys, the sealing key first.
	Keys []string `json:"keys"`
	Setup
	// Reload is nil unless the gateway is an agent's.
	Reload *Reload `json:"reload,omitempty"`
	// Leaf and Host are nil unless the gateway is one.
	Leaf *LeafStatus `json:"leaf,omitempty"`
	Host *HostStatus `json:"host,omitempty"`
}

// Neighbor is one of a gateway's stable neighbors.
type Neighbor struct {
	Peer
	// Level is the highest level of the overlay that the two share.
	Level int `json:"level"`
	// RoundTripMs is zero until it has been measured.
	RoundTripMs float64 `json:"round_trip_ms"`
}

// Reach counts the gateways that one can reach, itself included. Beyond a few dozen the
// figures are estimates, mostly within a fifth. Under half of Before is the warning partitioned.
type Reach struct {
	Now int `json:"now"`
	// Before is the most that it has reached in its last day of running, or the size that it was told to expect.
	Before int `json:"before"`
	// SeedsSilent says that it has never counted its fleet, and that most of its seeds have not answered. That is partitioned too.
	SeedsSilent bool `json:"seeds_silent,omitempty"`
}

// Roster describes a gateway's list of the ids that have lately been in the fleet.
type Roster struct {
	IDs int `json:"ids"`
	// Trusted says that it has caught up with the fleet's. Until then, ranges over fresh damage take longer.
	Trusted bool `json:"trusted"`
}

// Budget is a gateway's cap on sending, and how near it has come.
type Budget struct {
	RoundMs float64 `json:"round_ms"`
	// Datagrams is the most that may be sent in a round, and Peak the most that were.
	Datagrams int `json:"datagrams"`
	Peak      int `json:"peak"`
}

// Traffic counts datagrams since the start. Bytes leaves out IP and UDP headers.
type Traffic struct {
	Datagrams uint64 `json:"datagrams"`
	Bytes     uint64 `json:"bytes"`
}

// Condition is the part of a far gateway's [Status] that crosses the overlay.
type Condition struct {
	Gateway Record `json:"gateway"`
	// Run is a random number that tells this run of the gateway from any other.
	Run     uint64 `json:"run,omitempty"`
	Version string `json:"version"`
	Joined  bool   `json:"joined"`
	Stable  bool   `json:"stable"`
	// Neighbors counts its stable neighbors.
	Neighbors int       `json:"neighbors"`
	Reach     Reach     `json:"reach"`
	Warnings  []Warning `json:"warnings"`
	Keys      []string  `json:"keys"`
	Setup
	// KeptOut are the first eight of [HostStatus.KeptOut].
	KeptOut []Peer `json:"kept_out,omitempty"`
	Caveats
}

// Warning is trouble that holds now.
type Warning struct {
	// Code is stable: isolated, partitioned, silent_seed, wrong_key, retired_key, other_version, duplicate_id, unreachable_address, translated_address, over_budget, high_degree,
	// host_missing, no_host, hosts_only, kept_out, host_deaf, one_site, older_members, short_binding, fleet_too_large,
	// relayed, replies_only, link_outage, slow_link, lossy_link, short_of_cpu, crash_loop, cannot_save, exposed_secret, bad_file, not_reloaded, tls_expiry, address_gone, untrusted_certificate, revoked or fleet_key_in_use.
	Code string `json:"code"`
	// Peer is the other party, if there is one.
	Peer netip.AddrPort `json:"peer,omitzero"`
	// Explanation says in plain words what is wrong, and NextStep what to do about it.
	Explanation string `json:"explanation"`
	NextStep    string `json:"next_step"`
}

// WarnDuplicateID is the [Warning.Code] of a gateway whose id another uses too.
const WarnDuplicateID = "duplicate_id"
