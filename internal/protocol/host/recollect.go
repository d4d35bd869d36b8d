package host

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Recollect adds the last word of a leaf, whether or not it still has a lease.
func (h *Host) Recollect(id skipplus.ID, r *wire.Recollection) {
	e := h.leases.find(id)
	if e == nil || e.boot == 0 || e.heardAt > h.Self.Now {
		return
	}
	sign := wire.Sign{Address: e.address(), Boot: e.boot, AgeMs: uint64((h.Self.Now - e.heardAt) / time.Millisecond)}
	switch {
	case e.power:
		sign.Kind = wire.SignLastGasp
	case e.left && !e.expelled:
		sign.Kind = wire.SignGoodbye
	}
	traits, _ := wire.UnpackTraits(e.traits)
	for _, trouble := range traits.Troubles {
		sign.Warnings = append(sign.Warnings, trouble.Code)
	}
	r.Signs, r.Revoked = append(r.Signs, sign), r.Revoked || e.revoked
}
