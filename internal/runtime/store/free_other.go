//go:build !linux

package store

import (
	"errors"

	"fernmoor.example/fernmoor/internal/base/files"
)

// Only Linux frees a part of a file.

func isFull(error) bool { return false }

func free(files.File, int64, int64) error { return errors.ErrUnsupported }
