package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Helpers brings in third gateways, since one observer's silence is no verdict. A suspect is tried by its other neighbors
// and by some that are not. Nobody reports a failure: a living suspect that any of them reaches answers to all its
// neighbors, through the one that reached it. So the dead cost only the tries.
type Helpers struct {
	parts
	// When others were last called, this gateway last learned that it is suspected, and it last answered that.
	calledAt, accusedAt, refutedAt base.Time
	// messenger is to carry that answer, if one is due.
	messenger netip.AddrPort
	// seekers have had others try this gateway since answeredAt, the last of them through bearer.
	seekers    []wire.Pointer
	bearer     netip.AddrPort
	answeredAt base.Time
	// accusations wait for word from their suspects, the oldest first.
	accusations []accusation
	// relay brought the last echo that came through one, at relayAt.
	relay   netip.AddrPort
	relayAt base.Time
}

// provedRelay returns a relay that has just worked both ways. It is not valid if there is none.
func (h *Helpers) provedRelay() netip.AddrPort {
	if (h.self.Now - h.relayAt).Abs() > base.MinSilence {
		return netip.AddrPort{}
	}
	return h.relay
}

// callAt is when others are next to be asked about a suspect. Calls about all suspects go together.
func (h *Helpers) callAt(n *overlay.Neighbor, c *peer.Conditions) base.Time {
	calls, lastAt := n.Calls()
	wanted := uint8(stormCalls)
	if c.Suspects < stormSuspects {
		wanted = loneCalls
	}
	if n.Reported {
		wanted--
	}
	at := min(h.calledAt, h.self.Now) + max(callEvery, 2*h.controlGap())
	switch {
	case calls == 0 && n.CallableAt(c) > h.self.Now:
		return n.CallableAt(c)
	case n.ClosesAt() > h.self.Now+base.MinSilence:
		return n.ClosesAt() - base.MinSilence // it has said that its link is full
	case calls >= wanted:
		return max(at, lastAt+base.MinSilence+n.EchoTakes())
	case calls == wanted-1 && calls > 0 && c.Suspects < stormSuspects:
		return max(at, n.ClosesAt()) // the others may have met a fade
	case calls > 0 && !h.mayRepeat(c):
		return max(at, lastAt+n.EchoTakes())
	}
	return at
}

// mayRepeat reports whether calls are rare enough to be repeated before their answer is due. One lost datagram could otherwise decide.
func (h *Helpers) mayRepeat(c *peer.Conditions) bool {
	return c.Suspects < stormSuspects && !h.pacer.Lossy()
}

// call asks others to try the suspects.
func (h *Helpers) call(suspects []*overlay.Neighbor, c *peer.Conditions) {
	h.calledAt = h.self.Now
	h.self.RepairBy(h.self.Now + callEvery)
	var sought []wire.Pointer
	takes := h.helperTakes()
	again := true
	for _, n := range suspects {
		calls, _ := n.Calls()
		if again = again && calls >= stormCalls; calls == 0 || calls == 1 && (n.HasLaggard() || h.mayRepeat(c)) {
			h.tellWitnesses(n, c)
		}
		n.Called(c, takes)
		sought = append(sought, n.Pointer)
	}
	for _, helper := range h.drawHelpers(max(takes, c.Usual), again, c.Suspects >= stormSuspects) {
		h.seek(helper.Address, sought, false)
	}
}

// drawHelpers picks the neighbors for one call. It prefers those that are no slower than is waited for.
func (h *Helpers) drawHelpers(waited base.Time, again, storm bool) (asked []*overlay.Neighbor) {
	all := h.table.Neighbors
	if len(all) <= fewNeighbors {
		// A third of so small a fleet may be a single gateway, which a draw would miss.
		return slices.DeleteFunc(slices.Clone(all), (*overlay.Neighbor).Doubted)
	}
	// Blocks tend to follow districts, so helpers lie far off on either side.
	groups := [][]*overlay.Neighbor{all, all[:outerNeighbors], all[len(all)-outerNeighbors:]}
	if again {
		groups = [][]*overlay.Neighbor{all, all, all} // the few outer ones have had their turn
	}
	if storm {
		side := 1 + h.self.Random.IntN(2)
		groups = slices.Delete(groups, side, side+1)
	}
	undoubted := func(n *overlay.Neighbor) bool { return !n.Doubted() && !slices.Contains(asked, n) }
	fresh := func(n *overlay.Neighbor) bool { return idle(n) && undoubted(n) }
	helpful := func(n *overlay.Neighbor) bool {
		return fresh(n) && h.self.Now-n.HeardAt < 2*alarmEvery && n.EchoTakes() <= waited
	}
	for _, group := range groups {
		inGroup := func(n *overlay.Neighbor) bool {
			return slices.Contains(group, n) && fresh(n) && n.EchoTakes() <= waited
		}
		if helper := h.anyNeighbor(func(n *overlay.Neighbor) bool { return inGroup(n) && helpful(n) }, inGroup, helpful, fresh, undoubted); helper != nil {
			asked = append(asked, helper)
		}
	}
	return asked
}

// helperTakes is a round trip that under a third of the neighbors exceed, so that any third of the fleet has some within it.
func (h *Helpers) helperTakes() base.Time {
	takes := append(make([]base.Time, 0, 128), 0)
	for _, n := range h.table.Neighbors {
		if !n.Doubted() {
			takes = append(takes, n.EchoTakes())
		}
	}
	slices.Sort(takes)
	return takes[len(takes)*3/4]
}

func idle(n *overlay.Neighbor) bool { return n.Confirmed && !n.Doubted() && n.Challenge.Tries <= 1 }

// tellWitnesses names a suspect to its other neighbors, so that all their clocks start together. The first to notice
// a lone failure tells them all. Anyone else tells a few, and keeps those for the verdict.
func (h *Helpers) tellWitnesses(n *overlay.Neighbor, c *peer.Conditions) {
	witnesses := slices.DeleteFunc(h.table.ViewOf(n), func(p wire.Pointer) bool { return p.ID == h.self.ID })
	// The farthest outlive the suspect's district, and no alarm reaches them.
	few := slices.DeleteFunc(slices.Clone(witnesses), h.table.IsShunned)
	if len(few) > 2*outerWitnesses {
		few = slices.Delete(few, outerWitnesses, len(few)-outerWitnesses)
	}
	h.self.Random.Shuffle(len(few), func(i, j int) { few[i], few[j] = few[j], few[i] })
	n.KeepWitnesses(few)
	few = few[:min(len(few), peer.FewWitnesses)]
	// A slow witness hears of it too late from the others.
	if crowded := n.Reported || c.Suspects > 1 || h.pacer.Lossy(); crowded && !n.HasLaggard() || c.Storm || c.Flooded {
		if witnesses = few; h.pacer.Slowed() {
			witnesses = few[:len(few)/2]
		}
	}
	for _, witness := range witnesses {
		h.pacer.Post(pacer.Chores, witness.Address, &wire.Suspect{IDs: []skipplus.ID{n.ID}})
	}
}

func (h *Helpers) seek(helper netip.AddrPort, pointers []wire.Pointer, answering bool) {
	for len(pointers) > 0 {
		part := h.fitting(pointers)
		pointers = pointers[len(part):]
		h.pacer.Post(pacer.Chores, helper, &wire.Seek{Answering: answering, Pointers: part})
	}
}

// OnSeek tries gateways for another, and keeps nothing of it.
func (h *Helpers) OnSeek(from *session.Sender, m *wire.Seek) {
	for _, pointer := range m.Pointers {
		n := h.table.Neighbors.At(pointer)
		if n != nil && !m.Answering {
			h.vouch(n, from.Address)
		}
		if pointer.ID != h.self.ID && (n == nil || !n.Doubted() || m.Answering) {
			h.pacer.Post(pacer.Chores, pointer.Address, &wire.Sought{By: from.Pointer, Answering: m.Answering})
		}
	}
}

// OnSought takes in a third gateway's word that it hears both this one and another.
func (h *Helpers) OnSought(from *session.Sender, m *wire.Sought) {
	if n := h.table.Neighbors.At(m.By); n != nil && n.Challenge.Open() {
		n.Heard(h.self.Now, base.MaxPatience)
		if n.Doubted() && !n.Helper().IsValid() {
			n.ProbeAt = h.self.Now
		}
		n.FoundBy(from.Address)
	}
	if m.Answering {
		return
	}
	if h.pacer.Waiting(pacer.Chores) < base.DefaultBudget {
		h.seek(from.Address, []wire.Pointer{m.By}, true)
	}
	if h.bearer = from.Address; len(h.seekers) < maxSuspects && !slices.Contains(h.seekers, m.By) {
		h.seekers = append(h.seekers, m.By)
	}
	h.self.RepairSoon()
}

// answerSeekers answers a second way, and ahead of the chores. The way that a try came may not lead back, and a seeker need be no neighbor.
func (h *Helpers) answerSeekers(share pacer.Share) {
	if len(h.seekers) == 0 || !h.pacer.MaySend(min(h.answeredAt, h.self.Now)+h.controlGap(), share) {
		return
	}
	prompt := func(n *overlay.Neighbor) bool {
		return idle(n) && n.Address != h.bearer && n.EchoTakes() <= h.pacer.Timeout(0) && !slices.Contains(h.seekers, n.Pointer)
	}
	if n := h.anyNeighbor(func(n *overlay.Neighbor) bool { return prompt(n) && h.self.Now-n.HeardAt < callEvery }, prompt); n != nil {
		h.bearer = n.Address
	}
	if base.Usable(h.bearer) {
		h.answer(h.bearer, h.seekers, share)
	}
	h.seekers, h.answeredAt = nil, h.self.Now
}

// answer has a messenger tell others that this gateway lives. The caller has asked the gate.
func (h *Helpers) answer(messenger netip.AddrPort, told []wire.Pointer, share pacer.Share) {
	if first := h.fitting(told); len(first) > 0 {
		h.port.Begin()
		h.port.Put(&wire.Seek{Answering: true, Pointers: first})
		h.pacer.Send(messenger, share)
		h.seek(messenger, told[len(first):], true)
	}
}

// OnAccused takes in a Sync from a neighbor that suspects this gateway, or has heard that another does.
// Its tries may be arriving and the echoes not, so it is probed in turn.
func (h *Helpers) OnAccused(n *overlay.Neighbor, from *session.Sender, m *wire.Sync) {
	if m.Nonce&base.TryMask < base.BriefTries || from.Via.IsValid() || n.Doubted() {
		h.accusedAt = h.self.Now // others may not get through at all
	}
	h.ProbeNow(n)
	if !from.Via.IsValid() {
		h.port.DropPath(n.Address) // the echoes may be going to a relay that is gone
	}
}

// refute picks a neighbor that has just echoed to tell all the others that this gateway lives, if that is in doubt.
func (h *Helpers) refute(helper *overlay.Neighbor, ownDelay base.Time) {
	gap := callEvery + ownDelay
	if h.accusedAt > h.refutedAt && h.self.Now-h.accusedAt < base.MinSilence+gap && (h.self.Now-h.refutedAt).Abs() >= gap {
		h.refutedAt, h.messenger = h.self.Now, helper.Address
	}
}

// Refute sends that answer. It goes before all else, since echoes that do not arrive may fill the budget.
func (h *Helpers) Refute(share pacer.Share) {
	h.answerSeekers(share)
	if !base.Usable(h.messenger) || !h.pacer.MaySend(h.self.Now, share) {
		return
	}
	var told []wire.Pointer
	for _, n := range h.table.Neighbors {
		if n.Address != h.messenger && (h.self.Now-n.HeardAt > callEvery || n.Challenge.Open()) {
			told = append(told, n.Pointer)
		}
	}
	h.answer(h.messenger, told, share)
	h.messenger = netip.AddrPort{}
}

func (h *Helpers) fitting(pointers []wire.Pointer) []wire.Pointer {
	return wire.Fitting(pointers, session.MaxMessageBytes-h.port.SizeOf(&wire.Seek{}))
}

// RelayFor returns a neighbor through which to try a stranger that does not answer, or an address that is not valid.
// One that holds the stranger is the likeliest to reach it. No other is asked that has said it is slow, as the tries of all would fill its budget.
func (h *Helpers) RelayFor(stranger wire.Pointer, onlyHolders bool) netip.AddrPort {
	if h.pacer.Jammed() {
		return netip.AddrPort{} // the jam explains the silence, and a relay would add to it
	}
	holds := func(n *overlay.Neighbor) bool {
		// A slow holder is nearly always being tried again, and may be the only one.
		return (idle(n) || !n.Doubted() && n.EchoTakes() > notableDelay) && h.table.Hints.Holds(n.Slot, stranger.ID)
	}
	if n := h.anyNeighbor(holds, func(n *overlay.Neighbor) bool { return !onlyHolders && idle(n) && n.Slack == 0 }); n != nil {
		return n.Address
	}
	return netip.AddrPort{}
}

// TestPaths tries the direct way to the peers that are reached through a relay, or only answers their tests.
func (h *Helpers) TestPaths(share pacer.Share, onlyAnswers bool) {
	for {
		to, due := h.port.BeginTest(func(at base.Time) bool { return (at == base.LongAgo || !onlyAnswers) && h.pacer.MaySend(at, share) })
		if !due {
			return
		}
		h.pacer.Send(to, share)
	}
}
