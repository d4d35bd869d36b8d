package directory

import (
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

var (
	// ErrNotFound says that no gateway in this part of the network has the id.
	// It does not say that the gateway is switched off: it may be cut off.
	ErrNotFound = errors.New("not found")

	// ErrConflict is the [*RetryError] for an id that two running gateways use. Either may be a copy or stolen,
	// so neither is to be called. The result that comes with it is whole, and has both addresses in [Caveats].
	ErrConflict error = &RetryError{Reason: "two gateways use one id", After: RetryAfter}

	// ErrInvalid matches every error that is about bad input or a bad setting.
	ErrInvalid = invalid.Err
)

// The reasons of a gateway that can answer nothing at all, so that another is better asked.
const (
	ReasonNotJoined = "this gateway has not joined yet"
	ReasonIsolated  = "this gateway has no neighbors"
)

// RetryError says that the directory cannot give a sure answer yet.
type RetryError struct {
	// Reason is the cause, in plain words.
	Reason string
	// After is how long to wait before asking again.
	After time.Duration
	// Taken comes only with a retirement or its undoing. It says that the gateway has taken the decision and spreads it,
	// but that no other machine is known to have stored it. Otherwise nothing has changed.
	Taken bool
}

func (e *RetryError) Error() string { return "retry: " + e.Reason }
