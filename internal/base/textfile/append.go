package textfile

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// Append adds lines to a file in its own encoding, once there is room for them and ready has succeeded.
// Until then blanks hold their place, so neither a full disk nor a kill leaves half a line.
// The file is not replaced, so it keeps its owner, its links, and what others append meanwhile.
func Append(path, lines string, mode fs.FileMode, ready func() error) error {
	end, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, mode)
	if err != nil {
		return err
	}
	defer end.Close()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	encoder := encodingOf(file).NewEncoder()
	encode := func(text string) []byte {
		saved, _ := encoder.Bytes([]byte(text)) // These encodings hold any text.
		return saved
	}
	saved, space, lineEnd := encode(lines), encode(" "), encode("\n")
	held, err := end.Write(append(bytes.Repeat(space, len(saved)/len(space)-1), lineEnd...))
	after, seekErr := end.Seek(0, io.SeekCurrent)
	if seekErr != nil || held == 0 {
		return errors.Join(err, seekErr)
	}
	if err == nil {
		err = ready()
	}
	if err != nil {
		if info, _ := file.Stat(); info != nil && info.Size() == after {
			_ = file.Truncate(after - int64(held)) // Blanks that stay do no harm.
		}
		return err
	}
	_, err = file.WriteAt(saved, after-int64(held))
	return errors.Join(err, file.Sync())
}

// encodingOf goes by the byte order mark, as [Decode] does.
func encodingOf(file io.ReaderAt) encoding.Encoding {
	var mark [2]byte
	_, _ = file.ReadAt(mark[:], 0) // A shorter file has none.
	switch string(mark[:]) {
	case "\xff\xfe":
		return unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	case "\xfe\xff":
		return unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	}
	return encoding.Nop
}
