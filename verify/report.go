//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

func printReport(w io.Writer, rec *record, violations []violation) {
	fmt.Fprintf(w, "\n%d gateways, %d processes in all, seed %d\n\nfaults:\n", rec.Gateways, len(rec.Lives), rec.Seed)
	for _, fault := range slices.Sorted(maps.Keys(rec.Faults)) {
		fmt.Fprintf(w, "%6d  %s\n", rec.Faults[fault], fault)
	}
	printRequests(w, rec)
	printCoverage(w, rec)
	printCosts(w, newCourt(rec))
	printPhases(w, rec, violations)
	counts, inDoubt := map[string]int{}, 0
	for _, v := range violations {
		counts[v.Promise]++
		if rec.inDoubt(v) {
			v.Detail, inDoubt = v.Detail+" (the machine was loaded then)", inDoubt+1
		}
		fmt.Fprintf(w, "VIOLATION %s at %.3f s: %s\n", v.Promise, v.At.Seconds(), v.Detail)
	}
	fmt.Fprintf(w, "%d violations", len(violations))
	for _, promise := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, ", %s: %d", promise, counts[promise])
	}
	fmt.Fprintf(w, ". %v.\n", rec.refusalsIn(span{0, never}))
	if len(rec.Unplayed) > 0 {
		fmt.Fprintf(w, "These phases were not played: %s.\n", strings.Join(rec.Unplayed, ", "))
	}
	if inDoubt > 0 {
		fmt.Fprintf(w, "The machine was too loaded to judge the timing of %d of them. They still count: run this seed on a quieter or larger one.\n", inDoubt)
	}
}

func printRequests(w io.Writer, rec *record) {
	const unanswered = "no answer"
	outcomes := map[string]map[string]int{}
	for _, r := range rec.Requests {
		for _, tag := range []string{r.Tag, "total"} {
			if outcomes[tag] == nil {
				outcomes[tag] = map[string]int{}
			}
			outcomes[tag]["sent"]++
			outcomes[tag][cmp.Or(r.Answer.Status, unanswered)]++
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\nrequests\tsent\t%s\t%s\t%s\t%s\tno answer\t\n", found, notFound, complete, retry)
	for _, tag := range []string{"zipf", "hot", "warm", "near trouble", "arrival", "absent", "feeder", "hot feeder", "page", "stream", "insistent", "center", "merge", "leaf", "max age", "crowd", deathTag, survivorsTag, "total"} {
		n := outcomes[tag]
		if n == nil {
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t\n", tag, n["sent"], n[found], n[notFound], n[complete], n[retry], n[unanswered])
	}
	_ = table.Flush() // Nobody is left to tell.
}

func printVigilsAndWatches(w io.Writer, c *court) {
	var held, watches int
	var longest time.Duration
	for i := range c.Vigils {
		if v := &c.Vigils[i]; c.answerable(&v.request) && (c.quiet(v.During) || c.shielded(v)) {
			held, longest = held+1, max(longest, v.During.To-v.During.From)
		}
	}
	fmt.Fprintf(w, "insistent requests: %d of %d had to be answered; the longest took %.1f s\n", held, len(c.Vigils), longest.Seconds())
	fmt.Fprintf(w, "refusals that were excused by deaths in a row beside slow neighbors: %d\n", c.countOutranked())
	events := map[string]int{}
	for _, l := range c.Lives {
		if l.Watch != nil {
			watches++
			for _, e := range l.Watch.Events {
				events[e.Kind]++
			}
		}
	}
	fmt.Fprintf(w, "watches: %d, with %d up, %d suspect, %d down, %d stale and %d synced\n", watches, events[up], events[suspect], events[down], events[stale], events[synced])
}

func printCaveats(w io.Writer, c *court) {
	var silent, cutOff, commanded int
	for i := range c.Requests {
		r := &c.Requests[i]
		silent += len(r.Answer.Silent)
		if r.Answer.Partitioned && c.Lives[r.Origin].CutOff {
			cutOff++
		}
	}
	for i := range c.Commands {
		if status := c.Commands[i].Answer.Status; status == found || status == notFound || status == complete {
			commanded++
		}
	}
	fmt.Fprintf(w, "named as silent: %d; marked answers from those that restarted while cut off: %d\n", silent, cutOff)
	fmt.Fprintf(w, "processes that marked an answer while cut off from three quarters of the fleet: %d\n", len(c.firstMarks))
	fmt.Fprintf(w, "commands with two agents: %d of %d were answered\n", commanded, len(c.Commands))
}

// printCoverage shows how much the rules had to bite on, and how well the instruments worked.
func printCoverage(w io.Writer, rec *record) {
	c := newCourt(rec)
	var owed, quiet, excused, hops, calmRanges, calmRetries int
	for i := range rec.Requests {
		r := &rec.Requests[i]
		target := c.reachable(r.From, r.During)
		switch {
		case !r.isLookup() && c.due(r):
			calmRanges++
			if r.Answer.Status == retry {
				calmRetries++
			}
		case !r.isLookup() || target == nil:
		case c.quiet(r.During):
			quiet, hops = quiet+1, max(hops, r.Answer.Hops)
		case c.owed(r, target):
			owed++
		case r.Answer.Status == notFound:
			excused++
		}
	}
	fmt.Fprintf(w, "\nlookups of live gateways: %d had to be found (at most %d hops), %d more could not be denied, %d were denied with an excuse\n", quiet, hops, owed, excused)
	fmt.Fprintf(w, "ranges after 30 s without faults: %d of %d attempts got a retry\n", calmRetries, calmRanges)
	printVigilsAndWatches(w, c)
	printCaveats(w, c)
	var total, mostDatagrams, mostBytes int
	for _, l := range rec.Lives {
		datagrams, bytes := busiest(l.Sent, time.Second)
		total, mostDatagrams, mostBytes = total+len(l.Sent), max(mostDatagrams, datagrams), max(mostBytes, bytes)
	}
	fmt.Fprintf(w, "datagrams: %d seen, %d missed, %d late, %d met a full queue; one gateway's busiest second had %d, and %d bytes\n", total, rec.Missed, rec.Late, rec.Overflowed, mostDatagrams, mostBytes)
	var longest time.Duration
	for _, s := range rec.Stalls {
		longest = max(longest, s.To-s.From)
	}
	fmt.Fprintf(w, "the cores were full for %.0f s of %.0f, and the host took over %d%% of them for %.0f s; the check itself stalled %d times, for at most %v\n\n",
		secondsIn(rec.CoresFull), rec.End.Seconds(), notableTheftPercent, secondsIn(rec.CoresStolen), len(rec.Stalls), longest.Round(time.Millisecond))
}

func secondsIn(spans []span) (sum float64) {
	for _, s := range spans {
		sum += (s.To - s.From).Seconds()
	}
	return sum
}
