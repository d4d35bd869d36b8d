package study

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// The bug has shown only in fleets that take an hour to simulate, so this is the same scenario in small.
func TestABlackStartKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	outcomes, err := Sweep(t.Context(), Trials([]string{"black-start"}, []int{200}, 1, 1), 1<<30, func(Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := outcomes[0].Report; !verdict.OK {
		err = errors.New(verdict.Summary())
	}
	knownbug.Sometimes(t, "k24-mass-rejoin-at-full-size", err)
}
