// Package prefetch asks the processor for memory that is about to be used, and does not wait for it.
//
// A simulator that hops between thousands of gateways finds each one's state outside the cache,
// and would wait for one line of it after another. A request changes nothing, and cannot fail.
package prefetch

import "unsafe"

// Value asks for all of a value.
func Value[T any](value *T) { span(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Referents asks for the start of whatever a value on the heap seems to point at. It reads the value, which should have been asked for earlier.
func Referents[T any](value *T) { referents(unsafe.Pointer(value), unsafe.Sizeof(*value)) }
