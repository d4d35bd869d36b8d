package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Wait says what a search lacks of a gateway.
type Wait uint8

// The waits. One that a receiver does not know counts as ForAnswer.
const (
	// ForAnswer: it is taken for running, and its own word has not come.
	ForAnswer Wait = iota
	// ForVerdict: it is silent, and its neighbors have neither found it nor given it up.
	ForVerdict
	// ForCrossing: a block may hide it, and no word has come across.
	ForCrossing
	// ForLeaf: it is a leaf that has not answered, and whose hosts cannot yet deny it. Only an origin gives this.
	ForLeaf
)

// String returns the wait's name in the HTTP API.
func (w Wait) String() string {
	switch w {
	case ForVerdict:
		return "verdict"
	case ForCrossing:
		return "crossing"
	case ForLeaf:
		return "leaf"
	case ForAnswer:
	}
	return "answer"
}

// Awaited is a gateway that keeps a search from ending. No answer rests on it.
type Awaited struct {
	ID   skipplus.ID
	Wait Wait
}

func (a *Awaited) fields(c *codec) {
	c.id(&a.ID)
	integer(c, &a.Wait, 1)
}
