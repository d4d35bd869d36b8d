// Package fold finds a text in others as a person would: whatever their case, accents, spacing, quotes and dashes.
package fold

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Finder looks for one text. It is not safe for concurrent use.
type Finder struct {
	wanted, buffer []byte
	// folded has the characters that it has met. The library takes a microsecond for each, and names share most.
	folded map[rune]string
}

// NewFinder returns nil if nothing of the text counts.
func NewFinder(text string) *Finder {
	f := &Finder{folded: map[rune]string{}}
	f.wanted = bytes.TrimSpace(f.appendFolded(nil, []byte(text)))
	if len(f.wanted) == 0 {
		return nil
	}
	return f
}

// IsIn reports whether some text holds the wanted one. Bytes that are not UTF-8 hide nothing beside them.
func (f *Finder) IsIn(text []byte) bool {
	f.buffer = f.appendFolded(f.buffer[:0], text)
	return bytes.Contains(f.buffer, f.wanted)
}

func (f *Finder) appendFolded(to, text []byte) []byte {
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		text = text[size:]
		if r > ' ' && r < utf8.RuneSelf {
			to = append(to, byte(plain(unicode.ToLower(r))))
			continue
		}
		folded := f.fold(r)
		if folded != " " || !bytes.HasSuffix(to, []byte(folded)) {
			to = append(to, folded...)
		}
	}
	return to
}

func (f *Finder) fold(r rune) string {
	folded, known := f.folded[r]
	if !known {
		// Folding can give characters that come apart, and parting can give capitals.
		parted := norm.NFKD.String(strings.Map(plain, string(r)))
		folded = bareLetters.Replace(strings.Map(plain, norm.NFKD.String(cases.Fold().String(parted))))
		f.folded[r] = folded
	}
	return folded
}

// bareLetters spells the small letters that Unicode does not take apart as people do who lack the key.
var bareLetters = strings.NewReplacer(
	"ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ı", "i", "ɨ", "i", "ʉ", "u", "ƀ", "b", "ǥ", "g", "ƶ", "z", "ŋ", "n",
	"æ", "ae", "œ", "oe", "þ", "th",
)

// plain undoes what phones make of quotes and dashes. It drops accents, and characters that show nothing.
func plain(r rune) rune {
	switch r {
	case '‘', '’', '‚', 'ʼ', 'ʻ', '´', '`', '‹', '›', '′':
		return '\''
	case '“', '”', '„', '«', '»', '″':
		return '"'
	case '−':
		return '-'
	}
	switch {
	case unicode.IsSpace(r):
		return ' '
	case r < utf8.RuneSelf:
		return r
	case unicode.In(r, unicode.Mn, unicode.Cf):
		return -1
	case unicode.Is(unicode.Pd, r):
		return '-'
	}
	return r
}
