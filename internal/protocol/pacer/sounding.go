package pacer

import (
	"math"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Soundings are soundingGap apart while they go against what is believed. The gap then grows to soundEvery.
	soundingGap, soundEvery = 5 * time.Second, time.Hour
	// The belief changes once their mean does so by soundingErrors standard errors. A series has from fewestSoundings to mostSoundings.
	soundingErrors, fewestSoundings, mostSoundings = 4, 8, 64
	// Each look at an idle link begins one that is due with a chance of one in soundingSpread, so that a feeder's do not coincide.
	soundingSpread = 16
	// A train holds up a channel of a few Mbit/s by more than heldUpBy. It leaves headStart before the echo.
	heldUpBy, headStart = 10 * time.Millisecond, 5 * time.Millisecond
)

// sounding finds out, while all is calm, whether the link is shared. In a storm that is too late, and delay and loss may be weather.
// Two scouts go to a near neighbor and a far one, first alone and then ahead of a train. The near one's second echo leaves just after the train,
// and waits behind it if they share a channel. Whatever holds up both, such as a link that cannot send and receive at once, shows no sharing.
type sounding struct {
	scouts     train
	dueAt, gap base.Time
	// alone is how much longer the near scout took than the far one with no train, as of timedAt.
	alone, timedAt base.Time
	// followed: a train follows these scouts.
	followed bool
	waits    series
}

// series sums up times, in seconds.
type series struct {
	count        uint8
	sum, squares float64
}

// add returns the mean so far, and its standard error. That is widened for a few, whose scatter says little.
func (s *series) add(value base.Time) (mean, margin float64) {
	*s = series{s.count + 1, s.sum + value.Seconds(), s.squares + value.Seconds()*value.Seconds()}
	count := float64(s.count)
	mean = s.sum / count
	return mean, (1 + fewestSoundings/(2*count)) * math.Sqrt(math.Abs(s.squares/count-mean*mean)/max(count-1, 1))
}

// newSounding spreads those of a fleet over the hour, by their boot numbers.
func newSounding(now base.Time, boot uint64) sounding {
	return sounding{dueAt: now + soundEvery - base.Time(boot%uint64(soundEvery-2*jamMemory)), gap: soundEvery, timedAt: base.LongAgo}
}

func (s *sounding) justTimed(now base.Time) bool { return (now - s.timedAt).Abs() < heldUpBy }

func (s *sounding) awaitsTrain(now base.Time) bool {
	return s.followed && (now-s.scouts.leftAt).Abs() < 2*maxAirTime
}

// Scout is a neighbor to send one to.
type Scout struct {
	To        netip.AddrPort
	RoundTrip base.Time
}

// WantsSounding reports whether scouts are to leave now.
func (g Gauge) WantsSounding() bool {
	s, c, now := &g.pacer.sounding, g.capacity, g.self.Now
	if (now - s.dueAt).Abs() > soundEvery {
		*s = newSounding(now, g.pacer.port.Boot())
	}
	if now < s.dueAt && !s.justTimed(now) || c.stated > 0 || c.measured == 0 || !g.pacer.mayBeShared() {
		return false
	}
	calm := g.TrainDueAt() == base.Never && !g.pacer.Lossy() && g.self.Lag == 0
	return calm && (s.justTimed(now) || g.idle() && g.self.Random.IntN(soundingSpread) == 0)
}

// Sound sends the scouts, and the second time has a train follow them.
func (g Gauge) Sound(near, far Scout, knock wire.Sync) {
	s, now := &g.pacer.sounding, g.self.Now
	if s.followed = s.justTimed(now); !s.followed {
		s.gap = min(max(s.gap, soundingGap), soundEvery/gapGrowth) * gapGrowth
	}
	s.scouts, s.dueAt, s.timedAt = train{nonce: g.self.Nonce(), leftAt: now}, now+s.gap, base.LongAgo
	for _, scout := range [...]Scout{near, far} {
		if !g.pacer.Admits(Burst) {
			return
		}
		knock.Nonce = s.scouts.nextNonce()
		s.scouts.couple(0)
		g.knock(scout.To, knock, 0)
	}
	if s.followed {
		g.capacity.leavesAt = now + min(max(near.RoundTrip/2-headStart, 0), maxAirTime)
	}
}

// hearScout takes in an echo that may be a scout's.
func (g Gauge) hearScout(m *wire.Sync) {
	s, now := &g.pacer.sounding, g.self.Now
	s.scouts.echoed(now, base.Time(m.Held)*wire.HeldUnit, m.Echo)
	if len(s.scouts.cars) != 2 || !s.scouts.cars[0].back || !s.scouts.cars[1].back {
		return
	}
	longer := s.scouts.cars[0].late - s.scouts.cars[1].late
	if s.scouts.cars = nil; s.followed {
		g.weigh(min(max(longer-s.alone, -promptBy), promptBy)) // more is another gateway's train
	} else {
		s.alone, s.timedAt = longer, now
	}
}

// weigh takes in how long a train has held up the near echo. Jitter may fake that, but as often does the opposite.
func (g Gauge) weigh(waited base.Time) {
	s, c := &g.pacer.sounding, g.capacity
	against, other := waited-heldUpBy, float64(sharedRate)
	if c.measured == sharedRate {
		against, other = -against, MaxRate
	}
	switch mean, margin := s.waits.add(against); {
	case !(mean > 0) || s.waits.count > mostSoundings || c.slow():
		s.waits, s.gap = series{}, max(s.gap, soundEvery/gapGrowth)
		s.dueAt = g.self.Now + s.gap
	case s.waits.count < fewestSoundings || !(mean > soundingErrors*margin):
		s.gap, s.dueAt = soundingGap, g.self.Now+soundingGap
	default:
		s.waits = series{}
		c.keep(other)
		g.self.Notice(base.Event{Kind: base.EventRateChanged})
	}
}
