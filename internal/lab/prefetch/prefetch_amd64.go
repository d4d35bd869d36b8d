package prefetch

import "unsafe"

//go:noescape
func span(at unsafe.Pointer, bytes uintptr)

//go:noescape
func referents(at unsafe.Pointer, bytes uintptr)
