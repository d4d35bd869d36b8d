package pacer

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Soundings are soundingGap apart while there is doubt. The gap then grows to soundEvery.
	soundingGap, soundEvery = 5 * time.Second, time.Hour
	// Each that goes against what is believed adds one to the doubt, and any other takes doubtEased off. The belief changes at mostDoubt.
	doubtEased, mostDoubt = 2, 8
	// Each look at an idle link begins one that is due with a chance of one in soundingSpread, so that a feeder's do not coincide.
	soundingSpread = 16
	// A train holds up a channel of up to 2 Mbit/s by more than heldUpBy. It leaves headStart before the echo.
	heldUpBy, headStart = 20 * time.Millisecond, 5 * time.Millisecond
)

// sounding finds out, while all is calm, whether the link is shared. In a storm that is too late, and delay and loss may be weather.
// Two scouts go ahead of a train, to a near neighbor and a far one. The near one's echo leaves just after the train, and waits behind it if they share a channel.
type sounding struct {
	scouts     train
	dueAt, gap base.Time
	doubt      uint8
}

// newSounding spreads those of a fleet over the hour, by their boot numbers.
func newSounding(now base.Time, boot uint64) sounding {
	return sounding{dueAt: now + soundEvery - base.Time(boot%uint64(soundEvery-2*jamMemory)), gap: soundEvery}
}

// Scout is a neighbor to send one to.
type Scout struct {
	To        netip.AddrPort
	RoundTrip base.Time
}

// WantsSounding reports whether one is to begin now.
func (g Gauge) WantsSounding() bool {
	s, c, now := &g.pacer.sounding, g.capacity, g.self.Now
	if (now - s.dueAt).Abs() > soundEvery {
		*s = newSounding(now, g.pacer.port.Boot())
	}
	if now < s.dueAt || c.stated > 0 || c.measured == 0 || !g.pacer.mayBeShared() {
		return false
	}
	return g.TrainDueAt() == base.Never && g.idle() && !g.pacer.Lossy() && g.self.Lag == 0 && g.self.Random.IntN(soundingSpread) == 0
}

// Sound sends the scouts, and has a train follow them.
func (g Gauge) Sound(near, far Scout, knock wire.Sync) {
	s, now := &g.pacer.sounding, g.self.Now
	s.gap = min(max(s.gap, soundingGap), soundEvery/gapGrowth) * gapGrowth
	s.scouts, s.dueAt = train{nonce: g.self.Nonce(), leftAt: now}, now+s.gap
	for _, scout := range [...]Scout{near, far} {
		if !g.pacer.Admits(Burst) {
			return
		}
		knock.Nonce = s.scouts.nextNonce()
		s.scouts.couple(scout.RoundTrip)
		g.knock(scout.To, knock, 0)
	}
	g.capacity.leavesAt = now + min(max(near.RoundTrip/2-headStart, 0), maxAirTime)
}

// hearScout takes in an echo that may be a scout's. Whatever holds up both, such as a link that cannot send and receive at once, shows no sharing.
func (g Gauge) hearScout(m *wire.Sync) {
	s, now := &g.pacer.sounding, g.self.Now
	if s.scouts.echoed(now, base.Time(m.Held)*wire.HeldUnit, m.Echo); len(s.scouts.cars) != 2 {
		return
	}
	near, far := s.scouts.cars[0], s.scouts.cars[1]
	if near.back && far.back && far.late <= heldUpBy {
		s.scouts.cars = nil
		g.weigh(near.late > heldUpBy+max(far.late.Abs()-headStart, 0)*2)
	}
}

// weigh takes in what one sounding says. Jitter may fake one, and another gateway's train spoil it.
func (g Gauge) weigh(shared bool) {
	s, c := &g.pacer.sounding, g.capacity
	if s.doubt %= mostDoubt; shared != (c.measured == sharedRate) {
		s.doubt++
	} else {
		s.doubt -= min(s.doubt, doubtEased)
	}
	if s.doubt > 0 {
		s.gap, s.dueAt = soundingGap, g.self.Now+soundingGap
	}
	if s.doubt < mostDoubt || c.slow() {
		return
	}
	if c.keep(MaxRate); shared {
		c.keep(sharedRate)
	}
	g.self.Notice(base.Event{Kind: base.EventRateChanged})
}
