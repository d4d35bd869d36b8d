package store

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
)

// The history and the registers are lines of fields. Each line ends with its own CRC-32, so damage costs only those that it touches.

const (
	// sumBytes is the length of a space, a CRC in hex and a newline.
	sumBytes  = 2*crc32.Size + 2
	sumFormat = " %08x\n"
	// bufferBytes is far more than a line has.
	bufferBytes = 64 << 10
)

func endLine(text []byte) []byte { return fmt.Appendf(text, sumFormat, crc32.ChecksumIEEE(text)) }

// line is one as it was read. It has no fields if it is not sound.
type line struct {
	fields []string
	// It lies between these offsets.
	start, end int64
}

// soundFields returns none unless a line has its CRC and its end.
func soundFields(text []byte) []string {
	body := text[:max(len(text)-sumBytes, 0)]
	if string(text[len(body):]) != fmt.Sprintf(sumFormat, crc32.ChecksumIEEE(body)) {
		return nil
	}
	return strings.Split(string(body), " ")
}

// readLines calls visit with each line until that returns false. The first is at the given offset.
func readLines(content io.Reader, offset int64, visit func(line) bool) error {
	reader := bufio.NewReaderSize(content, bufferBytes)
	for {
		text, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) && !errors.Is(err, io.EOF) {
			return err
		}
		if len(text) == 0 {
			return nil
		}
		l := line{soundFields(text), offset, offset + int64(len(text))}
		if offset = l.end; !visit(l) {
			return nil
		}
	}
}
