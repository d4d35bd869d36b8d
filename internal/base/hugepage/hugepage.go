// Package hugepage puts the heap on huge pages where the kernel gives them only on request.
// A process that hops between thousands of gateways otherwise misses the TLB at nearly every step.
package hugepage

// blockBytes is small because Go clears all of a block if any part of it has been used before.
const blockBytes = 16 << 20

// Untouched takes so many bytes of the heap's addresses, and next to none of the machine's memory.
func Untouched(bytes int64) [][]byte {
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
	}
	return blocks
}
