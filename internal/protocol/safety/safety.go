// Package safety holds every wait that a denial rests on, each derived from what the promises cover.
//
// Shortening one of these can deny a living gateway, so a change needs the searches of `fernlab chaos`.
// Waits that only tune speed or traffic lie in each package's tuning.go, and none of them may be used here.
package safety

import "time"

// What the promises cover. Beyond these, silence is a gateway's own outage.
const (
	// LongestFade is the longest silence that a living gateway may keep.
	LongestFade = 1500 * time.Millisecond
	// LongestRoundTrip is that of the slowest path.
	LongestRoundTrip = 3 * time.Second
)

// Link is what a gateway has measured of itself.
type Link struct {
	// RoundTrip is the mean over its peers, and Echo the longest that a peer of which nothing is known takes to answer.
	RoundTrip, Echo time.Duration
	// Slack is how long its own budget or link may keep an echo, and Lag how long its work waits for the processor.
	Slack, Lag time.Duration
	// Detour is the round trip of the slowest gateway that may be the only way to another, or zero while there are many ways.
	Detour time.Duration
}

// exchange is how long a question and its answer take this gateway.
func (l Link) exchange() time.Duration { return max(l.RoundTrip, l.Slack) + l.Lag }
