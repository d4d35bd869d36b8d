// Package invalid marks errors that are about bad input, so that each way in
// can tell the caller's mistakes from failures.
package invalid

import (
	"errors"
	"fmt"
)

// Err matches every marked error.
var Err = errors.New("invalid input")

type marked struct{ error }

func (marked) Is(target error) bool { return target == Err }
func (m marked) Unwrap() error      { return m.error }

// Mark returns err, with the same message, as bad input. Nil stays nil.
func Mark(err error) error {
	if err == nil {
		return nil
	}
	return marked{err}
}

// Errorf is fmt.Errorf for bad input.
func Errorf(format string, args ...any) error { return Mark(fmt.Errorf(format, args...)) }
