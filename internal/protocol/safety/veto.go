package safety

import "time"

// The lease of a named veto.
const (
	// VetoEvery is how often it is renewed while its cause lasts.
	VetoEvery = 1500 * time.Millisecond
	// VetoLasts outlasts two renewals that loss or a fade has swallowed, and a few hops.
	VetoLasts = 3*VetoEvery + 500*time.Millisecond
	// YoungHole is how long the first word of a wall holds, and how far back it reaches. It just outlasts a renewal.
	YoungHole = VetoEvery + 250*time.Millisecond
	// YoungCrossing is how long one word from across shows a wall: for its direct tries, and a renewal.
	YoungCrossing = 2 * VetoEvery
	// LongestVeto is what that grows to while a gateway stays out of reach. By then the bridge may be too full to renew it in time.
	LongestVeto = Patience
)

// The reach of a tie, which is a block that is proved to have life behind it.
const (
	// TieBefore is how long before its first relayed datagram a block may have had gateways given up.
	TieBefore = Patience
	// SameBlock is how far apart two gateways may date one block.
	SameBlock = LongestRoundTrip
	// HoldDeadline is the longest that a loss is held after its own first missed try, unless there is news from across.
	// It is one Call through the slowest way that the promises cover, and the time to accuse and to spread the word.
	HoldDeadline = callTrips*LongestRoundTrip + LongestRoundTrip/2 + 800*time.Millisecond
	// LongestProof is how long losses are held while such news keeps coming. Over the slowest pair, a proof takes up to seven round trips.
	LongestProof = 9 * LongestRoundTrip
	// TieRemembered is how long its losses are kept after its word has lapsed, in case that resumes.
	TieRemembered = 4 * LongestVeto
	// ArrivalLasts is the lease of a gateway that has joined behind it. Each of two ways may keep a renewal for half of VetoEvery.
	ArrivalLasts = VetoLasts + VetoEvery
	// ArrivalKept is how long those who could deny it keep that. A way that is full and narrow can pass no renewal for 10 s.
	ArrivalKept = 2 * ArrivalLasts
)

// MostArrivals is how many such leases one field link can keep renewed.
const MostArrivals = 1024

// Bridge is how long after a block's first missed try its vetoes may come, if the only bridge has this round trip.
// An accusation and its answer take a call's trips. The rest is for the accusation to be made, and the vetoes to spread.
func Bridge(roundTrip time.Duration) time.Duration { return VetoEvery + callTrips*roundTrip }

// LaggingWay is the same if that bridge has this lag. Each step takes a turn, and a turn's budget is too little for all who ask.
func LaggingWay(lag time.Duration) time.Duration { return Bridge(3 * lag) }

// LongestLaggingWay is the most of that for which losses wait with no word at all. A storm's answers must still come within 10 s.
const LongestLaggingWay = 7500 * time.Millisecond

// SlowEnd is how long after that try word may come of a silent gateway with this round trip, or of those behind it, if only one neighbor still reaches it.
// It must miss several tries before it is sought. No storm waits longer for that than for the slowest bridge.
func SlowEnd(roundTrip time.Duration) time.Duration {
	return Bridge(min(2*roundTrip, LongestRoundTrip))
}

// Stretch is what a hold gains among links with this mean round trip. Its waits count on one slow way, and on quick links
// to accuse and to spread the word. Where those are slow too, all takes longer in proportion.
func Stretch(hold, roundTrip time.Duration) time.Duration {
	const quick = 200 * time.Millisecond
	return time.Duration(float64(min(hold, HoldDeadline)) * max(roundTrip-quick, 0).Seconds())
}

// Untold is how much longer than a lease a way may leave a gateway without testimony, if it can give a few at this period.
// Dozens may be waiting for their turns.
func Untold(every time.Duration) time.Duration {
	const usual, turns = 600 * time.Millisecond, 16
	return min(turns*max(every-usual, 0), TieRemembered/2)
}

// SlowTie is how long the proof of a tie may take if it must cross such a link: for the end to be sought, to seek in turn, and to testify.
func SlowTie(roundTrip time.Duration) time.Duration { return min(Bridge(3*roundTrip), LongestVeto) }

// An inquest into a gateway that a tie may hide.
const (
	// InquestAfter is how old its loss must be. By then the ways across any other block of the same moment are known too.
	InquestAfter = 2 * VetoLasts
	// InquestTries, InquestGap apart, outlast the longest round trip by more tries than 30% loss takes.
	InquestTries = 24
	InquestGap   = 200 * time.Millisecond
	// FindingLasts is how long their failure counts. A gateway that starts again takes longer to be acknowledged.
	FindingLasts = repair
)
