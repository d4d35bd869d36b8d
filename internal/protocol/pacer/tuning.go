package pacer

import "time"

// These constants tune one gateway, and its caps apply on insertion. Gateways that differ in them still work together.
const (
	// MaxTryGap bounds the time between tries, so that slow links lengthen a verdict only by their round trip.
	MaxTryGap = 500 * time.Millisecond
)
