package record

import "time"

// markBit is set in the stored number of an Outcome or of News that was marked partitioned.
// Records of 0.3.0 and earlier never have it.
const markBit = 1 << 4

// WithMark returns the number under which an Outcome or News is stored.
func WithMark[Kind Outcome | News | State](kind Kind, partitioned bool) int {
	if partitioned {
		return int(kind) | markBit
	}
	return int(kind)
}

// CutMark undoes WithMark.
func CutMark[Kind Outcome | News | State](stored int) (kind Kind, partitioned bool) {
	return Kind(stored &^ markBit), stored&markBit != 0
}

// stalledBit is set in a stored Outcome that Reply.Stalled follows.
const stalledBit = markBit << 1

func (e *encoder) outcome(r Reply) {
	if r.Stalled == 0 {
		e.ints(WithMark(r.Outcome, r.Partitioned))
		return
	}
	e.ints(WithMark(r.Outcome, r.Partitioned)|stalledBit, int(r.Stalled.Microseconds()))
}

func (d *decoder) outcome(r *Reply) {
	stored := d.int()
	r.Outcome, r.Partitioned = CutMark[Outcome](stored &^ stalledBit)
	if stored&stalledBit != 0 {
		r.Stalled = time.Duration(d.int()) * time.Microsecond
	}
}
