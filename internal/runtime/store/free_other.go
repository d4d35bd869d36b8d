//go:build !linux

package store

import (
	"errors"
	"os"
)

// Only Linux frees a part of a file.

func isFull(error) bool { return false }

func free(*os.File, int64, int64) error { return errors.ErrUnsupported }
