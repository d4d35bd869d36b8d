package wire

import "time"

// Tally rides on each Sync between neighbors, so that both ends learn which of their datagrams are late or lost.
type Tally struct {
	// Stamp, unless zero, makes the Sync a numbered one. It is the sender's clock in wrapping units of 16 ms.
	Stamp, Number uint8
	// Got is the last number that the sender has had from the receiver, and Missed how many before it never came.
	Got, Missed uint8
	// Lag is how much longer than usual that one took, in units of LagUnit, from 0 to MaxLag.
	Lag uint8
	// Strain is 0 while the sender's link carries too little to queue, and rises to MaxStrain with the chance that it does.
	Strain uint8
	// Path changes when the sender finds that its delays have changed with no queue to blame.
	Path uint8
}

// The ranges of a Tally's fields. Numbers and paths wrap.
const (
	TallyNumbers = 8
	TallyPaths   = 4
	MaxMissed    = 3
	MaxLag       = 7
	MaxStrain    = 7
)

// LagUnit is the unit of Tally.Lag.
const LagUnit = 40 * time.Millisecond

func (t *Tally) fields(c *codec) {
	own := t.Number&7<<5 | t.Path&3<<3 | t.Strain&7
	heard := t.Lag&7<<5 | t.Missed&3<<3 | t.Got&7
	integer(c, &t.Stamp, 1)
	integer(c, &own, 1)
	integer(c, &heard, 1)
	t.Number, t.Path, t.Strain = own>>5, own>>3&3, own&7
	t.Lag, t.Missed, t.Got = heard>>5, heard>>3&3, heard&7
}
