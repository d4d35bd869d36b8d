// Package textfile reads the small text files that operators write: settings, keys and tokens.
package textfile

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes bounds a file, so that a wrong path is refused quickly.
const MaxBytes = 1 << 20

// Read returns a file's text, with LF line ends. It may be several files joined, each with its byte order mark.
func Read(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(Decode(file), MaxBytes+1))
	if err != nil {
		return "", err
	}
	if len(text) > MaxBytes {
		return "", fmt.Errorf("%s is larger than the limit of %d bytes", path, MaxBytes)
	}
	return strings.ReplaceAll(UnixLines(string(text)), "\n\ufeff", "\n"), nil
}

// Decode honors and removes a byte order mark, as Windows tools write.
func Decode(saved io.Reader) io.Reader {
	return transform.NewReader(saved, unicode.BOMOverride(transform.Nop))
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// UnixLines returns text with each line end, be it CRLF or CR, as LF.
func UnixLines(text string) string { return lineEnds.Replace(text) }

// IsPipe reports whether a file can be read only once, as with --key-file <(command).
func IsPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}
