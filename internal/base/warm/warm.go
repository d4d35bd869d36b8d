// Package warm brings memory into the processor's cache ahead of its use.
//
// A gateway that has slept, or shares its core with thousands, finds none of its state there. Ordinary code then
// waits for one line after another. Loads that depend on nothing overlap, so a hundred cost about what four would.
package warm

import "unsafe"

const lineBytes = 64

// Value warms what a pointer points to.
func Value[T any](p *T) { touch(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// Slice warms the elements of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		touch(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0])))
	}
}

// touch returns a sum only so that the compiler keeps the loads. Nobody uses it, so they may race with writes.
//
//go:noinline
//go:norace
func touch(bytes []byte) (sum byte) { //nolint:unparam // See above.
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	return sum
}
