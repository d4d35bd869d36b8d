package gateway

// Plant is a fault: it stores pointers unchecked, as proved neighbors. With
// replace it first erases every pointer, view, hint, seed and remembered peer.
func (g *Gateway) Plant(now Time, pointers []Planted, replace bool) {
	g.setClock(now)
	g.contacts.Plant(pointers, replace)
}
