package directory

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Defaults and limits of requests.
const (
	// DefaultTimeout applies to a request whose context has no deadline.
	DefaultTimeout = 3 * time.Second
	// MaxTimeout is the longest that one request takes, whatever its deadline.
	MaxTimeout = time.Minute
	// RetryAfter is the usual [RetryError.After].
	RetryAfter = time.Second
	// DefaultLimit and MaxLimit count the gateways in one page of a range.
	DefaultLimit = 256
	MaxLimit     = 4096
)

// Peer is a gateway, and the address of its directory port. A leaf behind NAT has none.
type Peer struct {
	ID      ID             `json:"id"`
	Address netip.AddrPort `json:"address"`
}

// Record is a gateway with what it publishes about itself.
type Record struct {
	Peer
	Profile
}

// Caveats say what else is known about the ids of a request. They come with
// [ErrNotFound] and with a [*RetryError] too, in a result that is otherwise empty.
type Caveats struct {
	// Silent lists those that were expected and not reached, in id order. It may lack some.
	// Each has its last address, or the zero value if that is not known.
	Silent []Peer `json:"silent,omitempty"`
	// SilentMs, with [ErrNotFound], is how long that gateway has been silent at the least. It is zero if that is not known.
	SilentMs int64 `json:"silent_ms,omitempty"`
	// Unconfirmed, with the retry of a range, lists those that it was still waiting for, in id order.
	// It is empty if that is not known, or if they are more than a feeder has. A retry denies nobody, listed or not.
	Unconfirmed []Unconfirmed `json:"unconfirmed,omitempty"`
	// Conflict has both addresses of each id that two gateways are using, in id order.
	// The first is the one in the answer, which may be the copy.
	Conflict []Peer `json:"conflict,omitempty"`
	// Partitioned says that the gateway that was asked reaches less than half of
	// the fleet it knew, or has yet to recover from that. What it calls absent may well be running in the rest.
	// It also marks the denial of a leaf that no site of hosts is sure of.
	Partitioned bool `json:"partitioned,omitempty"`
	AddressMarks
}

// Unconfirmed is a gateway that keeps a range from being complete.
type Unconfirmed struct {
	ID       ID   `json:"id"`
	WaitsFor Wait `json:"waits_for"`
}

// Wait says what is lacking of an [Unconfirmed] gateway. Later releases may add others.
type Wait string

// The waits.
const (
	// WaitAnswer says that it is taken for running, but its own answer has not come.
	WaitAnswer Wait = "answer"
	// WaitVerdict says that it is silent, and its neighbors have neither found it nor given it up.
	WaitVerdict Wait = "verdict"
	// WaitCrossing says that a block in the network may hide it, and no word has come across.
	WaitCrossing Wait = "crossing"
	// WaitLeaf says that it is a leaf which has not answered, and whose hosts cannot deny it yet.
	WaitLeaf Wait = "leaf"
)

// Contested returns [ErrConflict] if there is a conflict, and else nil.
func (c Caveats) Contested() error {
	if len(c.Conflict) > 0 {
		return ErrConflict
	}
	return nil
}

// Doubt returns a [*RetryError] if a complete list cannot be taken at its word: it has an id that two
// gateways use, or comes from a gateway that is cut off.
func (c Caveats) Doubt() error {
	if c.Partitioned {
		return &RetryError{Reason: "the gateway that was asked is cut off", After: RetryAfter}
	}
	return c.Contested()
}

// Found is the answer to a lookup. The gateway itself gave it, after the lookup began, but see [WithMaxAge].
type Found struct {
	Gateway Record `json:"gateway"`
	Hops    int    `json:"hops"`
	// Path lists the gateways that a traced lookup passed after its origin, the target last. With an error, it says how far the lookup got.
	Path []ID `json:"path,omitempty"`
	Caveats
}

// Page is a stretch of a range from which no gateway is missing.
type Page = PageOf[Peer]

// PageOf is a [Page] of addresses alone, or of whole records.
type PageOf[Member Peer | Record] struct {
	// Gateways are in id order.
	Gateways []Member `json:"gateways"`
	// Next is where the following page starts, or nil on the last page.
	Next *ID `json:"next"`
	// Ahead cuts the rest of a long range into stretches that may be asked for side by side. These are where each starts, but the first.
	// Only a gateway with the budget for that gives them. They are advice, and say nothing of who runs.
	Ahead []ID `json:"ahead,omitempty"`
	Caveats
}

// CheckRange reports whether a range can be asked for.
func CheckRange(r Range) error {
	if r.From > r.To {
		return invalid.Errorf("range starts at %s, after its end %s: swap them", r.From, r.To)
	}
	return nil
}
