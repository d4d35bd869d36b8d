package record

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
