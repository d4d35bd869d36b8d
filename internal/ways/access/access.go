// Package access is the list of an API's callers, each with a token of its own. Its file has only the tokens' hashes:
//
//	NAME read|operate SHA256 [prefix=ID/BITS] [expires=TIME]
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"fernmoor.example/fernmoor"
)

// Role is what a caller may do.
type Role string

// The roles.
const (
	Read    Role = "read"
	Operate Role = "operate"
)

const maxNameBytes = 64

// fixed is how many words come before a line's limits.
const fixed = 3

// Caller is the holder of a token.
type Caller struct {
	Name string
	Role Role
	// Within, unless nil, is all that it may ask about or change.
	Within *fernmoor.Range
	// Expires is zero if it never does.
	Expires time.Time
	// limitsBytes is the length of the limits in its line.
	limitsBytes int
}

// Expired goes by this machine's clock.
func (c Caller) Expired() bool { return !c.Expires.IsZero() && !time.Now().Before(c.Expires) }

// Covers reports whether a range lies within the caller's prefix.
func (c Caller) Covers(r fernmoor.Range) bool {
	return c.Within == nil || c.Within.Contains(r.From) && c.Within.Contains(r.To)
}

// Clip returns the parts of some spans that lie within the caller's prefix.
func (c Caller) Clip(spans []fernmoor.Span) []fernmoor.Span {
	if c.Within == nil {
		return spans
	}
	clipped := spans[:0:0]
	for _, s := range spans {
		if s.From, s.To = max(s.From, c.Within.From), min(s.To, c.Within.To); s.From <= s.To {
			clipped = append(clipped, s)
		}
	}
	return clipped
}

// Excludes reports whether an id lies beyond the caller's prefix.
func (c Caller) Excludes(id fernmoor.ID) bool { return c.Within != nil && !c.Within.Contains(id) }

// List has the callers by the hashes of their tokens.
type List map[[sha256.Size]byte]Caller

// Find takes a time that depends only on a hash, which tells nothing of any token.
func (l List) Find(token string) (Caller, bool) {
	c, found := l[sha256.Sum256([]byte(token))]
	return c, found && token != "" && !c.brokeOff(token)
}

// limitsMark is in each token that has limits, before their length. A line that has lost them looks like one that never had any.
const limitsMark = "-limits"

func (c Caller) brokeOff(token string) bool {
	_, text, _ := strings.Cut(token, limitsMark)
	length, _ := strconv.Atoi(text) // Without it, the token has none.
	return c.limitsBytes < length
}

// NewLine returns a new token, and its line for the file. Prefix and expires may be empty.
func NewLine(name string, role Role, prefix, expires string) (token, line string, err error) {
	var limits []string
	if prefix != "" {
		limits = append(limits, "prefix="+prefix)
	}
	if expires != "" {
		limits = append(limits, "expires="+expires)
	}
	if token = rand.Text(); len(limits) > 0 {
		token += limitsMark + strconv.Itoa(len(strings.Join(limits, " ")))
	}
	fields := append([]string{name, string(role), fmt.Sprintf("%x", sha256.Sum256([]byte(token)))}, limits...)
	c, _, err := parseFields(fields)
	if err == nil && c.Expired() {
		err = fmt.Errorf("%s has passed", expires)
	}
	return token, strings.Join(fields, " ") + "\n", err
}

// parseFields quotes nothing that could be a token in the wrong place.
func parseFields(fields []string) (c Caller, hash [sha256.Size]byte, err error) {
	if len(fields) < fixed {
		return c, hash, errors.New("want a name, a role and a hash, as 'fernmoor token' writes them")
	}
	c = Caller{Name: fields[0], Role: Role(fields[1]), limitsBytes: len(strings.Join(fields[fixed:], " "))}
	raw, err := hex.DecodeString(fields[2])
	odd := func(r rune) bool { return !unicode.IsGraphic(r) || unicode.IsSpace(r) || r == '#' }
	switch {
	case c.Name == "" || len(c.Name) > maxNameBytes || strings.ContainsFunc(c.Name, odd):
		return c, hash, fmt.Errorf("a name is one word of up to %d bytes, with no '#'", maxNameBytes)
	case c.Role != Read && c.Role != Operate:
		return c, hash, fmt.Errorf("the role must be %s or %s", Read, Operate)
	case err != nil || len(raw) != len(hash):
		return c, hash, errors.New("the third word must be the token's SHA-256, in hex")
	}
	for _, option := range fields[fixed:] {
		if err := c.setOption(option); err != nil {
			return c, hash, err
		}
	}
	return c, [sha256.Size]byte(raw), nil
}

func (c *Caller) setOption(option string) (err error) {
	switch name, value, _ := strings.Cut(option, "="); {
	case name == "prefix" && c.Within == nil:
		c.Within = new(fernmoor.Range)
		*c.Within, err = fernmoor.ParsePrefix(value)
		return err
	case name == "expires" && c.Expires.IsZero():
		for _, layout := range []string{time.DateOnly, time.RFC3339} {
			if c.Expires, err = time.Parse(layout, value); err == nil && !c.Expires.IsZero() {
				return nil
			}
		}
		return fmt.Errorf("expires %.40q is not like 2030-01-31 or 2030-01-31T18:00:00Z", value)
	}
	return errors.New("only one prefix=ID/BITS and one expires=TIME may follow the hash")
}
