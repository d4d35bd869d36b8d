package base

import "hash/maphash"

// checkSeed differs from process to process. Checks are only compared, so no run depends on it.
var checkSeed = maphash.MakeSeed()

// Check tells a value that was stored on purpose from junk. It is for state that cannot be derived again, and in which junk would last.
type Check uint32

// CheckOf returns the check of a value, which is never zero.
func CheckOf[T comparable](value T) Check { return Check(maphash.Comparable(checkSeed, value)) | 1<<31 }

// Checked is a value with its check. The zero Checked holds none.
type Checked[T comparable] struct {
	value T
	check Check
}

// Set stores a value.
func (c *Checked[T]) Set(value T) { c.value, c.check = value, CheckOf(value) }

// Held reports whether a value has been stored, and no junk has touched it.
func (c *Checked[T]) Held() bool { return c.check != 0 && c.check == CheckOf(c.value) }

// Get returns that value, or else zero.
func (c *Checked[T]) Get() (value T) {
	if c.value != value && c.Held() { // zero needs no check
		return c.value
	}
	return value
}
