package report

// Leaves are the figures of a fleet that has some.
type Leaves struct {
	Count int `json:"count"`
	Hosts int `json:"hosts"`
	// MonthlyMB is the mean use of a leaf in 30 days at this run's rate, both ways and with headers.
	// MostMonthlyMB is the highest.
	MonthlyMB     float64 `json:"monthly_mb"`
	MostMonthlyMB float64 `json:"most_monthly_mb"`
	// Marked counts the answers that had the mark.
	Marked int `json:"marked"`
}

func (l *Leaves) summarize(add func(name, format string, args ...any)) {
	if l != nil {
		add("leaves", "%d at %d hosts; %.1f MB a month each, at most %.1f; %d marked answers",
			l.Count, l.Hosts, l.MonthlyMB, l.MostMonthlyMB, l.Marked)
	}
}
