// Package safety holds every wait that a denial rests on, each derived from what the promises cover.
//
// Shortening one of these can deny a living gateway, so a change needs the searches of `fernlab chaos`.
// Waits that only tune speed or traffic lie in each package's tuning.go, and none of them may be used here.
package safety

import "time"

// What the promises cover. Beyond these, silence is a gateway's own outage.
const (
	// LongestFade is the longest that a living gateway's link may pass nothing.
	LongestFade = 1500 * time.Millisecond
	// LongestSilence is what a fade may become. A host forgets its router's link-layer address with the carrier,
	// and may have asked for it just before that returned.
	LongestSilence = LongestFade + ResolveEvery
	// LongestRoundTrip is that of the slowest path.
	LongestRoundTrip = 3 * time.Second
)

// ARP and neighbor discovery, as Linux does them by default (arp(7), RFC 4861). Nothing is sent to an address until it is resolved.
const (
	// ResolveEvery is the time between two questions for a link-layer address.
	ResolveEvery = time.Second
	// Rechecks of a known address must go unanswered before it is forgotten. They are made about twice a minute.
	Rechecks = 3
)

// Link is what a gateway has measured of itself.
type Link struct {
	// RoundTrip is the mean over its peers, and Echo the longest that a peer of which nothing is known takes to answer.
	RoundTrip, Echo time.Duration
	// Slack is how long its own budget or link may keep an echo, and Lag how long its work waits for the processor.
	Slack, Lag time.Duration
	// Detour is the round trip of the slowest gateway that may be the only way to another, or zero while there are many ways.
	Detour time.Duration
	// Steady: ARP adds nothing to its fades, or to its neighbors'.
	Steady bool
}

// exchange is how long a question and its answer take this gateway.
func (l Link) exchange() time.Duration { return max(l.RoundTrip, l.Slack) + l.Lag }
