package wire

// RollCall asks a gateway to call some others for a watcher, and to say whether each answers as the watcher expects.
type RollCall struct {
	Nonce uint32
	// Key names the list of callees, and Sum is that of the digests expected of them.
	Key uint64
	Sum uint32
	// Callees is empty while the receiver is taken to remember them.
	Callees []Pointer
}

func (m *RollCall) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	integer(c, &m.Key, 8)
	integer(c, &m.Sum, 4)
	c.pointers(&m.Callees)
}

// RollOutcome is what came of a RollCall.
type RollOutcome uint8

// The outcomes.
const (
	// RollDeclined: the receiver has too many others to call.
	RollDeclined RollOutcome = iota
	// RollUnknown: it does not remember the list.
	RollUnknown
	// RollAgrees: the digests have the sum that was expected.
	RollAgrees
	// RollDiffers: they do not, and come with the answer.
	RollDiffers
)

// Roll answers a RollCall.
type Roll struct {
	Nonce   uint32
	Outcome RollOutcome
	// Age is how long before the question's arrival the calls began, since watchers share them.
	Age Span
	// Digests are in the order of the callees. That of one which did not answer is zero.
	Digests []uint32
}

func (m *Roll) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	integer(c, &m.Outcome, 1)
	integer(c, &m.Age, 1)
	for i := range count(c, &m.Digests) {
		integer(c, &m.Digests[i], 4)
	}
}
