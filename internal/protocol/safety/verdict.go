package safety

import "time"

// The waits of a verdict.
const (
	// Fade is waited out before the closing tries. It has a little over for a try that is on its way.
	Fade = LongestSilence + 50*time.Millisecond
	// SteadyFade takes its place where no machine has to ask for its next hop's address again.
	SteadyFade = Fade - ResolveEvery
	// Verdict is the least time from a first missed try to a verdict: the fade, the closing tries and their echo.
	Verdict = Fade + 450*time.Millisecond
	// LongestUnresolved is the most that loss is taken to keep a gateway and its router from resolving each other.
	// At 30% each way, one recheck in 200,000 ends in a longer silence, and dozens of probes go between two.
	LongestUnresolved = 15 * ResolveEvery
	// SpeakingUp takes its place for a steady gateway. That is time for so many words that loss cannot take them all.
	SpeakingUp = time.Second
	// earliestVerdict is a Verdict less its allowance for resolving.
	earliestVerdict = Verdict - ResolveEvery
	// LinkProof is how old the last echo from anybody may be, if a silence is to be blamed on the peer.
	// Adjacent neighbors are probed that often.
	LinkProof = 2 * time.Second
	// FloodExcuse is how long silence does not count after a peer has said that its link is full. It repeats that sooner.
	FloodExcuse = earliestVerdict
	// Patience is how long a peer that is heard, but does not echo, is kept. It holds five of the longest round trips.
	Patience = 5 * LongestRoundTrip
	// FloodedPatience is the same for one that keeps saying that its link is full or its processor short.
	FloodedPatience = 4 * Patience
	// HolderEchoes is how long a claimant waits for the gateway at which others hold its id: the longest round trip, and a lost try.
	HolderEchoes = LongestRoundTrip + time.Second
	// Deaf is how long a gateway must go unanswered before it says that it hears nobody: a fade, and the first try after it.
	Deaf = LongestSilence + 200*time.Millisecond
)

const (
	// A call through another gateway takes callTrips of that one's round trips: one to reach it, and one from there to the suspect.
	callTrips = 2
	// passingOn is the round's budget that one whose fade has ended needs to answer all who have tried it meanwhile.
	passingOn = 100 * time.Millisecond
	// UsualRoundTrip is the longest that the promises cover together with a fade: a second, as it is measured without its jitter.
	UsualRoundTrip = 950 * time.Millisecond
	// CrowdedRelay is the least round trip that is assumed of a gateway through which all of a suspect's neighbors must go.
	CrowdedRelay = UsualRoundTrip
)

// Detour is how long word of a gateway may take if the only way to it is another with this round trip.
// A fade may swallow a call that had all but returned, and the next must then go the whole way.
func Detour(roundTrip time.Duration) time.Duration {
	return callTrips*min(roundTrip, UsualRoundTrip) + Fade + callTrips*roundTrip
}

// Call is how long one call through a gateway with this round trip takes, with a half over for queues.
func Call(roundTrip time.Duration) time.Duration { return callTrips*roundTrip + roundTrip/2 }

// Witness is how long word may take through a suspect's slowest neighbor, when many others are trying it too.
// That is one Call, and it may follow a fade.
func Witness(fade, roundTrip time.Duration) time.Duration {
	return max(Call(roundTrip), fade+passingOn+Call(min(roundTrip, UsualRoundTrip)))
}

// Reprieve is how long a witness gets after its fade: for a call, and a few lost tries.
func Reprieve(roundTrip time.Duration) time.Duration {
	return 700*time.Millisecond + callTrips*min(roundTrip, UsualRoundTrip)
}

// Stranger is how long one is looked for whose round trip nobody knows. It may be the slowest of all, and the only way to others.
func Stranger(detour time.Duration) time.Duration {
	return max(Detour(detour), LongestRoundTrip+Fade/2)
}

// SecondOpinion is how long an origin asks by other ways before it takes the denial of a gateway that is cut off, and marks its answer.
const SecondOpinion = 2 * time.Second
