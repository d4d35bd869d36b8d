package witness

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// HeardFrom notes a datagram's sender, which may be back from the dead.
func (w *Witness) HeardFrom(from *session.Sender) {
	i, found := w.findObituary(from.ID)
	if !found {
		return
	}
	switch o := w.obituaries[i]; {
	case from.Boot != o.boot || from.Address != o.pointer.Address:
		if !o.returned {
			o.returned, o.at = true, w.self.Now
		}
	case o.fate != wire.Dead:
	case (w.self.Now - o.at).Abs() > longestFlap:
		// It ran all along, so this gateway was cut off from it, and maybe from the others and from word of joiners.
		w.Forget()
	default:
		w.drop(o.id)
		w.suspendVerdictsAround(o.at)
	}
}

// suspendVerdictsAround gives those who fell silent with a gateway that has flapped the time to be heard again too.
// To drop them would lose the truly dead of a storm at every flap.
func (w *Witness) suspendVerdictsAround(at base.Time) {
	for _, o := range w.obituaries {
		if o.fate == wire.Dead && (o.at-at).Abs() < base.MinSilence {
			o.grace = max(o.grace, w.self.Now-o.at+base.MinSilence)
		}
	}
}

// Forget drops every verdict, when this gateway may have missed what became of their subjects.
func (w *Witness) Forget() {
	w.obituaries = slices.DeleteFunc(w.obituaries, func(o *obituary) bool { return o.fate != wire.Suspected })
}

// Arrived shortens every claim that passes over a joiner, and stops denying it. With tell, the other witnesses are told to.
func (w *Witness) Arrived(id skipplus.ID, tell bool) {
	for i := range w.wills {
		w.wills[i].shorten(id)
	}
	for _, o := range w.obituaries {
		changed := o.shorten(id)
		if o.id == id {
			changed, o.returned, o.at = true, true, w.self.Now
		}
		if changed && tell {
			w.tellFellows(o, id)
		} else if changed {
			w.tell(o, id, o.keepers) // the teller may not know of them
		}
	}
}

// tellFellows tells all who may hold an obituary of a joiner.
func (w *Witness) tellFellows(o *obituary, arrived skipplus.ID) {
	if o.view == nil && o.keepers == nil {
		return
	}
	kin, _ := w.bestKin(o)
	if w.tell(o, arrived, slices.Concat(kin, o.keepers, o.view)); o.id == arrived {
		o.view = nil // so that a repeated query does not tell them again
	}
}

func (w *Witness) tell(o *obituary, arrived skipplus.ID, holders []wire.Pointer) {
	for i, holder := range holders {
		if holder.ID != w.self.ID && !slices.Contains(holders[:i], holder) {
			w.pacer.Post(pacer.Notices, holder.Address, &wire.Arrived{ID: arrived})
		}
	}
	if o.id == arrived {
		o.keepers = nil
	}
}
