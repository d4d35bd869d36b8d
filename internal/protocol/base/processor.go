package base

import "time"

// shareMemory is about how far back a share is measured.
const shareMemory = time.Second

// Processor follows how much of a core this gateway's process gets. That tells one that is busy from one that is kept from running.
type Processor struct {
	// The process had run for so long by ranAt.
	ran, ranAt Time
	share      float64
}

// Note takes in the CPU time that the whole process has had so far.
func (p *Processor) Note(now, ran Time) {
	passed := now - p.ranAt
	share := p.share + (float64(ran-p.ran)-p.share*float64(passed))/float64(max(passed, shareMemory))
	if !(share > 0) {
		share = 0 // also for junk
	}
	*p = Processor{ran: ran, ranAt: now, share: min(share, 1)}
}

// Share is from 0 to 1.
func (p *Processor) Share() float64 { return p.share }
