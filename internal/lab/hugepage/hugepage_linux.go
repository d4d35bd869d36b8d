package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// blockBytes is small because Go clears all of a block if any part of it has been used before.
const blockBytes = 16 << 20

// Advise asks for huge pages under the next so many bytes of heap. It uses no memory itself.
//
// Go has no setting for this. But advice sticks to addresses, and the heap
// reuses those of freed blocks before it takes new ones.
func Advise(bytes int64) {
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and is only slower.
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
