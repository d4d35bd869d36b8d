package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/base/files"
)

// isFull reports whether a write has failed for want of room that free could make.
func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// free gives back the room between two offsets, which then reads as zeros.
func free(of files.File, from, to int64) error {
	file, isMachines := of.(*os.File)
	if !isMachines {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
}
