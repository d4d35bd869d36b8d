package directory

import "time"

// Setup is what a gateway runs with. Of release 0.6.1 only Trusts is known, and so it is of those that such a gateway has asked for a [Health].
type Setup struct {
	// Settings is a digest of those in use. It leaves out the name, addresses and paths, so gateways that are set up alike have the same.
	Settings string `json:"settings,omitempty"`
	// Issuer and Serial, which is in hex, are those of its certificate.
	Issuer string `json:"issuer,omitempty"`
	Serial string `json:"serial,omitempty"`
	// Trusts has a fingerprint for each authority of its ca.crt, in that order.
	Trusts []string `json:"trusts,omitempty"`
}

// GatewaySetup is one gateway's.
type GatewaySetup struct {
	ID ID `json:"id"`
	Setup
}

// Reload says how an agent's files differ from what it runs with.
type Reload struct {
	// Time is when it last took them, or zero if that was at its start.
	Time time.Time `json:"time,omitzero"`
	// Error says why they cannot be taken.
	Error string `json:"error,omitempty"`
	// Waiting names the changed settings that a reload would take, and NeedsRestart those that it would not.
	Waiting      []string `json:"waiting,omitempty"`
	NeedsRestart []string `json:"needs_restart,omitempty"`
	// Overridden names those that have changed in the config file to no effect, since a flag or a variable sets them.
	Overridden []string `json:"overridden,omitempty"`
}
