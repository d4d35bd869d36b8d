package scoreboard

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/lab/judge/chaos"
)

// failuresListed is how many of a search's failed scripts are named.
const failuresListed = 8

// column is a figure of a table. A storm shows its mean over the seeds, and a search its sum.
type column struct {
	title, format string
	of            func(Score) float64
}

func count(title string, of func(Score) int) column {
	return column{title, "%.0f", func(s Score) float64 { return float64(of(s)) }}
}

func seconds(title string, of func(Score) float64) column { return column{title, "%.1f", of} }

var stormColumns = []column{
	count("gave-up", func(s Score) int { return s.GaveUp }),
	// One false denial in many seeds must not round to none.
	{"false-denials", "%.3g", func(s Score) float64 { return float64(s.FalseDenials) }},
	count("excused", func(s Score) int { return s.ExcusedDenials }),
	count("marked", func(s Score) int { return s.Marked }),
	{"violations", "%.4g", func(s Score) float64 { return float64(s.Violations) }},
	seconds("storm", func(s Score) float64 { return s.StormP99S }),
	seconds("dead", func(s Score) float64 { return s.DeadP99S }),
	seconds("damaged", func(s Score) float64 { return s.DamagedP99S }),
	seconds("join", func(s Score) float64 { return s.JoinP99S }),
	seconds("repair", func(s Score) float64 { return *cmp.Or(s.RepairS, new(math.Inf(1))) }),
	{"MB", "%.0f", func(s Score) float64 { return s.SentMB }},
}

func searchColumns() []column {
	columns := []column{count("runs", func(s Score) int { return s.Runs })}
	for kind := range chaos.Kinds {
		columns = append(columns, count(strings.ReplaceAll(kind.String(), " ", "-"), func(s Score) int { return len(s.Failed[kind.String()]) }))
	}
	return columns
}

// cell shows a figure for each program, or just once if all agree.
func (c column) cell(row Row) string {
	var figures []string
	for _, scores := range row.Scores {
		var sum float64
		for _, score := range scores {
			sum += c.of(score)
		}
		if !row.Search {
			sum /= float64(len(scores))
		}
		figures = append(figures, strings.Replace(fmt.Sprintf(c.format, sum), "+Inf", "never", 1))
	}
	return strings.Join(slices.Compact(figures), ">")
}

// Write writes a table of the storms and one of the searches. For the last program it adds each seed's give-ups, the reasons for holds, and the scripts that failed.
func Write(out io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	var details []string
	for i, row := range rows {
		heading, columns := "storm", stormColumns
		if row.Search {
			heading, columns = "search", searchColumns()
		}
		if i == 0 || row.Search != rows[i-1].Search {
			writeLine(table, "\n"+heading, columns, func(c column) string { return c.title })
		}
		writeLine(table, row.Name, columns, func(c column) string { return c.cell(row) })
		details = append(details, row.details()...)
	}
	fmt.Fprintf(table, "\n%s\n", strings.Join(details, "\n"))
	return table.Flush()
}

func writeLine(table io.Writer, name string, columns []column, text func(column) string) {
	fmt.Fprint(table, name, "\t")
	for _, c := range columns {
		fmt.Fprint(table, text(c), "\t")
	}
	fmt.Fprintln(table)
}

func (r Row) details() (lines []string) {
	var gaveUp []int
	last := r.Scores[len(r.Scores)-1]
	for _, score := range last {
		gaveUp = append(gaveUp, score.GaveUp)
	}
	if len(last) > 1 && slices.Max(gaveUp) > 0 {
		lines = append(lines, fmt.Sprintf("%s gave up, by seed: %v", r.Name, gaveUp))
	}
	if holds := meanHolds(last); holds != "" {
		lines = append(lines, fmt.Sprintf("%s began holds for:%s", r.Name, holds))
	}
	for kind := range chaos.Kinds {
		var names []string
		for _, score := range last {
			names = append(names, score.Failed[kind.String()]...)
		}
		if len(names) > 0 {
			lines = append(lines, fmt.Sprintf("%s, %v: %v", r.Name, kind, names[:min(len(names), failuresListed)]))
		}
	}
	return lines
}

// meanHolds lists the reasons for holds with their means over the seeds, the most common first.
func meanHolds(scores []Score) (list string) {
	sums := map[string]int{}
	for _, score := range scores {
		for why, count := range score.Holds {
			sums[why] += count
		}
	}
	for _, why := range slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Or(sums[b]-sums[a], cmp.Compare(a, b)) }) {
		list += fmt.Sprintf(" %s=%.4g", why, float64(sums[why])/float64(len(scores)))
	}
	return list
}
