package loops

import "fernmoor.example/fernmoor/internal/protocol/base"

// A pass shows its pace after fewestVisits that have taken leastForesight.
const (
	fewestVisits   = 4
	leastForesight = base.LongPause / 4
)

// pass is the progress of a loop along its line.
type pass struct {
	length int
	// It began at a time, and was last looked at at lookedAt. longest is the most time between two looks.
	began, lookedAt, longest base.Time
}

// foresee returns how long the whole pass will take at its pace so far, if that is too long for its nodes, or else zero.
// Its longest step does not count, since one pause foretells nothing.
func (p *pass) foresee(now base.Time, visited int) base.Time {
	p.longest, p.lookedAt = max(p.longest, now-p.lookedAt), now
	taken := now - p.began - p.longest
	if visited <= fewestVisits || taken < leastForesight {
		return 0
	}
	if takes := taken * base.Time(p.length) / base.Time(visited-1); takes >= base.LongPass {
		return takes
	}
	return 0
}
