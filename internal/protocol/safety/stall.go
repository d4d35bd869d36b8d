package safety

import "time"

// The waits for a gateway that is short of CPU.
const (
	// FirstStall is allowed beyond a fade to one that has given no warning, wherever that holds up no storm's verdicts.
	FirstStall = time.Second
	// LoneStall is the most that a verdict is put off for a gateway that alone has said that it is short of CPU.
	// The promises need it to run once in every fade. That covers one such turn whose word was lost.
	LoneStall = 2 * LongestFade
	// LongestStall is the same where others lag too. A machine that many share has been seen to keep one waiting that long.
	LongestStall = 20 * time.Second
	// SharedStall is the most for one that has said nothing, and may share a machine with a few that have.
	SharedStall = 8 * time.Second
	// OverrunLasts is how long word holds that a process of several gateways has more work than time.
	OverrunLasts = 8 * time.Second
	// Starving is for how long after a neighbor has begun to starve another on its machine that falls silent is taken to starve too.
	Starving = 4 * time.Second
	// longestJob is the most CPU time that a process may need between two turns, as for a collection of garbage.
	longestJob = 50 * time.Millisecond
	// stallGrowth times the square of a lag, in seconds, bounds the stall that may follow. So a hiccup costs little.
	stallGrowth = 128
)

// NextStall is how long a process may go without a turn, after this lag, if it gets this share of a core. Zero is a share that is not known.
// One that is merely busy gets later by degrees. One that is kept from running can go from prompt turns to none.
func NextStall(lag time.Duration, share float64) time.Duration {
	longest := min(stallGrowth*lag.Seconds()*float64(lag), float64(LongestStall))
	if share > 0 {
		longest = min(longest, float64(2*lag)+float64(longestJob)/share)
	}
	return time.Duration(longest)
}

// NextTurn is how long word may take from a gateway with this lag, once it has begun to try a suspect:
// the longest that the promises let it go without a turn, another turn for a lost try, and time to spread.
func NextTurn(lag time.Duration) time.Duration { return earliestVerdict + lag }
