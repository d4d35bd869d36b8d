package safety

import "time"

// The waits of a verdict.
const (
	// Fade is waited out before the closing tries. It has a little over for a try that is on its way.
	Fade = LongestFade + 50*time.Millisecond
	// Verdict is the least time from a first missed try to a verdict: the fade, the closing tries and their echo.
	Verdict = Fade + 450*time.Millisecond
	// LinkProof is how old the last echo from anybody may be, if a silence is to be blamed on the peer.
	// Adjacent neighbors are probed that often.
	LinkProof = Verdict
	// FloodExcuse is how long silence does not count after a peer has said that its link is full. It repeats that sooner.
	FloodExcuse = Verdict
	// Patience is how long a peer that is heard, but does not echo, is kept. It holds five of the longest round trips.
	Patience = 5 * LongestRoundTrip
	// FloodedPatience is the same for one that keeps saying that its link is full or its processor short.
	FloodedPatience = 4 * Patience
	// LongestStall is the most that a lack of CPU, at either end, puts a verdict off.
	LongestStall = 20 * time.Second
	// Starving is how close together two neighbors must begin to lag, and for how long all others are then taken to share their machine.
	Starving = Verdict
	// Deaf is how long a gateway must go unanswered before it says that it hears nobody: a fade, and the first try after it.
	Deaf = LongestFade + 200*time.Millisecond
)

// Detour is how long word of a gateway may take through another with this round trip, if that is the only way.
// A call goes there, on to the gateway and back, and a fade may swallow one that had all but returned.
// The promises do not cover a fade on top of a round trip of seconds.
func Detour(roundTrip time.Duration) time.Duration {
	const call = 2
	return Fade + call*roundTrip + call*min(roundTrip, time.Second)
}
