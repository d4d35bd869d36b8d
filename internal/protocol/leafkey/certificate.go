package leafkey

import (
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Certificate returns that of a run, or the zero value. A nil Leaves knows none.
func (l *Leaves) Certificate(leaf skipplus.ID, boot uint64) credential.Holder {
	if l == nil || l.find(leaf, boot) == nil {
		return credential.Holder{}
	}
	return l.find(leaf, boot).holder
}
