package node

import (
	"crypto/rand"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// leastClockStep is above a leap second, and far above what slewing does between two turns.
const leastClockStep = 2 * time.Second

// noticeResumption begins a turn. A snapshot of the machine may be resumed more than once, and each copy would then seal
// with the same nonces. Its sign is time that went missing: by the steady clock, or by the time of day once that is set right.
// A shorter stall is let pass, since the neighbors are still waiting for this run.
func (n *Node) noticeResumption() {
	if n.paused {
		return
	}
	offset := time.Duration(time.Now().UnixNano()) - n.now
	stepped := n.clockOffset != 0 && (offset-n.clockOffset).Abs() >= leastClockStep
	if n.clockOffset = offset; stepped || n.now-n.coreDueAt >= safety.LongestStall {
		n.stir()
		n.role.Renew(n.now, freshEntropy())
	}
}

// freshEntropy asks the kernel, which alone can tell one copy of a snapshot from another.
func freshEntropy() (entropy [32]byte) {
	_, _ = rand.Read(entropy[:]) // It is documented never to fail.
	return entropy
}
