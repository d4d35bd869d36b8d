package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// One gateway's word that another runs echoes no challenge, so a recording of it could hold up a denial for ever.
// But no datagram comes a minute after a later one of the same run, or twice. Such a word is dropped.

// maxTellers is how many runs are remembered. Half of them are more than the neighbors and helpers of any gateway.
const maxTellers = 256

// tellers are the runs that have last brought such word.
type tellers struct {
	runs proof.Cache[teller, base.Checked[told]]
}

type teller struct {
	id   skipplus.ID
	boot uint64
}

// told counts a run's datagrams. Those below seen have come, and those below settled are old. So will be those below next, a while after nextAt.
type told struct {
	settled, next, seen uint64
	nextAt              base.Time
}

// isReplay reports whether a message is such a word, and has been recorded.
func (t *tellers) isReplay(now base.Time, from *session.Sender, message wire.Message) bool {
	switch message.(type) {
	case *wire.Sought, *wire.Veto, *wire.Tie, *wire.Hidden, *wire.Testimony:
	default:
		return false
	}
	run := teller{from.ID, from.Boot}
	entry, _ := t.runs.Get(run, maxTellers)
	was := entry.Get()
	was.seen = max(was.seen, uint64(from.Counter)+1)
	if was.next == 0 || now-was.nextAt >= safety.FloodedPatience {
		was.settled, was.next, was.nextAt = was.next, was.seen, now
	}
	entry.Set(was)
	t.runs.Put(run, entry, maxTellers)
	return uint64(from.Counter) < was.settled
}
