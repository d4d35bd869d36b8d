package ids

import (
	"fmt"
	"strconv"
	"strings"
)

// SpellingError is input that cannot be read, but whose meaning can be guessed.
type SpellingError struct {
	Problem string
	// Suggestion is the likely spelling: a prefix, or two ids with a space between them.
	Suggestion string
}

func (e *SpellingError) Error() string { return e.Problem + ": did you mean " + e.Suggestion + "?" }

// ParseID reads a hex id. It may have a 0x prefix, either case and fewer than
// 16 digits or, with all 16, one of ':', '-', '_' and space between groups.
func ParseID(text string) (ID, error) {
	id, _, err := parseDigits(text)
	return id, err
}

func parseDigits(text string) (id ID, digits int, err error) {
	const separators = ":-_ "
	body := strings.TrimPrefix(strings.ToLower(strings.Join(strings.Fields(text), " ")), "0x")
	if body == "" {
		return 0, 0, fmt.Errorf("id %.40q has no digits: want up to 16 hex digits", text)
	}
	grouped, afterDigit := false, false
	for i, r := range body {
		switch value := strings.IndexRune("0123456789abcdef", r); {
		case value >= 0:
			id, digits, afterDigit = id<<4|ID(value), digits+1, true
		case !strings.ContainsRune(separators, r):
			return 0, 0, fmt.Errorf("id %.40q holds %q, which is not a hex digit", text, r)
		case !afterDigit || i == len(body)-1:
			return 0, 0, fmt.Errorf("id %.40q has a %q that is not between two groups of digits", text, r)
		default:
			grouped, afterDigit = true, false
		}
	}
	if digits > idDigits {
		return 0, 0, fmt.Errorf("id %.40q has %d hex digits: the most is 16", text, digits)
	}
	if grouped && digits != idDigits {
		return 0, 0, fmt.Errorf("id %.40q has separators, so it needs all 16 hex digits, not %d", text, digits)
	}
	return id, digits, nil
}

// Beginning returns the ids that begin with the digits of a short id, and that
// range as a prefix. People write 0102 for a feeder, although short ids gain
// zeros on the left. The prefix is empty unless text is a short id.
func Beginning(text string) (r Range, prefix string) {
	id, digits, err := parseDigits(text)
	if err != nil || digits == idDigits {
		return Range{From: id, To: id}, ""
	}
	r = Prefix(id<<(4*(idDigits-digits)), 4*digits)
	return r, fmt.Sprintf("%s/%d", r.From, 4*digits)
}

// ParsePrefix reads ID/BITS, written like a CIDR block.
func ParsePrefix(text string) (Range, error) {
	idText, lengthText, hasLength := strings.Cut(text, "/")
	beginning, suggestion := Beginning(idText)
	switch {
	case !hasLength && suggestion != "":
		return Range{}, &SpellingError{fmt.Sprintf("prefix %.40q has no length", text), suggestion}
	case !hasLength:
		return Range{}, fmt.Errorf("prefix %.40q has no length: want ID/BITS, such as 0102000000000000/16", text)
	}
	id, err := ParseID(idText)
	if err != nil {
		return Range{}, err
	}
	length, err := strconv.ParseUint(strings.TrimSpace(lengthText), 10, 8)
	if err != nil || length > 64 {
		return Range{}, fmt.Errorf("prefix %.40q: the length must be a number from 0 to 64", text)
	}
	r := Prefix(id, int(length))
	if r.From == id {
		return r, nil
	}
	if r.From == 0 {
		r = Prefix(beginning.From, int(length))
	}
	return Range{}, &SpellingError{
		fmt.Sprintf("prefix %.40q has bits set past the first %d", text, length), fmt.Sprintf("%s/%d", r.From, length),
	}
}

// ParseRange reads the two ends of a range.
func ParseRange(from, to string) (r Range, err error) {
	if r.From, err = ParseID(from); err != nil {
		return Range{}, err
	}
	if r.To, err = ParseID(to); err != nil {
		return Range{}, err
	}
	if r.From > r.To {
		return Range{}, &SpellingError{
			fmt.Sprintf("range starts at %s, after its end %s, so swap them", r.From, r.To), fmt.Sprintf("%s %s", r.To, r.From),
		}
	}
	return r, nil
}
