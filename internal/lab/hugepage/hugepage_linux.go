package hugepage

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Advise asks for huge pages under the next so many bytes of heap. It uses no memory itself.
//
// Go has no setting for this. But advice sticks to addresses, and the heap
// reuses those of a freed block before it takes new ones.
func Advise(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, and is only slower.
	debug.FreeOSMemory()
}
