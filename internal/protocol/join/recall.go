package join

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// SilentTie returns the gateway whose word of silent seeds marks this one, for the next run.
func (j *Join) SilentTie() base.Tie {
	f := &j.founding
	if f.drift.intact() && f.drift.Holds() {
		return base.Tie{Known: true, ID: f.drift.Source, Turn: f.drift.Turn}
	}
	return base.Tie{Known: f.apart.source.Held(), ID: f.apart.source.Get()}
}

// recall takes up that word again. It ends as it would have in the last run.
func (f *founding) recall(tie base.Tie) {
	switch {
	case !tie.Known:
	case tie.Turn == 0:
		f.apart.source.Set(tie.ID)
	default:
		f.drift.turns = turns{wire.Drift{Turn: tie.Turn, Source: tie.ID}, base.LongAgo}
		f.drift.check = base.CheckOf(f.drift.turns)
	}
}
