package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// DescribeLeaf returns the condition that a leaf has last given, if it has a lease here.
// The host sees a short binding for itself, so the leaf need not pay to tell of that.
func (h *Host) DescribeLeaf(id skipplus.ID) (wire.Condition, bool) {
	e := h.leases.find(id)
	if e == nil || h.Self.Now >= e.until {
		return wire.Condition{}, false
	}
	traits, given := wire.UnpackTraits(e.traits)
	if e.moves >= hostid.ShortBinding || e.uncallable() {
		traits.Troubles = append(traits.Troubles, wire.Trouble{Code: string(base.WarnShortBinding)})
	}
	// A twin's traits may have been the last to come, or a slow leaf may not have been told yet.
	warned := slices.ContainsFunc(traits.Troubles, func(t wire.Trouble) bool { return t.Code == string(base.WarnDuplicateID) })
	if twin := e.twin(h.Self.Now); twin.IsValid() && !warned {
		traits.Troubles = append(traits.Troubles, wire.Trouble{Code: string(base.WarnDuplicateID), Peer: twin})
	}
	return wire.Condition{Joined: h.listed(e), Stable: true, Traits: traits, LeafBoot: e.boot}, given
}

// lostCalls show a short binding behind a NAT that gives the leaf the same port again.
type lostCalls struct {
	// count is that of the keep-alives that have followed a call with no answer.
	count uint8
	// The last such call began after the leaf had been quiet for lostAfter, and the last of any after quiet.
	lostAfter, quiet base.Time
}

// lostCallRings in a row are seldom mere loss.
const lostCallRings = 4

// countLostCall is for each keep-alive. One that is late, or of a new run, has another reason for the silence.
func (e *entry) countLostCall(now base.Time) {
	if c := &e.lostCalls; e.rings >= lostCallRings && now < e.until && !e.overdue(now) {
		c.count, c.lostAfter = min(c.count+1, hostid.ShortBinding), c.quiet
	}
}

// noteAnswer ends the count unless the NAT has had much less time to forget.
func (c *lostCalls) noteAnswer() {
	if c.quiet >= c.lostAfter*3/4 {
		c.count = 0
	}
}

func (e *entry) uncallable() bool { return e.lostCalls.count >= hostid.ShortBinding }

func (e *entry) countMove(moved bool) {
	if e.moves = min(e.moves+1, hostid.ShortBinding); !moved {
		e.moves = 0
	}
}
