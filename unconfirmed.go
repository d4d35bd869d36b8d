package fernmoor

import (
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Unconfirmed is a gateway that keeps a range from being complete.
type Unconfirmed = directory.Unconfirmed

// Wait says what is lacking of such a gateway.
type Wait = directory.Wait

// The waits of package [directory].
const (
	WaitAnswer   = directory.WaitAnswer
	WaitVerdict  = directory.WaitVerdict
	WaitCrossing = directory.WaitCrossing
	WaitLeaf     = directory.WaitLeaf
)

func unconfirmedOf(answer search.Answer) (unconfirmed []Unconfirmed) {
	for _, awaited := range answer.Unconfirmed {
		unconfirmed = append(unconfirmed, Unconfirmed{ID: awaited.ID, WaitsFor: Wait(awaited.Wait.String())})
	}
	return unconfirmed
}
