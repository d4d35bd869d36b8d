package cost

import (
	"fmt"
	"io"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Print writes a table with a column for each program.
func Print(out io.Writer, all []Figures) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name, format string, value func(Figures) any) {
		fmt.Fprint(table, name)
		for _, f := range all {
			fmt.Fprintf(table, "\t"+format, value(f))
		}
		fmt.Fprintln(table)
	}
	row("program", "%s", func(f Figures) any { return f.Program })
	if all[0].Plain.AgentSeconds > 0 {
		row("start_cpu_ms", "%.1f", func(f Figures) any { return scenario.Millis(f.Start) })
		row("most_resident_mib", "%.1f", func(f Figures) any { return float64(f.Field.MostResidentBytes) / (1 << 20) })
		row("refused", "%d", func(f Figures) any { return f.Field.Refused + f.Plain.Refused + f.Lookups.Refused })
		row("calm_datagrams_per_s", "%.1f", func(f Figures) any { return f.Field.PerSecond(float64(f.Field.Datagrams)) })
		row("calm_wakeups_per_s", "%.1f", func(f Figures) any { return f.Field.PerSecond(float64(f.Field.Wakeups)) })
		row("calm_plain_cpu_us_per_s", "%.0f", func(f Figures) any { return f.Plain.MicrosPerSecond() })
		row("calm_cpu_us_per_s", "%.0f", func(f Figures) any { return f.Field.MicrosPerSecond() })
		row("storm_refused", "%d", func(f Figures) any { return f.Storm.Refused })
		row("storm_datagrams_per_s", "%.1f", func(f Figures) any { return f.Storm.PerSecond(float64(f.Storm.Datagrams)) })
		row("storm_plain_cpu_us_per_s", "%.0f", func(f Figures) any { return f.Storm.MicrosPerSecond() })
		row("http_lookups_per_cpu_s", "%.0f", func(f Figures) any { return float64(f.Lookups.Answered) / f.Lookups.CPU.Seconds() })
	}
	if all[0].Center.HTTP.AgentSeconds > 0 {
		center := func(way string, of func(Center) Window) {
			row("center_"+way+"_per_s", "%.0f", func(f Figures) any { return of(f.Center).PerSecond(float64(of(f.Center).Answered)) })
			row("center_"+way+"_cpu_us", "%.1f", func(f Figures) any { return of(f.Center).MicrosPerAnswer() })
			row("center_"+way+"_refused", "%d", func(f Figures) any { return of(f.Center).Refused })
		}
		center("http", func(c Center) Window { return c.HTTP })
		center("uneven", func(c Center) Window { return c.Uneven })
		center("pipelined", func(c Center) Window { return c.Pipelined })
		center("batch", func(c Center) Window { return c.Batch })
		center("dns", func(c Center) Window { return c.DNS })
	}
	return table.Flush()
}
