package access

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Parse reads the file's content, in which '#' starts a comment. It returns the callers of the good lines
// whatever the others hold, so that no slip keeps a deleted line in force. The error names the first bad line.
func Parse(text string) (List, error) {
	p := parser{list: List{}, names: map[string]bool{}, lines: map[[sha256.Size]byte][]string{}}
	var first error
	bad, lines := 0, strings.Split(text+"\n", "\n")
	for i, line := range lines[:len(lines)-1] {
		if err := p.add(fieldsOf(line), fieldsOf(lines[i+1])); err != nil {
			bad, first = bad+1, cmp.Or(first, fmt.Errorf("line %d: %w", i+1, err))
		}
	}
	if bad > 1 {
		first = fmt.Errorf("%w (bad lines in all: %d)", first, bad)
	}
	return p.list, first
}

func fieldsOf(line string) []string {
	line, _, _ = strings.Cut(line, "#")
	return strings.Fields(line)
}

type parser struct {
	list  List
	names map[string]bool
	// lines has the first for each token.
	lines map[[sha256.Size]byte][]string
}

func (p parser) add(fields, next []string) error {
	if len(fields) == 0 {
		return nil
	}
	c, hash, err := parseFields(fields)
	switch earlier := p.lines[hash]; {
	case err != nil:
		return err
	case len(next) > 0 && (strings.HasPrefix(next[0], "prefix=") || strings.HasPrefix(next[0], "expires=")):
		// An editor has wrapped it, and what is left would grant more.
		return errors.New("its limits have slipped to the next line")
	case slices.Equal(earlier, fields):
		return errors.New("it is there twice")
	case earlier != nil:
		delete(p.list, hash)
		return errors.New("its token is there twice, so neither line counts")
	}
	if p.lines[hash] = fields; p.names[c.Name] {
		return fmt.Errorf("the name %q is there twice", c.Name)
	}
	p.list[hash], p.names[c.Name] = c, true
	return nil
}
