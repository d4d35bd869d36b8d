package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// joinTakes is how long revocations wait for a gateway that is still looking for its fleet.
	joinTakes = 10 * time.Second
	// Neighbors are asked about key files one at a time, for long enough to hear all of them on the longest path.
	askAboutKeyFileEvery, askAboutKeyFileFor = 100 * time.Millisecond, 12 * time.Second
)

var errOutsideFleet = &directory.RetryError{
	Reason: "nothing has changed: this agent does not reach its fleet, so it cannot tell whether that would " +
		"shut out other gateways. Ask another agent, or add --force",
	After: directory.RetryAfter,
}

// checkKeyFile refuses revocations that would end a key file without saying so, as a fleet's first do.
func (n *Node) checkKeyFile(entries []register.Entry) error {
	if slices.ContainsFunc(entries, revokes(credential.FleetKey)) {
		return nil
	}
	var outsideFor, askedFor time.Duration
	for outsideFor < joinTakes {
		var use keyring.KeyFileUse
		if !n.turn(func() { use = n.core.KeyFileUse(entries) }) {
			return ErrStopping
		}
		switch {
		case use.State == keyring.KeyFileEnded:
			return nil
		case use.State == keyring.KeyFileShown:
			return invalid.Errorf("nothing is revoked: the fleet still admits gateways with only its key file, "+
				"as %v says of itself. End that first with 'fernmoor revoke --fleet-key', or at once with --force", use.By)
		case use.State == keyring.KeyFileUnknown || recorder.CutOff(n.Status()):
			outsideFor += askAboutKeyFileEvery
		case use.State == keyring.KeyFileNone || askedFor >= askAboutKeyFileFor:
			return nil
		default:
			n.call(func() { n.core.AskAboutKeyFile(n.now) })
			askedFor += askAboutKeyFileEvery
		}
		time.Sleep(askAboutKeyFileEvery)
	}
	return errOutsideFleet
}
