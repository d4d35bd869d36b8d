package forward

import (
	"cmp"
	"os"
)

// A new epoch must be saved before it is sent, so a full disk would stop forwarding. A spare file keeps room for that.

const (
	spareSuffix = ".spare"
	// roomToGrow is how much larger than the state file its spare is made.
	roomToGrow = 4096
)

// reserveSpare makes sure, if it can, that a file's spare has room for so many bytes.
func reserveSpare(path string, size int) {
	if spare, err := os.Stat(path + spareSuffix); err != nil || spare.Size() < int64(size) {
		_ = os.WriteFile(path+spareSuffix, make([]byte, size+roomToGrow), 0o600) // The next save tries again.
	}
}

// writeBySpare replaces a file as a whole, in room that the disk has given already. The old file becomes the next spare.
func writeBySpare(path string, text []byte) error {
	spare, err := os.OpenFile(path+spareSuffix, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = spare.Write(text)
	if err = cmp.Or(err, spare.Truncate(int64(len(text))), spare.Sync(), spare.Close()); err != nil {
		return err
	}
	// If the old file cannot be kept, this save is still sound.
	old := spare.Name() + ".next"
	_, _ = os.Remove(old), os.Link(path, old)
	if err := os.Rename(spare.Name(), path); err != nil {
		return err
	}
	_ = os.Rename(old, spare.Name())
	return nil
}
