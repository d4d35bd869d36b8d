package veto

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxPolls = 16
	// A poll asks polledAtOnce others in each of pollRounds. More must say yes than there may be hubs, or bridges by chance.
	polledAtOnce, pollRounds, enoughReach = 5, 3, mostHubs + 1
	// It is repeated before the answers lapse.
	pollEvery, answerLasts = 2 * safety.VetoLasts, 3 * safety.VetoLasts
)

// Polls tell a gateway that a block hides from one that only a few cannot reach. Any trial finds the latter, so it is no sign of a block.
type Polls struct {
	*Load
	polls []poll
}

// poll asks some others whether they reach a gateway with no relay.
type poll struct {
	id skipplus.ID
	// So many rounds have begun, the last at roundAt.
	rounds  uint8
	roundAt base.Time
	// reachedBy has those that do, and when each said so.
	reachedBy base.Notices
}

func (v *Polls) findPoll(id skipplus.ID) *poll {
	if i := slices.IndexFunc(v.polls, func(p poll) bool { return p.id == id }); i >= 0 {
		return &v.polls[i]
	}
	return nil
}

// poll plays a round if one is due. It may be called as often as the answer is wanted.
func (v *Polls) poll(gateway wire.Pointer) {
	if v.auditPolls(); v.findPoll(gateway.ID) == nil && len(v.polls) < maxPolls {
		v.polls = append(v.polls, poll{id: gateway.ID, roundAt: base.LongAgo})
	}
	p := v.findPoll(gateway.ID)
	if p == nil || v.swamped() || v.Pacer.Slowed() || v.Self.Lagging() {
		return
	}
	switch rest := v.Self.Now - p.roundAt; {
	case rest >= pollEvery:
		p.rounds = 0
	case rest < roundGap || p.rounds >= pollRounds:
		return
	}
	p.rounds, p.roundAt = p.rounds+1, v.Self.Now
	for _, helper := range v.drawPolled(gateway.ID) {
		v.Pacer.Post(pacer.Chores, helper, &wire.Seek{Poll: true, Pointers: []wire.Pointer{gateway}})
	}
}

// drawPolled picks from all whom the views name. The neighbors alone would not do, since a gateway may be blocked from just those.
func (v *Polls) drawPolled(subject skipplus.ID) []netip.AddrPort {
	var fit []netip.AddrPort
	hints := &v.Table.Hints
	for i, hint := range hints.Entries {
		if i > 0 && hints.Entries[i-1].ID == hint.ID || hint.ID == subject || hint.ID == v.Self.ID {
			continue
		}
		address, n := hints.Pointer(hint).Address, v.Table.Neighbors.Find(hint.ID)
		if !v.Port.Relays(address) && (n == nil || !n.Doubted() && sound(n)) {
			fit = append(fit, address)
		}
	}
	v.Self.Random.Shuffle(len(fit), func(i, j int) { fit[i], fit[j] = fit[j], fit[i] })
	return fit[:min(len(fit), polledAtOnce)]
}

// OnPoll takes in a poll's question or its answer, which a helper has passed on.
func (v *Polls) OnPoll(from *session.Sender, m *wire.Sought) {
	switch {
	case from.Via.IsValid():
	case !m.Answering && v.Pacer.Waiting(pacer.Chores) < base.DefaultBudget:
		v.Pacer.Post(pacer.Chores, from.Address, &wire.Seek{Answering: true, Poll: true, Pointers: []wire.Pointer{m.By}})
	case m.Answering:
		v.onReached(m.By.ID, from.ID)
	}
}

// onReached notes that a helper has had a gateway's answer with no relay on the way.
func (v *Polls) onReached(id, by skipplus.ID) {
	if p := v.findPoll(id); p != nil {
		p.reachedBy.Renew(by, v.Self.Now, enoughReach)
	}
}

// manyReach reports whether a poll has lately shown that.
func (v *Polls) manyReach(id skipplus.ID) bool {
	p := v.findPoll(id)
	if p == nil {
		return false
	}
	p.reachedBy.Keep(v.Self.Now-answerLasts, v.Self.Now)
	return len(p.reachedBy) >= enoughReach
}

func (v *Polls) auditPolls() {
	v.polls = append([]poll(nil), slices.DeleteFunc(v.polls, func(p poll) bool { return (v.Self.Now - p.roundAt).Abs() > answerLasts })...)
}
