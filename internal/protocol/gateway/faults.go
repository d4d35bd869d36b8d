package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
)

// Plant is a fault: it stores pointers unchecked, as proved neighbors. With
// replace it first erases every pointer, view, hint, seed and remembered peer.
func (g *Gateway) Plant(now base.Time, pointers []contact.Planted, replace bool) {
	g.setClock(now)
	g.contacts.Plant(pointers, replace)
}
