package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets the detector's own state to junk. The table scrambles each neighbor's Watch.
func (d *Detector) Scramble(s base.Scrambler) {
	d.alarmAt, d.lastAlarm, d.alarmingUntil, d.reach = s.Time(), s.Time(), s.Time(), uint8(s.Uint32())
	d.catchUpUntil, d.excuseAt, d.doubtingUntil = s.Time(), s.Time(), s.Time()
	d.link.Scramble(s)
	d.Firewall.checkedAt = s.Time()
	d.Firewall.retries, d.Firewall.direct, d.Firewall.relayed = s.Uint64(), uint8(s.Either(0)), uint8(s.Either(0))
	d.Helpers.messenger, d.Helpers.relay, d.Helpers.relayAt = s.Pointer().Address, s.Pointer().Address, s.Time()
	d.Helpers.seekers, d.Helpers.bearer, d.Helpers.answeredAt = []wire.Pointer{s.Pointer()}, s.Pointer().Address, s.Time()
	d.Helpers.accusations = []accusation{{s.Pointer().ID, s.Pointer().Address}}
	d.dark, d.unansweredAt, d.toldDelay = s.Flag(), s.Time(), s.Time()
	d.controlledAt, d.Helpers.calledAt, d.Helpers.refutedAt, d.Helpers.accusedAt = s.Time(), s.Time(), s.Time(), s.Time()
	d.disproved, d.disprovedUntil = []skipplus.ID{s.Pointer().ID}, s.Time()
}
