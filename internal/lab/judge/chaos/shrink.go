package chaos

import (
	"context"
	"slices"
	"strings"
)

// Shrink drops lines for as long as the script's gravest finding stays of its kind. It returns nil for a script
// that passes, and what it has so far once ctx ends.
func (s *Script) Shrink(ctx context.Context) *Script {
	found := s.Run(Log{})
	if len(found) == 0 {
		return nil
	}
	lines := strings.Split(strings.TrimSpace(s.String()), "\n")
	drop := func(from, count int) bool {
		fewer := slices.Concat(lines[:from], lines[from+count:])
		smaller, err := Parse(strings.Join(fewer, "\n"))
		if err != nil || ctx.Err() != nil {
			return false
		}
		if left := smaller.Run(Log{}); len(left) == 0 || left[0].Kind != found[0].Kind {
			return false
		}
		s, lines = smaller, fewer
		return true
	}
	for count, dropped := len(lines)/2, true; count > 1 || dropped; count = (count + 1) / 2 {
		dropped = count > 1
		// Later lines need earlier ones, so they go first.
		for from := len(lines) - count; from > 0; from -= count {
			dropped = drop(from, count) || dropped
		}
	}
	return s
}
