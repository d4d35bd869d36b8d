// Package health gathers the versions, keys and warnings of every gateway in a range.
//
// One gateway's budget would need over four minutes to ask 60,000 others. So the asker only runs a
// [Survey], which hands pieces of the range to gateways that live there. Each of those lists one
// page, asks its members, and sends back one datagram: see [Collect].
//
// Both use only the core's public requests, and have no clock or goroutine, so the simulator can run them too.
package health

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Core is the gateway that does the asking. It calls each done once, later, and never two at a time.
type Core interface {
	Range(request search.RangeRequest, done func(search.Answer))
	Inquire(request gateway.InquiryRequest, done func(search.Answer))
	Status() gateway.Status
}

const (
	// pageSize is about as many ids as one datagram of findings holds.
	pageSize = 40
	// inquiryTimeout outlasts the longest round trip that is supported.
	listTimeout, inquiryTimeout = 8 * time.Second, 4 * time.Second
	// anyLease has a leaf listed without a call, since surveys would use up its plan. Its hosts answer for it.
	anyLease = 2 * leaf.MaxKeepalive
	// quickTimeout allows for one gateway that does not answer. It is how long a dead collector holds a piece up.
	quickTimeout = inquiryTimeout + 3*time.Second
	// pieceTimeout, for the last tries, allows for a listing, and for three waves of inquiries that all go unanswered.
	pieceTimeout = listTimeout + 3*inquiryTimeout + 2*time.Second
)

// affordable returns how many replies of a size may be awaited at once: what half a second of the link carries.
func affordable(status gateway.Status, replyBytes int) int {
	rounds := float64(time.Second/2) / float64(status.Round)
	return max(2, int(rounds*min(float64(status.LinkBytes)/float64(replyBytes), float64(status.Budget))))
}
