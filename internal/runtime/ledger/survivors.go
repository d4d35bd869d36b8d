package ledger

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// cutOff is a range that has been beyond a cut for a time.
type cutOff struct {
	ids skipplus.Range
	gap
}

// cutsShown returns, in order, where survivors show that a cut has been. Each has two or more that fell silent together, with no other living gateway among them,
// and the dark on either side that are no nearer to another. One alone shows no more than a fade.
func (l *Ledger) cutsShown(now instant) (cuts []cutOff) {
	if len(l.survivors) < 2 {
		return nil
	}
	living := slices.DeleteFunc(slices.Clone(l.members), func(m *member) bool {
		_, survived := l.survivors[m.ID]
		return !m.living() || !survived && m.phase == up && m.at > now.lessNotice() // It may have restarted there.
	})
	for first := 0; first < len(living); first++ {
		silence, survived := l.survivors[living[first].ID]
		last := first
		for survived && last+1 < len(living) {
			next, also := l.survivors[living[last+1].ID]
			if survived = also && next.from < silence.to && silence.from < next.to; survived {
				silence, last = gap{min(silence.from, next.from), max(silence.to, next.to)}, last+1
			}
		}
		if last == first {
			continue
		}
		ids := skipplus.WholeLine
		if first > 0 {
			ids.From = border(living[first].ID, living[first-1].ID).From
		}
		if last+1 < len(living) {
			ids.To = border(living[last].ID, living[last+1].ID).To
		}
		cuts, first = append(cuts, cutOff{ids, silence}), last
	}
	return cuts
}

// border returns the ids that may have been with one gateway, rather than with the next that lives: all between them but those of that one's feeder, if it is another.
func border(own, other skipplus.ID) skipplus.Range {
	theirs := skipplus.Prefix(other, usualFeederBits)
	if theirs.Contains(own) {
		theirs = skipplus.Only(other)
	}
	if other < own {
		return skipplus.Range{From: theirs.To + 1, To: own}
	}
	return skipplus.Range{From: own, To: theirs.From - 1}
}

// revival is a silence that a gateway has ended in another run.
type revival struct {
	id skipplus.ID
	gap
}

// takeRevivedBeyondCuts returns those that fell silent together with a survivor of a long silence. They may share a carrier, whatever their ids.
func (l *Ledger) takeRevivedBeyondCuts() map[skipplus.ID]gap {
	var starts []instant
	for _, silence := range l.survivors {
		if silence.to > silence.from.add(deathShowsWithin) {
			starts = append(starts, silence.from)
		}
	}
	slices.Sort(starts)
	taken := map[skipplus.ID]gap{}
	l.revived = slices.DeleteFunc(l.revived, func(r revival) bool {
		i, _ := slices.BinarySearch(starts, r.from.add(-deathShowsWithin))
		together := i < len(starts) && starts[i] <= r.from.add(deathShowsWithin)
		if together {
			taken[r.id] = r.gap
		}
		return together
	})
	return taken
}
