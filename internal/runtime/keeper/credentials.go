package keeper

import (
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// ErrRevoked refuses credentials at a reload.
var ErrRevoked = invalid.Errorf("the certificate has been revoked: enroll this gateway again")

// Credentials returns those in use, or nil. It is called outside a turn.
func (k *Keeper) Credentials() (own *credential.Credentials) {
	k.driver.Hold(func() { own = k.config.Credentials })
	return own
}

// CheckCredentials readies others for a gateway that has some, unless they would put it out of its fleet.
// It is called outside a turn, since it checks the signature of every revocation. It needs no disk.
func (k *Keeper) CheckCredentials(own *credential.Credentials) (gateway.NewCredentials, error) {
	next, old := gateway.NewCredentials{Credentials: own}, k.Credentials()
	if own.ID != old.ID || own.Trust.Network() != old.Trust.Network() {
		return next, invalid.Errorf("they are for gateway %v in the network %.80q, and this is %v in %.80q: only a restart changes that",
			own.ID, own.Trust.Network(), old.ID, old.Trust.Network())
	}
	sorted, earlier := &next.Revocations, old.Trust.Revokers()
	var shutOut, neighbors int
	var keysEnded, outside bool
	k.driver.Hold(func() {
		core := k.driver.Core()
		sorted.Before, keysEnded, earlier = core.Keyring(), k.keysEnded, slices.Concat(earlier, k.revokers)
		shutOut = core.ShutOutBy(own.Trust)
		neighbors, _ = core.TableSize()
		outside = k.IsOutsideFleet()
	})
	switch {
	case outside: // It may have missed steps of replacing the authority, and so may its neighbors.
	case !own.SharesAuthorityWith(old):
		return next, invalid.Errorf("they have no authority in common with those in use: only a restart moves a gateway to another fleet")
	case 2*shutOut > neighbors:
		return next, invalid.Errorf("ca.crt lacks the authority of %d of this gateway's %d neighbors, which it would no longer hear: "+
			"enroll those first, or restart it if that is meant", shutOut, neighbors)
	}
	_, former := revokersUnder(own.Trust, earlier)
	sorted.After = keyring.Recall(own.Trust, former, sorted.Before.All(), keysEnded || sorted.Before.Revocations.Summary().Len > 0)
	if own.Number != old.Number && len(sorted.After.Ending(own.Holder)) > 0 {
		return next, ErrRevoked
	}
	return next, nil
}

// IsOutsideFleet reports whether the gateway has no place in its fleet that a reload could cost it. One that is joining has.
func (k *Keeper) IsOutsideFleet() bool {
	return k.driver.Role().Isolated() || slices.ContainsFunc(k.status().Warnings, func(w base.Warning) bool { return w.Code.CutsOff() })
}

// SetCredentials gives the gateway those that [Keeper.CheckCredentials] has returned. The disk follows with its next save.
func (k *Keeper) SetCredentials(next gateway.NewCredentials) {
	k.config.Credentials = next.Credentials
	k.driver.Drive(func(now base.Time, _ *gateway.Gateway) { k.driver.Role().SetCredentials(now, next) })
	k.SetKeys(k.keys)
	k.noticeKeyring(0)
}

// SetSeeds follows a change of Config.Seeds.
func (k *Keeper) SetSeeds(seeds []string) {
	h := &k.heritage
	h.present.Seeds = sumOfSeeds(seeds)
	if h.doubt == nil && len(h.lineage.Tags) > 0 {
		h.lineage = h.lineage.Then(h.present)
		k.record(recorder.FolderChanged{})
	}
}
