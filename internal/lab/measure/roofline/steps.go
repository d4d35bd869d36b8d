package roofline

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
)

// storiesKept bounds the unanswered lookups, and the ranges, whose spans are kept whole.
const storiesKept = 2000

// part is the time that a wait spent in one step.
type part struct {
	step uint32
	ms   float32
}

// packed is a wait's steps, as a stretch of stepBook.parts.
type packed struct{ first, end uint32 }

// stepBook keeps the steps of every request in a few bytes each, since only the checker will know which of them count.
type stepBook struct {
	names   []string
	numbers map[string]uint32
	parts   []part
	byRow   []packed
	// stories has the spans of the first lookups, and of the first ranges, that took all of their client's patience.
	stories map[bool]map[int][]span
}

func newStepBook() stepBook {
	return stepBook{numbers: map[string]uint32{}, stories: map[bool]map[int][]span{false: {}, true: {}}}
}

func (b *stepBook) keep(r *record.Request, spans []span) {
	if r.Row >= len(b.byRow) {
		b.byRow = slices.Grow(b.byRow, r.Row+1-len(b.byRow))[:r.Row+1]
	}
	b.byRow[r.Row] = b.pack(spans)
	last := r.Attempts[len(r.Attempts)-1]
	gaveUp := last.Outcome == record.Retry || last.Outcome != record.NoAnswer && last.Answered-r.At > record.Patience
	if stories := b.stories[r.IsRange]; gaveUp && len(stories) < storiesKept {
		stories[r.Row] = spans
	}
}

func (b *stepBook) pack(spans []span) packed {
	first := len(b.parts)
	for _, s := range spans {
		step, ms := b.number(s.step), float32(s.to-s.from)/float32(time.Millisecond)
		if i := slices.IndexFunc(b.parts[first:], func(p part) bool { return p.step == step }); i >= 0 {
			b.parts[first+i].ms += ms
		} else {
			b.parts = append(b.parts, part{step, ms})
		}
	}
	return packed{uint32(first), uint32(len(b.parts))}
}

func (b *stepBook) number(name string) uint32 {
	number, known := b.numbers[name]
	if !known {
		number = uint32(len(b.names))
		b.numbers[name], b.names = number, append(b.names, name)
	}
	return number
}

// means returns the mean time in each step, in milliseconds.
func (b *stepBook) means(samples []sample) map[string]float64 {
	means := map[string]float64{}
	for _, s := range samples {
		for _, p := range b.parts[s.steps.first:s.steps.end] {
			means[b.names[p.step]] += float64(p.ms) / float64(len(samples))
		}
	}
	return means
}
