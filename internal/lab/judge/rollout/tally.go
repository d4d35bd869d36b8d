package rollout

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// The flaws of an answer.
var (
	ErrWrong      = errors.New("a wrong gateway")
	ErrDenied     = errors.New("a false denial")
	ErrUnanswered = errors.New("no definite answer")
)

// Tally is what came of the requests that were sent during a step.
type Tally struct {
	Step  string
	Flaws []error
	// Skipped counts the messages of unknown kinds that the agents stopped in this step had met.
	Skipped int
	waits   []time.Duration
}

func (t *Tally) countOf(flaw error) (count int) {
	for _, err := range t.Flaws {
		if errors.Is(err, flaw) {
			count++
		}
	}
	return count
}

// Report writes a row for each step and then its first flaws, and reports whether there were none.
func Report(screen io.Writer, tallies []*Tally) (flawless bool) {
	const shown = 5
	table := tabwriter.NewWriter(screen, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nstep\trequests\twrong\tdenied\tunanswered\tp50 ms\tp99 ms\tunknown messages")
	var flaws []error
	for _, t := range tallies {
		var p50, p99 time.Duration
		if slices.Sort(t.waits); len(t.waits) > 0 {
			p50, p99 = t.waits[len(t.waits)/2], t.waits[len(t.waits)*99/100]
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", t.Step, len(t.waits),
			t.countOf(ErrWrong), t.countOf(ErrDenied), t.countOf(ErrUnanswered), p50.Milliseconds(), p99.Milliseconds(), t.Skipped)
		flaws = append(flaws, t.Flaws[:min(len(t.Flaws), shown)]...)
	}
	_ = table.Flush() // It is terminal output.
	for _, flaw := range flaws {
		fmt.Fprintln(screen, "FAILED:", flaw)
	}
	return len(flaws) == 0
}
