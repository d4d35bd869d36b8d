package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gone keeps the last verdicts and goodbyes for a moment. A witness that has missed one would
// veto every denial for a whole trial of its own, so any that shows as much is told again.
type Gone struct {
	parts
	notices []notice
}

type notice struct {
	id   skipplus.ID
	at   base.Time
	word wire.Message
}

// Note keeps the verdict or the goodbye with which a neighbor has left.
func (g *Gone) Note(id skipplus.ID, word wire.Message) {
	g.notices = append(g.notices[max(len(g.notices)+1-maxNotices, 0):], notice{id, g.self.Now, word})
}

// tell repeats that word to a gateway that still holds the id, and reports whether there is any.
func (g *Gone) tell(id skipplus.ID, to netip.AddrPort) bool {
	i := slices.IndexFunc(g.notices, func(n notice) bool { return n.id == id && g.stands(n) })
	return i >= 0 && base.X("gone") && g.pacer.Post(pacer.Chores, to, g.notices[i].word)
}

func (g *Gone) stands(n notice) bool {
	return n.at <= g.self.Now && g.self.Now < n.at+safety.VerdictStands && g.table.Neighbors.Find(n.id) == nil
}

func (g *Gone) audit() {
	g.notices = append([]notice(nil), slices.DeleteFunc(g.notices, func(n notice) bool { return !g.stands(n) })...)
}
