package safety

import (
	"testing"
	"time"
)

// Each row is the argument for a wait: what a living gateway may do within the promises, which the wait must outlast.
func TestEachWaitOutlastsWhatItGuardsAgainst(t *testing.T) {
	const probeEvery = 2 * time.Second
	for _, l := range []Link{
		{RoundTrip: time.Millisecond, Echo: 100 * time.Millisecond},
		{RoundTrip: 90 * time.Millisecond, Echo: 130 * time.Millisecond},
		{RoundTrip: LongestRoundTrip, Echo: 4 * time.Second},
		{RoundTrip: 90 * time.Millisecond, Echo: 130 * time.Millisecond, Slack: time.Second, Lag: LongestFade},
	} {
		for name, row := range map[string]struct{ wait, guards time.Duration }{
			"a fade":                          {Fade, LongestFade + ResolveEvery},
			"a verdict, a fade":               {Verdict, Fade},
			"an unlisted id, a fade":          {UnlistedVeto, Fade},
			"a stall, a covered pause":        {Stall, LongestFade},
			"saying deaf, a fade":             {Deaf, Fade},
			"patience, a relayed echo":        {Patience, Fade + 4*LongestRoundTrip},
			"repair, a fade and three steps":  {l.Repair(), Fade + 3*(max(l.RoundTrip, l.Slack)+l.Lag)},
			"settling, the slowest survivor":  {Settling, Fade + 3*LongestRoundTrip},
			"deafness, an idle fleet's probe": {l.DeafAfter(probeEvery), probeEvery + 3*l.RoundTrip},
			"a last call, its answer":         {l.LastCall(), l.RoundTrip},
		} {
			if row.wait <= row.guards {
				t.Errorf("%s: %v does not outlast %v on %+v", name, row.wait, row.guards, l)
			}
		}
	}
}

func TestWordThroughOneGatewayHasTimeForAFadeAndAWholeCall(t *testing.T) {
	for _, roundTrip := range []time.Duration{90 * time.Millisecond, UsualRoundTrip, LongestRoundTrip} {
		call := callTrips * roundTrip
		if Detour(roundTrip) <= Fade+call || Witness(Fade, roundTrip) <= call || roundTrip <= UsualRoundTrip && Witness(Fade, roundTrip) <= Fade+call {
			t.Errorf("at %v, a detour gets %v and a witness %v", roundTrip, Detour(roundTrip), Witness(Fade, roundTrip))
		}
	}
}

func TestOneLateEchoDoesNotPutOffDeafness(t *testing.T) {
	const probeEvery = 2 * time.Second
	swollen := Link{RoundTrip: 90 * time.Millisecond, Echo: 1200 * time.Millisecond}
	if after := swollen.DeafAfter(probeEvery); after > 4*time.Second {
		t.Errorf("a quick link is deaf only after %v", after)
	}
}
