package safety

import "time"

// LongestMerge is how long another fleet's ids may be in doubt, however long strangers go on meeting. A calm fleet owes its answers after 30 s.
const LongestMerge = 25 * time.Second

// Merge is how long they are in doubt after a meeting: until repair has led to the next one, or none is left to be made.
func (l Link) Merge() time.Duration { return l.Repair() }
