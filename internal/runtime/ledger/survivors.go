package ledger

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// cutOff is a range that has been beyond a cut for a time.
type cutOff struct {
	ids skipplus.Range
	gap
	// shown: it has two or more survivors. One alone may have had no more than a fade.
	shown bool
}

// concerns reports whether a dark gateway of the range may have run on there. One that was dark before may have returned there, and died again.
func (c cutOff) concerns(m *member) bool {
	wentWithIt := m.cause == silent && c.from.lessNotice() <= m.at && m.at <= min(c.from.add(NoticeWithin), c.to)
	return c.gap != (gap{}) && (wentWithIt || c.shown && m.at < c.from)
}

// cutsShown returns, in order, where survivors show that a cut may have been. Each has those that fell silent together, with no other living gateway among them,
// and the dark on either side that are no nearer to another.
func (l *Ledger) cutsShown(now instant) (cuts []cutOff) {
	if len(l.survivors) == 0 {
		return nil
	}
	living := slices.DeleteFunc(slices.Clone(l.members), func(m *member) bool {
		_, survived := l.survivors[m.ID]
		mayHaveRestartedThere := m.phase == up && m.at > now.lessNotice()
		return !survived && (!m.living() || mayHaveRestartedThere)
	})
	for first := 0; first < len(living); first++ {
		silence, survived := l.survivors[living[first].ID]
		if !survived {
			continue
		}
		last := first
		for survived && last+1 < len(living) {
			next, also := l.survivors[living[last+1].ID]
			if survived = also && next.from < silence.to && silence.from < next.to; survived {
				silence, last = gap{min(silence.from, next.from), max(silence.to, next.to)}, last+1
			}
		}
		ids := skipplus.WholeLine
		if first > 0 {
			ids.From = border(living[first].ID, living[first-1].ID).From
		}
		if last+1 < len(living) {
			ids.To = border(living[last].ID, living[last+1].ID).To
		}
		cuts, first = append(cuts, cutOff{ids, silence, last > first}), last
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
