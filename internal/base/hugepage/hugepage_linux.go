package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Advise asks for huge pages under the next so many bytes of heap. It uses no memory itself.
//
// Go has no setting for this. But advice sticks to addresses, and the heap
// reuses those of freed blocks before it takes new ones.
func Advise(bytes int64) {
	blocks := Untouched(bytes)
	for _, block := range blocks {
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and is only slower.
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
