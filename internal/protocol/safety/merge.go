package safety

import "time"

// LongestMerge is how long another fleet's ids may be in doubt, however long strangers go on meeting. A calm fleet owes its answers after 30 s.
const LongestMerge = 25 * time.Second

// NextMeeting is how long repair takes from one meeting of two strangers to the next, if there is one to come. It has time for a few lost tries.
// One gateway's word holds for its whole fleet, so a small budget may not draw it out.
func (l Link) NextMeeting() time.Duration {
	return min(time.Second+repairExchanges*l.exchange(), LongestRoundTrip)
}

// NextCall is how long a fleet that is heard, and cannot be reached, is remembered. It spans a few of its knocks on a silent seed.
const NextCall = 90 * time.Second

// SeedKnock is the time between knocks that one seed gets from a whole fleet.
const SeedKnock = 200 * time.Millisecond

// NextCallOf is NextCall for a fleet of so many, each of which knocks the more seldom.
func NextCallOf(size uint32) time.Duration {
	const knocks = 4
	return min(max(NextCall, knocks*SeedKnock*time.Duration(size)), LongestCall)
}

// LongestCall is the most that comes to.
const LongestCall = 18 * time.Hour
