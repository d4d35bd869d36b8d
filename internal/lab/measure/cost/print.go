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
	for _, load := range costLoads[:len(all[0].Center)] {
		row("center_"+load+"_per_s", "%.0f", func(f Figures) any { return f.Center[load].PerSecond(float64(f.Center[load].Answered)) })
		row("center_"+load+"_cpu_us", "%.1f", func(f Figures) any { return f.Center[load].MicrosPerAnswer() })
		row("center_"+load+"_refused", "%d", func(f Figures) any { return f.Center[load].Refused })
	}
	return table.Flush()
}

// CenterHeading names the columns of [CenterResult.String].
const CenterHeading = "load      offered/s answers/s  refused  cpu_us cores  sent/s  p50_ms  p99_ms troubled_s  mib  program"

func (r CenterResult) String() string {
	return fmt.Sprintf("%-9s %9d %9.0f %8d %7.1f %5.2f %7.0f %7.1f %7.1f %10.2f %4d  %s",
		r.Load, r.Rate, r.PerSecond(float64(r.Answered)), r.Refused, r.MicrosPerAnswer(), r.PerSecond(r.CPU.Seconds()), r.PerSecond(float64(r.Datagrams)),
		scenario.Millis(r.Median), scenario.Millis(r.P99), r.Troubled.Seconds(), r.MostResidentBytes>>20, r.Program)
}
