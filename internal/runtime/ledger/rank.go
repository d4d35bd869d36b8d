package ledger

// Two records may have different retirements of one gateway. Their dates cannot put those in order, since the clock may have been
// set between them, and a date follows a correction that a backup of it has missed. So each retirement has a rank: its Unix time in
// milliseconds when it was made, or else just above the rank of the one before. That never changes.

// rankStep parts ranks. The file has them in seconds, where an odd number means something else.
const rankStep = 2 * msPerSecond

func rankAt(unixMilli int64) int64 { return max(unixMilli-unixMilli%rankStep, rankStep) }

// rank returns that of a gateway's last retirement, or zero. One that was stored with none goes by its date.
func (l *Ledger) rank(m *member) int64 {
	switch rank, known := l.ranks[m.ID]; {
	case m.phase != retired:
		return int64(-m.retiredAt)
	case known:
		return rank
	}
	return rankAt(l.clock.unixMilli(m.retiredAt))
}

// retire puts a dark gateway's retirement after any that has ended, even in a file that has since been written over.
func (l *Ledger) retire(m *member, now instant) {
	l.ranks[m.ID] = rankAt(max(l.clock.unixMilli(now), max(l.rank(m), l.storedRank)+rankStep))
	m.phase, m.retiredAt = retired, now
}

// endRetirement leaves a gateway dark. The end has a rank of its own. That covers the date too, which is all that an earlier release would have stored.
func (l *Ledger) endRetirement(m *member) {
	m.phase, m.retiredAt = dark, -instant(max(max(l.rank(m), l.storedRank)+rankStep, rankAt(l.clock.unixMilli(m.retiredAt))))
	delete(l.ranks, m.ID)
	l.retirements.due = true
}

// adoptRank takes in a later retirement than a gateway's entry knows of, which leaves it in the same state.
func (l *Ledger) adoptRank(m *member, retiredAt instant, rank int64) {
	if m.retiredAt = retiredAt; m.phase == retired {
		l.ranks[m.ID] = rank
	}
	l.touch(m)
	l.retirements.due = true
}
