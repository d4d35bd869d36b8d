package directory

import (
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// MaxBatch is the most ids in one [Batch].
const MaxBatch = 65536

// Batch is many lookups.
type Batch struct {
	// IDs may be in any order. One that is repeated is answered once.
	IDs []ID
	// Profiles asks for each gateway's profile too.
	Profiles bool
	// Timeout bounds each of up to three tries for an id, not the batch. By default a try has all
	// the time until the context's deadline, or [DefaultTimeout] if there is none.
	Timeout time.Duration
}

// Check reports whether the batch is within the limits.
func (b Batch) Check() error {
	switch {
	case len(b.IDs) > MaxBatch:
		return invalid.Errorf("a batch of %d ids is larger than the limit of %d: split it", len(b.IDs), MaxBatch)
	case b.Timeout < 0 || b.Timeout > MaxTimeout:
		return invalid.Errorf("timeout %s is not from 0 to %s", b.Timeout, MaxTimeout)
	}
	return nil
}

// Result is the answer for one id of a batch.
type Result struct {
	ID ID
	// Err is nil if the gateway was found, and else [ErrNotFound] or a [*RetryError] such as [ErrConflict].
	Err error
	// Gateway ran at its address at some moment between the start of the batch and this result.
	Gateway Record
	Caveats
}
