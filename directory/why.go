package directory

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// DefaultWhyTimeout leaves time for the verdict on a gateway that has just died, and for its neighbors' word after that.
const DefaultWhyTimeout = 10 * time.Second

// WhyRequest asks what the fleet knows of a gateway's absence.
type WhyRequest struct {
	ID ID
	// FeederBits is the length of a feeder's prefix. If it is zero, that is guessed from the fleet's ids.
	FeederBits int
	// Within, unless nil, is all the ids that the answer may name or count.
	Within *Range
}

// Check reports whether it can be asked.
func (r WhyRequest) Check() error {
	switch {
	case r.FeederBits < 0 || r.FeederBits > 64:
		return invalid.Errorf("a feeder's prefix has up to 64 bits, not %d", r.FeederBits)
	case r.Within != nil && !r.Within.Contains(r.ID):
		return invalid.Errorf("%s is not among the ids that may be asked about", r.ID)
	}
	return nil
}

// Why is what the fleet knows of a gateway's absence.
type Why struct {
	// Gateway has its last address and profile, if those are known.
	Gateway Record   `json:"gateway"`
	State   Presence `json:"state"`
	// Cause is [CauseUnknown] unless the evidence shows one. A gateway that is found has none.
	Cause Cause `json:"cause,omitempty"`
	// CauseOf says what a cause that is shown explains.
	CauseOf CauseOf `json:"cause_of,omitempty"`
	// Summary says these in plain words.
	Summary string `json:"summary"`
	// Evidence is what was seen, the oldest first.
	Evidence []Evidence `json:"evidence"`
	// Guesses are causes that some evidence points to, and none proves. The likeliest is the first.
	Guesses []Guess `json:"guesses"`
	// Warnings are the last that the gateway gave.
	Warnings []Warning `json:"warnings"`
	// Feeder is nil if the gateway is found, or nothing is known of the others there.
	Feeder *FeederLoss `json:"feeder,omitempty"`
	// Asked counts the other gateways that were asked what they remember, and Answered those that told. Release 0.6.1 remembers nothing.
	Asked    int `json:"asked"`
	Answered int `json:"answered"`
	// Conflict and Partitioned are as in [Caveats].
	Conflict    []Peer `json:"conflict,omitempty"`
	Partitioned bool   `json:"partitioned,omitempty"`
}

// Presence is what a lookup has made of a gateway.
type Presence string

// The outcomes of that lookup.
const (
	PresenceRunning Presence = "running"
	// PresenceDark is [ErrNotFound] for an id that has been in the fleet, or may have been.
	PresenceDark Presence = "dark"
	// PresenceNeverSeen is that for an id which the fleet has no record of running. It forgets one after 5 to 14 days, unless a picture has it.
	PresenceNeverSeen Presence = "never_seen"
	// PresenceUndecided is a [*RetryError].
	PresenceUndecided Presence = "undecided"
)

// CauseOf is what a cause explains.
type CauseOf string

// What evidence can explain.
const (
	// OfLastKnownRun: the cause says how that ended. It is no proof of why the gateway is absent now, since a later run,
	// or a spare, leaves no sign unless a gateway that was asked has heard it.
	OfLastKnownRun CauseOf = "last_known_run"
	// OfAbsence: the evidence is of the last half minute, so the cause says why it is absent now.
	OfAbsence CauseOf = "absence"
)

// Cause is a reason for a gateway's absence, or for the end of its last known run. Later versions may add others.
type Cause string

// The causes that evidence can show.
const (
	CauseUnknown Cause = "unknown"
	// CauseRevoked: so is the certificate that it last ran with.
	CauseRevoked Cause = "revoked"
	CauseRetired Cause = "retired"
	// CauseStopped and CausePowerCut: its last word was a goodbye, or a last gasp.
	CauseStopped  Cause = "stopped"
	CausePowerCut Cause = "power_cut"
	// CauseUnreachable: it runs and its calls arrive, but it says that no gateway answers it.
	CauseUnreachable Cause = "unreachable"
)

// The causes that are only ever guesses.
const (
	CauseCrash      Cause = "crash"
	CauseFirewall   Cause = "firewall"
	CauseWeakSignal Cause = "weak_signal"
	CauseWrongKey   Cause = "wrong_key"
	// CauseWrongAuthority is that of a certificate which the fleet does not trust.
	CauseWrongAuthority Cause = "wrong_authority"
	// CauseCutOff is a break in the network that parts several gateways from the one that was asked.
	CauseCutOff Cause = "cut_off"
)

// Guess is a cause that is not proved.
type Guess struct {
	Cause  Cause  `json:"cause"`
	Reason string `json:"reason"`
}

// Evidence is one thing that was seen.
type Evidence struct {
	Kind EvidenceKind `json:"kind"`
	// Time is by the clock of the gateway that was asked, except for a revocation's or retirement's. It may be unknown.
	Time time.Time `json:"time,omitzero"`
	// By is the gateway that saw it, unless that is unknown or may not be named.
	By *ID `json:"by,omitempty"`
	// Address is where it came from.
	Address netip.AddrPort `json:"address,omitzero"`
	// Claim says that nothing proves who sent it. Anybody can use a gateway's id in a greeting that is refused.
	Claim bool   `json:"claim,omitempty"`
	Text  string `json:"text"`
}

// EvidenceKind says what was seen. Later versions may add others.
type EvidenceKind string

// The kinds of evidence.
const (
	// EvidenceHeard is its last word as a neighbor, or at a host. EvidenceCall is a later one, as a stranger.
	EvidenceHeard    EvidenceKind = "heard"
	EvidenceCall     EvidenceKind = "call"
	EvidenceGoodbye  EvidenceKind = "goodbye"
	EvidenceLastGasp EvidenceKind = "last_gasp"
	// EvidenceWarnings is when it gave [Why.Warnings], and EvidenceLoss when it said that its link loses datagrams.
	EvidenceWarnings EvidenceKind = "warnings"
	EvidenceLoss     EvidenceKind = "loss"
	// EvidenceRefused and EvidenceGreeting are always claims. The second has its signature, and was answered.
	EvidenceGreeting   EvidenceKind = "greeting"
	EvidenceRefused    EvidenceKind = "refused"
	EvidenceRevocation EvidenceKind = "revocation"
	EvidenceRetirement EvidenceKind = "retirement"
	// EvidenceOutage is what the outage list has.
	EvidenceOutage EvidenceKind = "outage"
	// EvidencePortClosed: a datagram to its last address was turned back, since nothing listens there or a firewall says so.
	EvidencePortClosed EvidenceKind = "port_closed"
)

// FeederLoss counts the other gateways of a feeder, but for the retired.
type FeederLoss struct {
	Span
	Running int `json:"running"`
	Dark    int `json:"dark"`
	// WithIt are those of the dark that went within a minute of the gateway. A clean stop counts only beside another.
	// For the Undated, that is not known.
	WithIt  int `json:"with_it"`
	Undated int `json:"undated"`
	// SilentSince are those of the dark that are known to have outlived its last known run, and gave no reason. They may be beyond a cut.
	SilentSince int `json:"silent_since"`
	// Complete says that each was either found or denied.
	Complete bool `json:"complete"`
}
