package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// fullToldEvery is how often a neighbor whose narrow link is full is told that this gateway lives. No verdict fits between two.
const fullToldEvery = 4 * peer.CallGap

// accusation is another gateway's word that a neighbor does not answer it.
type accusation struct {
	suspect skipplus.ID
	by      netip.AddrPort
}

// vouch tells an accuser that a neighbor lives: at once if that has echoed since the accuser missed it, or else when it next does.
// The suspect's own answer is not enough, since it may never learn of this accuser.
func (h *Helpers) vouch(n *overlay.Neighbor, accuser netip.AddrPort) {
	if a := (accusation{n.ID, accuser}); !slices.Contains(h.accusations, a) {
		h.accusations = append(h.accusations[max(len(h.accusations)+1-maxAccusations, 0):], a)
	}
	if h.self.Now-n.EchoedAt() < peer.CallGap {
		h.answerAccusers(n)
		return
	}
	if n.Lagging() && h.self.Now-n.HeardAt() < safety.LongestFade && !h.self.Lagging() {
		h.passWord(accuser, &wire.Sought{By: n.Pointer, Answering: true}) // its turn had no room for all, and the next may come after the verdict
	}
	n.Seek()
	if !n.Probing() {
		n.ProbeBy(max(n.EchoedAt()+rest(n), h.self.Now))
	}
}

// retryAccused follows a fade of this gateway's own, which has used up most of the time that the accusers allow.
// Each suspect is also told of the gateway that was heard first, and so answers all its neighbors through this one.
func (h *Helpers) retryAccused(heard wire.Pointer) {
	for _, n := range h.table.Neighbors {
		if slices.ContainsFunc(h.accusations, func(a accusation) bool { return a.suspect == n.ID }) {
			n.ProbeBy(base.LongAgo)
			h.passWord(n.Address, &wire.Sought{By: heard})
			h.self.RepairSoon()
		}
	}
}

// answerAccusers vouches for a neighbor that has just echoed.
func (h *Helpers) answerAccusers(n *overlay.Neighbor) {
	if h.pacer.Busy() {
		h.accusations = h.accusations[max(len(h.accusations)-busyAccusations, 0):]
	}
	h.accusations = slices.DeleteFunc(h.accusations, func(a accusation) bool {
		if a.suspect == n.ID {
			n.Contradict(h.self.Now)
			h.passWord(a.by, &wire.Sought{By: n.Pointer, Answering: true, Direct: !h.port.Relays(n.Address), Queued: n.Queued()})
		}
		return a.suspect == n.ID
	})
}

// OnSought takes in a third gateway's word that it hears both this one and another.
func (h *Helpers) OnSought(from *session.Sender, m *wire.Sought) {
	h.hearOverrun(m.By, m.Overrun)
	if n := h.table.Neighbors.At(m.By); n != nil && n.Probing() && !m.Stray && (!h.oneWay(n) || m.Answering && h.inReach(from.Pointer)) {
		n.HeardBy(h.self.Now, m.Waited.Duration(), h.self.Lag, from.Address)
	}
	if m.Answering {
		return
	}
	if h.pacer.Waiting(pacer.Chores) < base.DefaultBudget {
		h.Seek(from.Address, []wire.Pointer{m.By}, true)
	}
	// Its other neighbors may be missing it too. This way may not lead back, so it is tried often, and takes no turn from one that does.
	if !h.messenger.IsValid() && (h.self.Now-h.answeredAt).Abs() >= peer.TryGap+h.self.Lag && (h.self.Now-h.refutedAt).Abs() >= peer.CallGap {
		h.answeredAt, h.messenger = h.self.Now, from.Address
	}
	h.accusedAt = h.self.Now
	h.self.RepairSoon()
}

// oneWay reports whether a neighbor that is being tried has been heard directly meanwhile. That a helper hears it too is then no news.
func (h *Helpers) oneWay(n *overlay.Neighbor) bool {
	return n.HeardAt() > n.Challenge().FirstAt && !n.Hindered() && !h.Ways().Relayed(n)
}

// inReach reports whether a helper is a neighbor or in a view, and is not missed. The members of a deaf feeder hear one another.
func (h *Helpers) inReach(helper wire.Pointer) bool {
	if n := h.table.Neighbors.At(helper); n != nil {
		return !n.Doubted()
	}
	return len(h.table.Hints.WithID(helper.ID)) > 0 && !h.table.IsShunned(helper)
}

// OnAccused takes in a Sync from a neighbor that suspects this gateway, or has heard that another does.
// Its tries may be arriving and the echoes not, so it is probed in turn.
func (h *Helpers) OnAccused(n *overlay.Neighbor, from *session.Sender, m *wire.Sync) {
	if m.Nonce&base.TryMask < base.BriefTries || from.Via.IsValid() || n.Doubted() {
		h.accusedAt = h.self.Now // others may not get through at all
	}
	if !from.Via.IsValid() {
		h.port.DropPath(n.Address) // the echoes may be going to a relay that is gone
	}
	if h.self.Lagging() {
		// It knows why, and may not run again before the verdicts. One turn's budget would not answer all who ask.
		h.accusedAt = h.self.Now
		if m.Lag == 0 {
			h.refuteThrough(n.Address, 0)
		}
		return
	}
	h.ProbeNow(n)
}

// refuteThrough picks a gateway that has just been heard to tell all neighbors that this gateway lives, if that is in doubt.
func (h *Helpers) refuteThrough(messenger netip.AddrPort, ownDelay base.Time) {
	gap := peer.CallGap + ownDelay
	if h.accusedAt > h.refutedAt && h.self.Now-h.accusedAt < safety.Verdict+gap && (h.self.Now-h.refutedAt).Abs() >= gap {
		h.refutedAt, h.messenger = h.self.Now, messenger
	}
}

// RefuteTwice does not rely on one messenger after a pause, since whoever spoke during it may have stopped since.
func (h *Helpers) RefuteTwice(share pacer.Share) {
	first, all := h.messenger, h.table.Neighbors
	h.Refute(share)
	if len(all) > 0 {
		// The accusations may lie unread. The farthest neighbors are the least likely to share its machine.
		for _, n := range [...]*overlay.Neighbor{all[0], all[len(all)-1]} {
			h.messenger = n.Address
			h.Refute(share)
		}
	}
	if n := h.anyNeighbor(func(n *overlay.Neighbor) bool { return idle(n) && !n.Lagging() && n.Address != first }); n != nil && first.IsValid() {
		h.messenger = n.Address
		h.Refute(share)
	}
}

// Refute sends that answer. It goes before all else, since echoes that do not arrive may fill the budget.
func (h *Helpers) Refute(share pacer.Share) {
	if !base.Usable(h.messenger) || !h.pacer.MaySend(h.self.Now, share) {
		return
	}
	var told []wire.Pointer
	waits := h.waitsForEcho()
	// Where a feeder's links are full, each member is accused, and the answers of all would keep them so.
	sparesFull := (h.self.Now - h.toldFullAt).Abs() < fullToldEvery
	if !sparesFull {
		h.toldFullAt = h.self.Now
	}
	for _, n := range h.table.Neighbors {
		if sparesFull && n.Slowed && n.Flooded() {
			continue
		}
		if n.Address != h.messenger && !waits(n) && (h.self.Now-n.HeardAt() > peer.CallGap || n.Probing() || n.Echo != 0) {
			told = append(told, n.Pointer)
		}
	}
	h.sendAnswer(h.messenger, wire.Seek{Pointers: told}, share)
	h.messenger = netip.AddrPort{}
}

// sendAnswer has a messenger tell some gateways that this one lives. The first datagram goes at once.
func (h *Helpers) sendAnswer(messenger netip.AddrPort, m wire.Seek, share pacer.Share) {
	told := m.Pointers
	if m.Answering, m.Pointers = true, h.fitting(told); len(m.Pointers) > 0 {
		h.port.Begin()
		h.port.Put(&m)
		h.pacer.Send(messenger, share)
		h.Seek(messenger, told[len(m.Pointers):], true)
	}
}
