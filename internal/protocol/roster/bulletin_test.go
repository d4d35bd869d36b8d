package roster_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func bulletinOf(ids ...skipplus.ID) *wire.Bulletin {
	return &wire.Bulletin{IDs: ids, Onward: true, Range: skipplus.WholeLine}
}

// sentWithin returns all that a member sends in some time, during which nobody answers.
func (m *member) sentWithin(period time.Duration) (sent []repairtest.Sent[wire.Message]) {
	for range period / base.DefaultRound {
		m.Advance()
		sent = append(sent, m.Take()...)
		m.Self.Now += base.DefaultRound
	}
	return sent
}

func TestABulletinCostsEachGatewayOneCopyAndItsConfirmation(t *testing.T) {
	const size = 8
	f := settledFleet(t, size, saved(0, 70))
	f.sent = 0
	f.members[2].OnBulletin(repairtest.From(2), bulletinOf(98, 99))
	f.run(soon)
	if f.mustAllTrust(append(repairtest.Span(1, size, 1), 70, 98, 99)); f.sent > 2*size {
		t.Errorf("it took %d messages", f.sent)
	}
}

func TestAnIDThatTheRosterHasGoesNoFurther(t *testing.T) {
	m := settledFleet(t, 3, saved(0, 70)).members[1]
	m.OnBulletin(repairtest.From(1), &wire.Bulletin{IDs: []skipplus.ID{70}, Rising: true})
	if sent := m.sentWithin(soon); len(sent) > 0 {
		t.Errorf("it sent %+v", sent[0].Message)
	}
}

func TestAnIDThatNoBulletinBringsIsGossipedWithinItsWait(t *testing.T) {
	f := settledFleet(t, 4, saved(0, 70))
	host := f.members[0]
	host.Befriend(99) // beyond the adjacent neighbor, so nobody sends its id up
	host.Neighbor(99).Joining = true
	f.run(host.standingFor(99).Unlisted.Duration() - host.SpreadTakes() + time.Second)
	for _, m := range f.members {
		if !m.Saved().Known.Has(99) {
			t.Errorf("%d lacks it", m.Self.ID)
		}
	}
}

func TestABulletinGoesRoundASilentDelegate(t *testing.T) {
	m := settledFleet(t, 2, saved(0, 70)).members[0]
	m.Show(2, 50, 60)
	m.OnBulletin(repairtest.From(9), bulletinOf(99))
	if to := repairtest.Receivers(repairtest.Only[*wire.Bulletin](m.sentWithin(2 * time.Second))); !slices.Contains(to, 50) || !slices.Contains(to, 60) {
		t.Errorf("it went only to %d", to)
	}
}

func TestRostersThatAreAMomentApartDoNotPull(t *testing.T) {
	f := settledFleet(t, 2, saved(0, 70))
	ahead, behind := f.members[0], f.members[1]
	brings := func(m *member, id skipplus.ID) {
		m.OnBulletin(repairtest.From(9), &wire.Bulletin{IDs: []skipplus.ID{id}})
	}
	brings(ahead, 98)
	brings(ahead, 99)
	brings(behind, 99) // it has overtaken the other
	ahead.OnStanding(ahead.Neighbor(2), behind.standingFor(1))
	behind.OnStanding(behind.Neighbor(1), ahead.standingFor(2))
	if !ahead.Trusted() || behind.Trusted() {
		t.Errorf("the one ahead is trusted: %v, and the one behind: %v", ahead.Trusted(), behind.Trusted())
	}
	f.sent = 0
	f.run(base.DefaultRound)
	brings(behind, 98)
	f.run(soon)
	if f.mustAllTrust([]skipplus.ID{1, 2, 70, 98, 99}); f.sent > 0 {
		t.Errorf("they sent %d messages", f.sent)
	}
}
