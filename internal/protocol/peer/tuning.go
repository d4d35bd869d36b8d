package peer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// The closingTries follow a fade, TryGap apart.
	closingTries = 3
	// TryGap is the least time between two tries of a suspect, and longestGap the most, unless a round trip or the link calls for more.
	TryGap, longestGap = 100 * time.Millisecond, 400 * time.Millisecond
	// floodedGap is the time between tries of one whose link is full. The tries of all its neighbors could keep it so.
	floodedGap = time.Second
	// longestTrial ends any other wait.
	longestTrial = 40 * time.Second
	// CallGap is the least time between two calls to other gateways.
	CallGap = 3 * TryGap
	// HeavyLoss of its tries is one that a gateway tells all its neighbors of. The figure is rough and soon old, so they allow for the worst.
	HeavyLoss = 0.25
	// A round trip over longestRoundTrip is junk.
	longestRoundTrip = 5 * time.Second
	// fewestTries are needed for a verdict on a link with little loss. heardTries more are needed
	// after a suspect was heard, since its link must be losing many.
	fewestTries, heardTries = 9, 13
)

// The odds, as natural logarithms, against a living peer failing the tries that lead to doubt, to a verdict,
// and to being presumed dead in a storm or alone.
const (
	doubtOdds, verdictOdds, stormOdds, loneOdds = -8.0, -16.0, -12.0, -28.0
	// leastLoss is assumed however little has been seen.
	leastLoss = 0.04
	// worseEdge is how much more than the mean is lost where both ends are in bad weather.
	worseEdge = 1.25
)

// A link that may be jammed is taken to lose fragileLoss of the tries, and to keep the rest for jammedTakes. They lie
// jammedGap apart, so that they add little to a jam. While one is known to be on, a verdict allows for jammedLoss.
const (
	fragileLoss, jammedLoss = 0.33, 0.6
	jammedTakes, jammedGap  = 5 * base.DefaultRound, 3 * base.DefaultRound
)
