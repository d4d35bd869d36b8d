package register

import (
	"math"
	"slices"
	"time"
)

// A heal leaves one of two timelines. A disk that was off then still has sightings on the other, which only those who gave that up can date.

// Handover says that a timeline was given up for another.
type Handover struct {
	From, To uint32
	// Later is how many seconds after To's start From began. It may be negative.
	Later int64
}

// Handovers are the last, the latest first. The rest is zero.
type Handovers [8]Handover

func (h *Handovers) add(latest Handover) {
	if latest.From != 0 && !slices.Contains(h[:], latest) {
		copy(h[1:], h[:])
		h[0] = latest
	}
}

func (t *timeline) noteHandover() {
	t.handovers.add(Handover{From: t.former.name, To: t.name, Later: int64((t.former.began - t.began) / time.Second)})
}

// recall puts those of an earlier run before this run's.
func (h *Handovers) recall(earlier Handovers) {
	for _, own := range slices.Backward(h[:]) {
		earlier.add(own)
	}
	*h = earlier
}

// onTimelineOf dates a sighting on the timeline of a moment, if that was given up for the sighting's own or for one before it.
func (r *Retirements) onTimelineOf(m Moment, s Sighting) Sighting {
	for _, h := range r.timeline.handovers {
		seconds := int64(s.Seconds) - h.Later
		switch {
		case h.From == 0 || h.From != m.Timeline:
		case s.Timeline == h.To && seconds >= 0 && seconds <= math.MaxUint32:
			s.Moment = Moment{h.From, uint32(seconds)}
			return s
		case s.Timeline != h.To && r.mayBeAsLate(s.Moment, Moment{Timeline: h.To}):
			s.Moment = m
			return s
		}
	}
	return s
}
