package tenure

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Forgot follows a view that has been dropped. A gateway that is looking for its place drops many, and denies nobody.
// Its holder may have reached one that this gateway is blocked from, so even a fresh verdict is no reason to skip the veto.
func (t *Tenure) Forgot(n *overlay.Neighbor, view []wire.Pointer) {
	if t.Place.since == base.Never {
		return
	}
	lasts := t.Link().Unlisted()
	if n.Accused() && t.Link().Detour == 0 {
		lasts = min(lasts, n.SilentSince()+lasts+n.EchoTakes()-t.Self.Now) // the holder's fade began with its silence
	}
	for _, pointer := range view {
		if f := t.find(pointer.ID); f != nil && f.condemned && !f.relisted {
			f.vetoUntil = max(f.vetoUntil, t.Self.Now+lasts)
		} else {
			t.unlist(pointer.ID, base.Never)
		}
	}
}

// Listed follows an id that a view has gained. Its holder may have reached it after the verdict here.
func (t *Tenure) Listed(id skipplus.ID) {
	if f := t.find(id); f != nil && f.condemned {
		f.relisted = true
	}
}

// Unlisted follows an id that has left a view. Views drop a suspect before its verdict,
// so one that this gateway has not just tried itself may only be in a fade. That also goes for one whose tenure is still to come.
// Where there are few ways, the holder may have been the only one to reach it, so a verdict here counts for nothing.
func (t *Tenure) Unlisted(id skipplus.ID) {
	triedSince := t.Self.Now - t.needs(Recent) - safety.UnlistedVeto
	if t.Link().Detour > 0 {
		triedSince = base.Never
	}
	t.unlist(id, triedSince)
}

// unlist vetoes an id that no view has any more, unless it has said goodbye, or was lost here since a time.
func (t *Tenure) unlist(id skipplus.ID, triedSince base.Time) {
	if len(t.Table.Hints.WithID(id)) > 0 || t.Table.Neighbors.Find(id) != nil {
		return
	}
	if f := t.find(id); f == nil || !f.left {
		t.Vetoes.OnUnlisted(id)
	}
	if f := t.find(id); (f == nil || !f.left && (f.at < triedSince || f.relisted)) && t.inRange(id, base.Never) {
		t.remember(id, t.Self.Now, t.Link().Unlisted())
	}
}
