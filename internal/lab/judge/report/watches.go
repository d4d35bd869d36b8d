package report

import "fmt"

// Watches says how soon watchers learned of things.
type Watches struct {
	Watchers int `json:"watchers"`
	// Sync runs from a watch's beginning to its first synced. The others run from a
	// gateway's crash, clean stop or start to the event, at each watch that had listed it, or been synced.
	Sync  Delay `json:"sync"`
	Crash Delay `json:"crash"`
	Stop  Delay `json:"stop"`
	Start Delay `json:"start"`
	// Stale counts the times that a synced watch went stale, and SuspectedAlive the suspects that were in reach.
	Stale          int `json:"stale"`
	SuspectedAlive int `json:"suspected_alive"`
}

// Delay describes a set of waits.
type Delay struct {
	Count int     `json:"count"`
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	MaxMS float64 `json:"max_ms"`
}

// Lines returns the figures as text.
func (w *Watches) Lines() []string {
	lines := []string{fmt.Sprintf("%d watchers; went stale %d times, suspected the living %d times", w.Watchers, w.Stale, w.SuspectedAlive)}
	for i, d := range []Delay{w.Sync, w.Crash, w.Stop, w.Start} {
		if name := [...]string{"first synced", "crash seen", "clean stop seen", "start seen"}[i]; d.Count > 0 {
			lines = append(lines, fmt.Sprintf("%s: %d; p50 %s, p99 %s, max %s", name, d.Count, span(d.P50MS), span(d.P99MS), span(d.MaxMS)))
		}
	}
	return lines
}
