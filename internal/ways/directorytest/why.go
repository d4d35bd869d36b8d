package directorytest

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/why"
)

// Why has a lossy link, and then a refused greeting, for each gateway that a lookup denies.
func (f *Fake) Why(ctx context.Context, request fernmoor.WhyRequest) (fernmoor.Why, error) {
	found, err := f.Lookup(ctx, request.ID)
	if err == nil || errors.Is(err, fernmoor.ErrConflict) {
		return fernmoor.Why{
			Gateway: found.Gateway, Conflict: found.Conflict, State: directory.PresenceRunning, Summary: "It is not absent: it has just answered.",
			Evidence: []directory.Evidence{}, Guesses: []directory.Guess{}, Warnings: []fernmoor.Warning{},
		}, nil
	}
	facts := why.Facts{ID: request.ID, Now: time.Now(), Partitioned: f.Partitioned}
	if retry, undecided := errors.AsType[*fernmoor.RetryError](err); undecided {
		facts.Undecided = retry.Reason
	}
	facts.Feeder = why.Feeder{Range: fernmoor.Prefix(request.ID, 16), Running: []fernmoor.ID{request.ID + 1}, Complete: true}
	signs := []wire.Sign{
		{Kind: wire.SignHeard, Address: f.Self.Address, Boot: 1, AgeMs: 60_000, Loss: 40, Warnings: []string{"lossy_link"}},
		{Kind: wire.SignUntrusted, Address: f.Self.Address, AgeMs: 1000, ForMs: 30_000},
	}
	facts.Testimonies = []why.Testimony{{Recollection: wire.Recollection{Given: true, Signs: signs, By: f.Self.ID}, At: facts.Now, Near: true}}
	return why.Explain(&facts), nil
}
