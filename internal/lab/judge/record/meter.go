package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// trafficPeriod is the stretch that one Traffic event covers.
const trafficPeriod = time.Second

// Meter turns one gateway's doings into few Traffic and TableSize events. Its
// peaks are over any stretch as long as a round, wherever that begins. It is not safe for concurrent use.
type Meter struct {
	write func(Event)
	round time.Duration

	traffic Traffic
	// recent holds, from oldest on, what was sent within the last round.
	recent      []sending
	oldest      int
	recentBytes int

	size     TableSize
	peakSize int
}

type sending struct {
	at    time.Duration
	bytes int
}

// NewMeter returns a meter that hands its events to write.
func NewMeter(gateway skipplus.ID, round time.Duration, write func(Event)) *Meter {
	return &Meter{write: write, round: round, traffic: Traffic{Gateway: gateway}, size: TableSize{Gateway: gateway}}
}

// Sent counts a datagram, whether or not the network then loses it.
func (m *Meter) Sent(now time.Duration, bytes int) {
	t := &m.traffic
	if now >= t.To {
		m.Flush()
	}
	if t.Datagrams == 0 {
		t.From = floorTo(now, trafficPeriod)
		t.To = t.From + trafficPeriod
	}
	m.slideTo(now)
	m.recent, m.recentBytes = append(m.recent, sending{now, bytes}), m.recentBytes+bytes
	t.Datagrams++
	t.Bytes += bytes
	t.PeakDatagrams = max(t.PeakDatagrams, len(m.recent)-m.oldest)
	t.PeakBytes = max(t.PeakBytes, m.recentBytes)
	t.LargestBytes = max(t.LargestBytes, bytes)
}

func (m *Meter) slideTo(now time.Duration) {
	for ; m.oldest < len(m.recent) && m.recent[m.oldest].at <= now-m.round; m.oldest++ {
		m.recentBytes -= m.recent[m.oldest].bytes
	}
	if 2*m.oldest >= len(m.recent) {
		m.recent, m.oldest = m.recent[:copy(m.recent, m.recent[m.oldest:])], 0
	}
}

// Follow makes m go on from the meter of the gateway's previous process, since the budget holds across a restart.
func (m *Meter) Follow(previous *Meter) {
	m.recent, m.oldest, m.recentBytes = previous.recent, previous.oldest, previous.recentBytes
}

// Sizes notes the table's size, and is cheap enough to call after every step.
// It records a new peak, the temporary set filling or draining, and any change above the cap.
func (m *Meter) Sizes(now time.Duration, stable, temporary int) {
	total, last := stable+temporary, m.size.Stable+m.size.Temporary
	flipped := (temporary == 0) != (m.size.Temporary == 0)
	if flipped || total > m.peakSize || (total != last && max(total, last) > MaxPointers) {
		m.size.At, m.size.Stable, m.size.Temporary = now, stable, temporary
		m.peakSize = max(m.peakSize, total)
		m.write(m.size)
	}
}

// Flush writes the traffic counted so far. Call it when the gateway or the run stops.
func (m *Meter) Flush() {
	if m.traffic.Datagrams > 0 {
		m.write(m.traffic)
		m.traffic = Traffic{Gateway: m.traffic.Gateway}
	}
}

// floorTo rounds down, also before t=0.
func floorTo(at, step time.Duration) time.Duration { return at - (at%step+step)%step }
