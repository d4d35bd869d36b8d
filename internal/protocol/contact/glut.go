package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxOpen is how many held candidates an overfull table challenges at a time.
// If all took turns, none would be given up before nearly all tries had been sent.
const maxOpen = 256

// glut keeps a table going that is full of garbage which has no heir, and so must all be tried from here.
type glut struct{ contacts *Contacts }

// includes reports whether a candidate is one of hundreds of that kind, after dozens have failed all their tries.
func (g glut) includes(k *candidate) bool {
	c := g.contacts
	return c.IsHub() && len(c.candidates.lost) >= maxLost && k.duty == held && k.state == chosen && !c.pacer.Flooded()
}

// lookFor has helpers try a candidate, unless it is in a glut, of which they could try only the odd one.
func (g glut) lookFor(k *candidate) {
	if !g.includes(k) {
		g.contacts.Knocks.lookFor(k)
	}
}

// roomToOpen returns how many more held candidates may get their first try.
func (g glut) roomToOpen() int {
	active, room := g.contacts.candidates.active, maxOpen
	if len(active) <= maxHeld {
		return len(active)
	}
	for _, k := range active {
		if k.duty == held && k.challenged() && k.challenge.Open() {
			room--
		}
	}
	return room
}

// admit adds a candidate. In a full table, one that the rule wants takes the place of another
// that has been sent its last try. That one's echo still counts if it comes.
func (g glut) admit(pointer wire.Pointer, owed duty) *candidate {
	c, t := g.contacts, g.contacts.candidates
	if k := t.add(pointer, owed); k != nil || !base.Usable(pointer.Address) || !c.isNews(pointer, c.self.BitsOf(pointer.ID)) {
		return k
	}
	i := slices.IndexFunc(t.active, func(k *candidate) bool {
		return k.duty == held && k.challenged() && !k.owed && k.challenge.Tries >= c.triesFor(k, 0)
	})
	if i < 0 {
		return nil
	}
	t.giveUp(t.active[i])
	return t.insert(pointer, owed)
}
