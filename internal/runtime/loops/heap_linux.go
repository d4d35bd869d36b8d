package loops

import "fernmoor.example/fernmoor/internal/base/hugepage"

const (
	// From manyNodes on, a turn misses the TLB at nearly every step. Fewer are not worth the memory that huge pages round up.
	manyNodes = 128
	// bytesPerNode includes the collector's room.
	bytesPerNode = 256 << 10
)

// adviseHeap asks for huge pages for as many nodes again, whenever their number has doubled. The caller holds the mutex of loops.
func adviseHeap() {
	seated := 0
	for _, l := range loops.running {
		seated += l.seated
	}
	if seated >= max(loops.advised, manyNodes) {
		loops.advised = 2 * seated
		hugepage.Advise(int64(loops.advised) * bytesPerNode)
	}
}
