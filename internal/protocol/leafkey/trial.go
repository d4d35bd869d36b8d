package leafkey

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf holds no revocations, and is not told when a host reloads, so it must ask whether other credentials would do. It asks for
// the host's badge as a run with those would, which changes nothing there. A host that does not trust their issuer can only prompt.

const (
	trialGap = time.Second
	// TrialLasts is the time for a second question and its answer.
	TrialLasts = trialGap + safety.LongestRoundTrip
)

// Fit is what the hosts have shown of credentials that the leaf does not use yet.
type Fit uint8

// The last of these that any host has shown counts.
const (
	Unanswered Fit = iota
	// IssuerUntrusted: the host does not trust their certificate. HostUntrusted: they do not trust the host's.
	IssuerUntrusted
	HostUntrusted
	// Fits is also for credentials that there is no need to try, or no host to try at.
	Fits
	// Revoked: their certificate is.
	Revoked
)

type trial struct {
	credentials *credential.Credentials
	greeter     *wire.Sealer
	chains      proof.Chains
	askedAt     base.Time
	fit         Fit
}

// trialBoot tells the answers in a trial from those to the run itself.
func (h *Hosts) trialBoot() uint64 { return h.Boot() ^ 1 }

// Try begins or goes on with a trial at some hosts. Call it until it returns [Fits] or [Revoked], or for [TrialLasts].
func (h *Hosts) Try(next *credential.Credentials, hosts []wire.Pointer) Fit {
	hosts = slices.DeleteFunc(hosts, func(host wire.Pointer) bool { return h.SealerFor(host) == nil })
	if h.hasAuthoritiesOf(next) && next.Number == h.own.credentials.Number || len(hosts) == 0 {
		return Fits
	}
	if !h.isTrying() || h.trial.credentials != next {
		h.trial = &trial{credentials: next, greeter: wire.NewSealer(h.own.network, next.Secrets), askedAt: base.LongAgo}
	}
	t := h.trial
	if t.fit < Fits && h.self.Now-t.askedAt >= trialGap {
		t.askedAt = h.self.Now
		for _, host := range hosts {
			question := wire.Badge{
				Boot: h.trialBoot(), Holds: t.chains.Held(chainAt(host.Address)), Tried: uint64(next.Number), TriedIssued: uint32(next.Issued),
			}
			if h.hasAuthoritiesOf(next) {
				question.Holds = allPieces // The host's chain is not in question.
			}
			h.post(host.Address, t.greeter, pack(&question)[0])
		}
	}
	return t.fit
}

func (h *Hosts) hasAuthoritiesOf(next *credential.Credentials) bool {
	inUse := h.own.credentials
	return next.Root == inUse.Root && !next.Trust.Drops(inUse.Trust.Roots())
}

func (h *Hosts) isTrying() bool { return h.trial != nil && h.self.Now-h.trial.askedAt < TrialLasts }

// hearInTrial takes the payload of a host's greeting.
func (h *Hosts) hearInTrial(from wire.Pointer, payload []byte) {
	if !h.isTrying() {
		h.trial = nil
		return
	}
	t, at := h.trial, chainAt(from.Address)
	switch badge := greeting(&t.chains, at, payload); {
	case badge == nil:
	case badge.Boot == h.trialBoot() && h.ends(badge.Ending)(t.credentials.Holder):
		t.fit = Revoked
	case h.hasAuthoritiesOf(t.credentials):
		if badge.Boot == h.trialBoot() {
			t.fit = max(t.fit, Fits)
		}
	case badge.Boot == h.Boot() && badge.Has == 0 && len(badge.Public) == 0:
		t.fit = max(t.fit, IssuerUntrusted)
	case badge.Boot == h.trialBoot() && t.chains.Whole(at) != nil:
		if _, err := t.credentials.Trust.Check(from.ID, t.chains.Whole(at)); err != nil {
			t.fit = max(t.fit, HostUntrusted)
		} else {
			t.fit = max(t.fit, Fits)
		}
	}
}
