package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

// Kind ranks what a run got wrong, gravest first.
type Kind int

// The kinds of finding.
const (
	// WrongAnswer and ForbiddenDenial include what a watch says.
	WrongAnswer Kind = iota
	ForbiddenDenial
	// Breakage is a panic, a hang, a flood, a loop or a missed deadline.
	Breakage
	// BrokenRepair is a fleet that does not become exact, stay so and fall idle.
	BrokenRepair
	// StaleWatch is a watch that stays unsynced or out of date.
	StaleWatch
	Refusal
	Kinds
)

func (k Kind) String() string {
	return [...]string{"wrong answer", "forbidden denial", "breakage", "broken repair", "stale watch", "refusal"}[k]
}

// Finding is one thing that a run got wrong.
type Finding struct {
	Kind Kind
	Text string
	// violation is set if the checker found it.
	violation *report.Violation
}

func (f Finding) String() string { return fmt.Sprintf("%v: %s", f.Kind, f.Text) }

// findingError is an error of a known kind.
type findingError struct{ Finding }

func (e findingError) Error() string { return e.Text }

func failf(kind Kind, format string, args ...any) error {
	return findingError{Finding{Kind: kind, Text: fmt.Sprintf(format, args...)}}
}

func findingOf(v report.Violation) Finding {
	f := Finding{Breakage, fmt.Sprintf("%s at %v ms: %s", v.Promise, v.TimeMS, v.Detail), &v}
	switch {
	case v.Kind == report.Wrong:
		f.Kind = WrongAnswer
	case v.Kind == report.Denial:
		f.Kind = ForbiddenDenial
	case v.Watcher != "":
		f.Kind = StaleWatch
	case v.Kind == report.Refusal || v.Kind == report.Mark:
		f.Kind = Refusal
	case v.Kind == report.Unrepaired:
		f.Kind = BrokenRepair
	}
	return f
}

// Findings are those of one run, gravest first. A run that passes has none.
type Findings []Finding

// with adds an error, if there is one. It is of the given kind unless it has its own.
func (all Findings) with(kind Kind, err error) Findings {
	if err == nil {
		return all
	}
	if known, ok := errors.AsType[findingError](err); ok {
		kind = known.Kind
	}
	return all.add(Finding{Kind: kind, Text: err.Error()})
}

func (all Findings) add(f Finding) Findings {
	after, _ := slices.BinarySearchFunc(all, f.Kind+1, func(other Finding, kind Kind) int { return cmp.Compare(other.Kind, kind) })
	return slices.Insert(all, after, f)
}

// Has reports whether any finding is of a kind.
func (all Findings) Has(kind Kind) bool {
	return slices.ContainsFunc(all, func(f Finding) bool { return f.Kind == kind })
}

func (all Findings) String() string {
	lines := make([]string, len(all))
	for i, f := range all {
		lines[i] = f.String()
	}
	return strings.Join(lines, "\n")
}
