package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/ways/outages"
)

// listHistory takes one range, or none for all that the agent records.
func (f *outageFlags) listHistory(cmd *cobra.Command, agent *client.Client, ids ...fernmoor.Range) error {
	since, err := parseSince(f.since)
	if err != nil {
		return err
	}
	report, synced, err := readHistory(cmd.Context(), agent, ids)
	if err != nil {
		return err
	}
	report.Finish(synced, since(synced.Noted))
	unrecorded := unrecordedOf(synced, ids)
	if len(unrecorded) > 0 {
		report.Gaps = append(report.Gaps, outages.Gap{To: synced.Noted, Ranges: unrecorded, Reason: ledger.Unrecorded})
	}
	doubt := doubtOfHistory(synced, unrecorded)
	switch report.Complete = doubt == nil; {
	case f.json:
		err = printJSON(cmd.OutOrStdout(), report)
	case f.csv:
		err = report.WriteCSV(cmd.OutOrStdout())
		printGaps(cmd.ErrOrStderr(), report.Gaps)
	default:
		err = printOutages(cmd.OutOrStdout(), report)
	}
	return cmp.Or(err, doubt)
}

// parseSince returns a function of the agent's present, since that clock has dated the events.
func parseSince(text string) (func(now time.Time) time.Time, error) {
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return func(now time.Time) time.Time { return now.Add(-ago) }, nil
	}
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return func(now time.Time) time.Time { return now.AddDate(0, 0, -int(days)) }, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if since, err := time.ParseInLocation(layout, text, time.Local); err == nil || text == "" {
			return func(time.Time) time.Time { return since }, nil
		}
	}
	return nil, usageError(fmt.Errorf(`--since %.40q must be a length of time such as 48h or 7d, or a date such as 2027-01-08 or "2027-01-08 14:30"`, text))
}

// readHistory goes on after a break, as long as each connection gets further.
func readHistory(ctx context.Context, agent *client.Client, ids []fernmoor.Range) (report *outages.Report, last fernmoor.StoredEvent, err error) {
	for request := (fernmoor.HistoryRequest{Ranges: ids, Heartbeats: true}); ; {
		from := request.After
		for last, err = range agent.History(ctx, request) {
			if err != nil {
				break
			}
			if report == nil {
				report = outages.NewReport(last)
			}
			report.Add(last)
			request.After = cmp.Or(last.Cursor, request.After)
		}
		if err == nil || request.After == from {
			return report, last, err
		}
	}
}

// unrecordedOf returns the parts of some ranges that the standing picture lacks.
func unrecordedOf(synced fernmoor.StoredEvent, asked []fernmoor.Range) (parts []fernmoor.Span) {
	var recorded []fernmoor.Range
	for _, span := range synced.Ranges {
		recorded = append(recorded, fernmoor.Range(span))
	}
	for _, ids := range asked {
		for _, part := range ledger.Outside(ids, recorded) {
			parts = append(parts, fernmoor.Span(part))
		}
	}
	return parts
}

func doubtOfHistory(synced fernmoor.StoredEvent, unrecorded []fernmoor.Span) error {
	if len(unrecorded) > 0 {
		return &fernmoor.RetryError{Reason: fmt.Sprintf("outages may be missing: the agent's standing picture lacks a part of the range, from %s", unrecorded[0].From)}
	}
	if !synced.Complete {
		return &fernmoor.RetryError{Reason: "the latest outages may be missing: the agent's list is not complete, or it cannot save. See 'fernmoor outage' and 'fernmoor status'"}
	}
	return nil
}

func printOutages(w io.Writer, report *outages.Report) error {
	// Names come last, so the columns need no measuring.
	const row = "%-19s  %-19s  %11s  %-6s  %s\n"
	lines := bufio.NewWriter(w)
	fmt.Fprintf(lines, row, "START", "END", "LENGTH", "REASON", "GATEWAY")
	lasting := 0
	for _, o := range report.Outages {
		end, length := localTime(o.End.Time), time.Duration(o.Seconds*float64(time.Second)).Round(time.Second).String()
		if o.EndedBy == "" {
			end, lasting = "still dark", lasting+1
		}
		if !o.Exact {
			length = "~" + length
		}
		fmt.Fprintf(lines, row, localTime(o.Start.Time), end, length, printable(o.Reason), recordLine(o.Gateway.Record)+outageRemarks(o))
	}
	fmt.Fprintf(lines, "Outages: %d. Still dark: %d. A length with ~ is not exact.\n", len(report.Outages), lasting)
	printGaps(lines, report.Gaps)
	return lines.Flush()
}

func outageRemarks(o *outages.Outage) string {
	var remarks []string
	add := func(holds bool, remark string) {
		if holds {
			remarks = append(remarks, remark)
		}
	}
	if !o.Start.Witnessed || !o.Start.After.IsZero() {
		add(true, "began "+dateWords(fernmoor.Date{After: o.Start.After, Time: o.Start.Time}))
	}
	add(o.Gateway.NeverSeen, "never seen")
	add(o.EndedBy == fernmoor.EventRetired, "retired")
	add(o.EndedBy == fernmoor.EventUnlisted, "no longer listed")
	add(o.EndedBy == outages.Unseen, "returned unseen")
	add(o.Partitioned, "the agent was cut off")
	add(o.KeptRunning, "kept running")
	if len(remarks) == 0 {
		return ""
	}
	return "  (" + strings.Join(remarks, "; ") + ")"
}

func printGaps(w io.Writer, gaps []outages.Gap) {
	gaps = slices.SortedFunc(slices.Values(gaps), func(a, b outages.Gap) int { return a.From.Compare(b.From) })
	for i := 0; i < len(gaps); i++ {
		// A restart leaves one for the recording, and one for each range.
		from, to := gaps[i].From, gaps[i].To
		for ; i+1 < len(gaps) && !gaps[i+1].From.After(to); i++ {
			if gaps[i+1].To.After(to) {
				to = gaps[i+1].To
			}
		}
		if from.IsZero() {
			fmt.Fprintf(w, "Outages before %s may be missing.\n", localTime(to))
		} else {
			fmt.Fprintf(w, "Outages from %s to %s may be missing.\n", localTime(from), localTime(to))
		}
	}
}
