package store

// Keep stands in for [KeptEntries].
func (h *History) Keep(entries uint64) { h.kept = entries }
