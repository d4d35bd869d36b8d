package audit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"fernmoor.example/fernmoor/internal/base/textfile"
)

var (
	errTooLarge = fmt.Errorf("the file is larger than %d MiB: split it, or keep only the id and feeder columns", MaxFileBytes>>20)
	errWorkbook = errors.New(`the file is a workbook, not text: save the sheet as "CSV UTF-8"`)
)

// nextLine returns a line of valid UTF-8, with LF as its end if it has one. After the last it gives [io.EOF].
type nextLine func() (string, error)

// linesOf reads a file from its start, and holds only one line at a time.
func linesOf(file io.ReaderAt) nextLine {
	scanner := bufio.NewScanner(textfile.Decode(io.NewSectionReader(file, 0, math.MaxInt64)))
	scanner.Buffer(nil, MaxLineBytes+len("\r\n"))
	scanner.Split(splitLines)
	number, size := 0, 0
	return func() (string, error) {
		number++
		switch scanned := scanner.Scan(); {
		case errors.Is(scanner.Err(), bufio.ErrTooLong), len(scanner.Bytes()) > MaxLineBytes:
			return "", fmt.Errorf("line %d is longer than %d MiB: put each gateway on its own line", number, MaxLineBytes>>20)
		case scanner.Err() != nil:
			return "", scanner.Err()
		case !scanned:
			return "", io.EOF
		}
		line := scanner.Text()
		if size += len(line); size > MaxFileBytes {
			return "", errTooLarge
		}
		if number == 1 && (strings.HasPrefix(line, "PK\x03\x04") || strings.HasPrefix(line, "\xd0\xcf\x11\xe0")) {
			return "", errWorkbook
		}
		if bare, _, found := strings.Cut(line, "\r"); found {
			line = bare + "\n"
		}
		return strings.ToValidUTF8(line, "\ufffd"), nil
	}
}

// splitLines ends a line after LF, CRLF or CR.
func splitLines(text []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexAny(text, "\r\n") + 1
	switch {
	case len(text) == 0, !atEOF && (end == 0 || end == len(text)):
		return 0, nil, nil
	case end == 0:
		end = len(text)
	case bytes.HasPrefix(text[end-1:], []byte("\r\n")):
		end++
	}
	return end, text[:end], nil
}

// withoutComments empties a list's comments, in which a quote opens no cell.
func withoutComments(next nextLine) nextLine {
	return func() (string, error) {
		line, err := next()
		if isComment(line) {
			line = "\n"
		}
		return line, err
	}
}

func isComment(line string) bool {
	return strings.HasPrefix(strings.TrimLeft(line, " \t"), "#") && !isErrorValue(strings.TrimSuffix(line, "\n"))
}

// outline is what a first reading of a file shows.
type outline struct {
	// head is as much of the start as may have the header.
	head string
	// listSeparator is the first semicolon or tab outside a comment: a spreadsheet may follow each id of a list with empty cells.
	listSeparator rune
	// firstGarbled is the first line with letters that are not UTF-8, or zero.
	firstGarbled int
}

func outlineOf(file io.ReaderAt) (o outline, err error) {
	var head strings.Builder
	for next, number := linesOf(file), 1; ; number++ {
		line, err := next()
		if errors.Is(err, io.EOF) {
			o.head = head.String()
			return o, nil
		} else if err != nil {
			return o, err
		}
		head.WriteString(line[:min(len(line), MaxLineBytes-head.Len())])
		if o.listSeparator == 0 && !isComment(line) {
			if i := strings.IndexAny(line, ";\t"); i >= 0 {
				o.listSeparator = rune(line[i])
			}
		}
		if o.firstGarbled == 0 && strings.Contains(line, "\ufffd") {
			o.firstGarbled = number
		}
	}
}
