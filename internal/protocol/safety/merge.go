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
