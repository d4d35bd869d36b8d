package overlay

// edge is how far a neighbor has got in holding this gateway, and in sending its view.
// Its newest Sync sets the state, whatever that was, so junk lasts only until the next one:
//
//	from     when                                     to
//	any      a Sync does not want this gateway        oneWay
//	any      a Sync wants it, but does not hold it    invited
//	any      a Sync's digest differs from the copy's  damaged
//	any      it agrees, and more is to follow         loading
//	any      it agrees, and the view is whole         current
//	current  the copy is dropped, or fails the audit  loading
type edge uint8

const (
	// oneWay is also the state of a neighbor that has said nothing yet.
	oneWay edge = iota
	invited
	loading
	// damaged asks for the whole view with each Sync.
	damaged
	current
	edgeStates
)

// Welcome reports whether a neighbor holds this gateway, or is about to.
func (n *Neighbor) Welcome() bool { return n.edge >= invited }

// Mutual reports whether a neighbor holds this gateway too.
func (n *Neighbor) Mutual() bool { return n.edge >= loading }

// ViewCurrent reports whether the copy of a neighbor's view is whole, and agreed with its last Sync.
func (n *Neighbor) ViewCurrent() bool { return n.edge == current }

func (n *Neighbor) outdateView() {
	if n.edge == current {
		n.edge = loading
	}
}
