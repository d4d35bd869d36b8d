//go:build linux

package main

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// refusals counts the requests that got no definite answer, whether or not that broke a promise. An excuse must not hide them.
type refusals struct {
	// A patient request is one that was repeated, or a command. It gave up if it was still refused when its 10 s were over.
	patient, gaveUp int
	// An attempt is one HTTP request.
	attempts, retries int
}

// refusalsIn counts those that began in a stretch of time, without its end.
func (r *record) refusalsIn(s span) (n refusals) {
	count := func(asked *request, all, refused *int) {
		if s.From <= asked.During.From && asked.During.From < s.To {
			if *all++; asked.Answer.Status == retry {
				*refused++
			}
		}
	}
	for i := range r.Requests {
		count(&r.Requests[i], &n.attempts, &n.retries)
	}
	for i := range r.Vigils {
		count(&r.Vigils[i].request, &n.patient, &n.gaveUp)
	}
	for i := range r.Commands {
		count(&r.Commands[i].request, &n.patient, &n.gaveUp)
	}
	return n
}

func (n refusals) String() string {
	return fmt.Sprintf("%d of %d patient requests gave up, and %d of %d attempts got a retry", n.gaveUp, n.patient, n.retries, n.attempts)
}

// printPhases gives each phase's verdict. A phase lasts until the next begins.
func printPhases(w io.Writer, rec *record, violations []violation) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "phase\tviolations\tpatient requests\tgave up\tattempts\tretries\t\n")
	for i, p := range rec.Phases {
		lasts, broken := span{p.Faults.From, never}, 0
		if i+1 < len(rec.Phases) {
			lasts.To = rec.Phases[i+1].Faults.From
		}
		for _, v := range violations {
			if lasts.From <= v.At && v.At < lasts.To {
				broken++
			}
		}
		n := rec.refusalsIn(lasts)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t\n", p.Name, broken, n.patient, n.gaveUp, n.attempts, n.retries)
	}
	_ = table.Flush() // Nobody is left to tell.
	fmt.Fprintln(w)
}
