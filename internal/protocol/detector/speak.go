package detector

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// A lossy gateway that has heard nothing for askAfter asks for an echo. From speakAfter it says that it runs.
	askAfter, speakAfter = time.Second, 1600 * time.Millisecond
	// speakEvery leaves room for so many words within a verdict that loss cannot take them all.
	speakEvery = 3 * peer.TryGap / 2
)

// speech is the state of a gateway that speaks up.
type speech struct {
	heardAt, spokeAt base.Time
	// The last two tries to or from this gateway that were lost were seen to be at lostBefore and lostAt.
	lostBefore, lostAt base.Time
}

// speakUp covers a router that has lost this gateway's link-layer address, as loss makes it do. What the gateway sends still
// gets out, so it has one neighbor after another tell the rest that it runs, for as long as the router may ask in vain.
func (d *Detector) speakUp() {
	toldOfLoss := func(n *overlay.Neighbor) bool { return n.ToldCaveats&lossyWord != 0 }
	s, now := &d.Own.speech, d.self.Now
	// Loss that began with the router's rechecks has not shown in the estimate. One lost try is too common to count.
	onset := s.lostBefore <= now && s.lostBefore > s.heardAt-safety.Rechecks*safety.ResolveEvery
	if !d.self.Joined || d.pacer.Slowed() && !d.Own.Steady || !onset && !d.pacer.Lossy() && !slices.ContainsFunc(d.table.Neighbors, toldOfLoss) {
		return
	}
	s.heardAt, s.spokeAt = min(s.heardAt, now), min(s.spokeAt, now)
	switch quiet := now - s.heardAt - d.Own.statedDelay(); {
	case quiet < askAfter:
		d.self.RepairBy(now + askAfter - quiet)
	case quiet < speakAfter:
		if d.self.RepairBy(now + min(peer.CallGap, speakAfter-quiet)); now >= d.Own.controlledAt+2*peer.TryGap {
			d.Own.prove(s.heardAt - alarmEvery)
		}
	case quiet < safety.LongestUnresolved && len(d.table.Neighbors) > 0:
		if now >= s.spokeAt+speakEvery {
			s.spokeAt, d.Helpers.messenger = now, d.anyNeighbor(d.prompt, func(*overlay.Neighbor) bool { return true }).Address
		}
		d.self.RepairBy(s.spokeAt + speakEvery)
	}
}
