package transport

import "time"

// Peaks are the most that a gateway has sent, as counted outside the core. Bytes leave out headers.
type Peaks struct {
	DatagramsPerRound int `json:"datagrams_per_round"`
	BytesPerRound     int `json:"bytes_per_round"`
	DatagramBytes     int `json:"datagram_bytes"`
}

// Meter holds a gateway to its budget by the real time of sending.
//
// The core keeps its budget by the time that it was told. If the process stalls
// in mid-call, those datagrams leave late and crowd in on the next ones. The
// meter refuses that excess. What the core asked for is counted before any
// refusal, so that the meter cannot hide a fault in the core.
type Meter struct {
	Round                  time.Duration
	MaxDatagrams, MaxBytes int
	Clock                  func() time.Duration

	Peaks Peaks
	// Refused counts the datagrams that were not sent.
	Refused uint64

	// decided is what the core asked for in the fixed round that it was last told.
	decided      tally
	decidedRound int64
	// recent are the datagrams of the last round, oldest first, and sent is their sum.
	recent []departure
	sent   tally
}

type tally struct{ datagrams, bytes int }

func (t tally) plus(datagrams, bytes int) tally {
	return tally{t.datagrams + datagrams, t.bytes + bytes}
}

type departure struct {
	at    time.Duration
	bytes int
}

// Send calls send for a datagram that the core decided on at decidedAt, unless that would pass the budget.
// The process may stall anywhere, so room is judged by the clock before the call, and charged by the clock after it.
func (m *Meter) Send(decidedAt time.Duration, bytes int, send func()) {
	if round := int64(decidedAt / m.Round); round != m.decidedRound {
		m.decidedRound, m.decided = round, tally{}
	}
	m.decided = m.decided.plus(1, bytes)
	m.notePeaks(m.decided, bytes)

	m.expire(m.Clock())
	sent := m.sent.plus(1, bytes)
	if sent.datagrams > m.MaxDatagrams || sent.bytes > m.MaxBytes {
		m.Refused++
		return
	}
	send()
	m.sent, m.recent = sent, append(m.recent, departure{m.Clock(), bytes})
	m.notePeaks(sent, bytes)
}

func (m *Meter) expire(now time.Duration) {
	old := 0
	for ; old < len(m.recent) && m.recent[old].at+m.Round <= now; old++ {
		m.sent = m.sent.plus(-1, -m.recent[old].bytes)
	}
	if old == len(m.recent) {
		m.recent = m.recent[:0] // An idle gateway so keeps one small array for good.
	} else {
		m.recent = m.recent[old:]
	}
}

func (m *Meter) notePeaks(round tally, datagramBytes int) {
	m.Peaks.DatagramsPerRound = max(m.Peaks.DatagramsPerRound, round.datagrams)
	m.Peaks.BytesPerRound = max(m.Peaks.BytesPerRound, round.bytes)
	m.Peaks.DatagramBytes = max(m.Peaks.DatagramBytes, datagramBytes)
}
