package route

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// SilentMs returns how long an id that this gateway denies has been silent at the least. It is never zero.
func (r *Router) SilentMs(id skipplus.ID) uint32 {
	since := max(r.Contacts.Knocks.SilentSince(id), r.Tenure.Place.Since(), r.Tenure.Vetoes.HiddenUntil()) // before those, this gateway could not have heard it
	return uint32(min(max((r.Self.Now-since).Milliseconds(), 1), math.MaxUint32))
}
