//go:build !linux

package store

import "testing"

// ReadOnly cannot be arranged here.
func (*History) ReadOnly(*testing.T, func()) bool { return false }
