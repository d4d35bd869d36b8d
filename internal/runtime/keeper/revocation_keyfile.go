package keeper

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// joinTakes is how long revocations wait for a gateway that is still looking for its fleet.
	joinTakes = 10 * time.Second
	// Neighbors are asked about key files one at a time, for long enough to hear all of them on the longest path.
	askAboutKeyFileEvery, askAboutKeyFileFor = 100 * time.Millisecond, 12 * time.Second
)

var errOutsideFleet = retry("nothing has changed: this agent does not reach its fleet, so it cannot tell whether that would " +
	"shut out other gateways. Ask another agent, or add --force")

// checkKeyFile refuses revocations that would end a key file without saying so, as a fleet's first do.
func (r *revocation) checkKeyFile() {
	if slices.ContainsFunc(r.entries, revokes(credential.FleetKey)) {
		r.checkSigners()
	} else {
		r.lookAtKeyFile(0, 0)
	}
}

// lookAtKeyFile takes for how long the gateway has been outside its fleet, and for how long it has asked.
func (r *revocation) lookAtKeyFile(outsideFor, askedFor time.Duration) {
	k := r.k
	if outsideFor >= joinTakes {
		r.finish(errOutsideFleet)
		return
	}
	use := k.driver.Core().KeyFileUse(r.entries)
	switch {
	case use.State == keyring.KeyFileEnded:
		r.checkSigners()
		return
	case use.State == keyring.KeyFileShown:
		r.finish(invalid.Errorf("nothing is revoked: the fleet still admits gateways with only its key file, "+
			"as %v says of itself. End that first with 'fernmoor revoke --fleet-key', or at once with --force", use.By))
		return
	case use.State == keyring.KeyFileUnknown || recorder.CutOff(k.status()):
		outsideFor += askAboutKeyFileEvery
	case use.State == keyring.KeyFileNone || askedFor >= askAboutKeyFileFor:
		r.checkSigners()
		return
	default:
		k.driver.Drive(func(now base.Time, core *gateway.Gateway) { core.AskAboutKeyFile(now) })
		askedFor += askAboutKeyFileEvery
	}
	r.wait(k.driver.Clock()+askAboutKeyFileEvery, func() { r.lookAtKeyFile(outsideFor, askedFor) })
}
