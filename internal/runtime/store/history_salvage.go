package store

import (
	"errors"
	"io"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
)

const (
	// A block that has failed for lastingAfter, and no more than lastingUntil, is taken for bad. Trims are tried less often than the first.
	lastingAfter, lastingUntil = 10 * time.Second, 3 * trimPause
	blockBytes                 = 4096
)

// mend follows a use of the file, and returns its error. One bad block would stop all recording, so the rest is copied to a new file.
// A disk that fails as a whole takes no copy.
func (h *History) mend(failure error, now time.Time) error {
	switch lasted := now.Sub(h.failedAt); {
	case !errors.Is(failure, syscall.EIO):
	case h.failedAt.IsZero() || lasted > lastingUntil:
		h.failedAt = now
	case lasted >= lastingAfter:
		h.failedAt = now
		return errors.Join(failure, h.salvage())
	}
	return failure
}

func (h *History) salvage() error {
	file, err := files.Open(h.folder.system, h.path)
	if err != nil {
		return err
	}
	defer file.Close()
	found, err := file.Stat()
	if err != nil {
		return err
	}
	return h.folder.system.Replace(h.path, func(out files.File) error {
		lost, err := copyReadable(out, h.content(file), found.Size())
		if err = errors.Join(err, out.Sync()); err == nil && lost {
			_ = h.folder.system.Link(h.path, h.path+".damaged") // The block may yet be read. One such file is enough.
		}
		return err
	})
}

// copyReadable writes zeros for each block that cannot be read, which then count as damage.
func copyReadable(out io.Writer, in io.ReaderAt, size int64) (lost bool, err error) {
	buffer := make([]byte, blockBytes)
	for offset := int64(0); offset < size && err == nil; offset += blockBytes {
		block := buffer[:min(blockBytes, size-offset)]
		if _, err = in.ReadAt(block, offset); errors.Is(err, syscall.EIO) {
			lost, err = true, nil
			clear(block)
		}
		if err == nil {
			_, err = out.Write(block)
		}
	}
	return lost, err
}
