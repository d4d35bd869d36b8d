package forward

import (
	"bytes"
	"cmp"
	"os"
	"slices"
)

// A new epoch must be saved before it is sent, so a full disk would stop forwarding. A spare file keeps room for that.

const (
	spareSuffix = ".spare"
	// roomToGrow is left blank at the end of both files. Neither ever shrinks, since another program could take that room.
	roomToGrow = 2048
)

func padded(text []byte, size int) []byte {
	return slices.Concat(text, bytes.Repeat([]byte{' '}, max(size-len(text), 0)))
}

// overwriteSpare keeps all the room that a file's spare has.
func overwriteSpare(path string, text []byte) error {
	spare, err := os.OpenFile(path+spareSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	was, err := spare.Stat()
	if err == nil {
		_, err = spare.Write(padded(text, int(was.Size())))
	}
	return cmp.Or(err, spare.Sync(), spare.Close())
}

// reserveSpare makes sure, if it can, that a file's spare has room for somewhat more than so many bytes.
func reserveSpare(path string, size int) {
	if spare, err := os.Stat(path + spareSuffix); err != nil || spare.Size() < int64(size+roomToGrow/2) {
		_ = overwriteSpare(path, padded(nil, size+roomToGrow)) // The next save tries again.
	}
}

// writeBySpare replaces a file as a whole, in room that the disk has given already. The old file becomes the next spare.
func writeBySpare(path string, text []byte) error {
	if err := overwriteSpare(path, text); err != nil {
		return err
	}
	// If the old file cannot be kept, this save is still sound.
	spare, old := path+spareSuffix, path+spareSuffix+".next"
	_, _ = os.Remove(old), os.Link(path, old)
	if err := os.Rename(spare, path); err != nil {
		return err
	}
	_ = os.Rename(old, spare)
	return nil
}
