package safety

import "time"

// The waits of tenure.
const (
	// repair, and repairExchanges, are what it takes to find whoever runs in a stretch that a range has gained:
	// one exchange to learn of it, one to prove it and one for its view. repair lets a fade, or a few lost tries, hold those up.
	// What is sent while an address is resolved waits for that, so the second of resolving is also the second for the next try.
	repair, repairExchanges = LongestSilence + 100*time.Millisecond, 3
	// Settling is how much longer it takes until even a survivor on the slowest link has been found.
	Settling = Patience
	// RelayedRepair is how much longer repair takes near a block, where each of its tries may first go the direct way in vain.
	RelayedRepair = 2 * repair
	// ShatteredRepair is how much longer it takes where many have gone. Some survivors then have hardly a neighbor, and need two rounds of it.
	ShatteredRepair = repair
	// JammedRepair is the least that repair takes among jammed channels, where the other end of each exchange needs about 2 s.
	JammedRepair = repair + repairExchanges*2*time.Second
	// UnlistedVeto covers an id that has left the last view. Views drop a suspect early, so it may be a verdict's length from dead.
	UnlistedVeto = Verdict
	// SteadyUnlistedVeto is the same among steady gateways.
	SteadyUnlistedVeto = earliestVerdict
	// ConsentLasts is how long a neighbor's word that it holds a joiner counts. No verdict is reached in that time.
	ConsentLasts = LongestFade
	// Stall is a pause of this gateway's own after which others may have given it up, and joined without it.
	Stall = earliestVerdict
	// deafEchoes of silence from all neighbors, past their probes, are more than chance explains.
	deafEchoes = 4
	// deafEcho caps each on a quick link, where one late echo swells the timeout until a joiner's whole wait fits in the silence.
	deafEcho = 500 * time.Millisecond
)

// Repair is how long an id must have lain in range before its best kin may deny it.
// Where a slow gateway may be the only way to it, word of it crosses that one's link too.
func (l Link) Repair() time.Duration {
	return repair + repairExchanges*l.exchange() + callTrips*max(l.Detour-l.Echo, 0)
}

// Fade is how long a fade may silence those around this gateway.
func (l Link) Fade() time.Duration {
	if l.Steady && l.Detour == 0 {
		return SteadyFade
	}
	return Fade
}

// Unlisted is UnlistedVeto, less ARP's second among steady gateways. Those say so if their trial of a suspect takes longer.
func (l Link) Unlisted() time.Duration { return UnlistedVeto - Fade + l.Fade() }

// Consent is ConsentLasts for a joiner that has stated slack. A verdict waits that out twice: before the doubt, and after the last try.
func (l Link) Consent() time.Duration { return ConsentLasts + 2*l.Slack }

// DeafAfter is the silence of all neighbors that ends a tenure, if the adjacent ones are probed at this period.
func (l Link) DeafAfter(probeEvery time.Duration) time.Duration {
	return probeEvery + deafEchoes*min(l.Echo, max(deafEcho, 2*l.RoundTrip))
}

// LastCall is how long a lost peer gets to answer from its last address, as after a heal.
func (l Link) LastCall() time.Duration { return l.Echo }
