package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// headerBytes are those of IPv4 and UDP.
	headerBytes = 28
	// overloadFactor times field load is more than the budgets are meant for.
	overloadFactor = 2
	// leastOverload, in requests a second, keeps a tiny fleet's random bursts from counting.
	leastOverload = 100
)

// judgeTraffic is P5 for datagrams.
func (c *checker) judgeTraffic(gateway int32, t record.Traffic) {
	budget := c.budgets[gateway]
	if t.PeakDatagrams > budget.Datagrams {
		c.violatef("P5", report.Flood, t.From, "%s sent %d datagrams in a round, over its %d", t.Gateway, t.PeakDatagrams, budget.Datagrams)
	}
	if t.PeakBytes > budget.Bytes {
		c.violatef("P5", report.Flood, t.From, "%s sent %d bytes in a round, over its %d", t.Gateway, t.PeakBytes, budget.Bytes)
	}
	if t.LargestBytes > record.MaxDatagramBytes {
		c.violatef("P5", report.Flood, t.From, "%s sent a datagram of %d bytes, over %d", t.Gateway, t.LargestBytes, record.MaxDatagramBytes)
	}
	peak := &c.report.Peak
	peak.DatagramsPerRound, peak.BytesPerRound = max(peak.DatagramsPerRound, t.PeakDatagrams), max(peak.BytesPerRound, t.PeakBytes)

	// Half the budget is kept for repair, so requests may be shed from there on.
	busy := 2*t.PeakDatagrams >= budget.Datagrams || 2*t.PeakBytes >= budget.Bytes
	c.spreadTraffic(t, busy)
}

// spreadTraffic shares a count evenly among the seconds that it covers.
func (c *checker) spreadTraffic(t record.Traffic, busy bool) {
	t.To = max(t.To, t.From+1)
	bytes, length := t.Bytes+headerBytes*t.Datagrams, float64(t.To-t.From)
	for from := max(t.From, 0); from < min(t.To, c.scenario.Length); {
		to := min(from.Truncate(time.Second)+time.Second, t.To)
		portion := func(total int) int {
			return int(float64(total)*(float64(to-t.From)/length)) - int(float64(total)*(float64(from-t.From)/length))
		}
		s := c.secondAt(from)
		s.Datagrams, s.Bytes, s.anyBusy = s.Datagrams+portion(t.Datagrams), s.Bytes+portion(bytes), s.anyBusy || busy
		from = to
	}
}

// overloaded reports whether, at some time, clients asked far more than field
// load and some gateway ran out of budget.
func (c *checker) overloaded(during span) bool {
	return slices.ContainsFunc(c.secondsOver(during), func(s second) bool {
		return s.anyBusy && s.Requests >= leastOverload && s.Requests*scenario.GatewaysPerFieldRequest > overloadFactor*len(c.ids)
	})
}

// tableCap tracks how far above the cap a gateway's table may be.
type tableCap struct {
	excess    int
	plantedBy time.Duration
}

func (t *tableCap) plant(count int, by time.Duration) { t.excess, t.plantedBy = t.excess+count, by }

// judgeSize is P5 for tables: what is above the cap was planted, and only drains.
func (c *checker) judgeSize(s step, limit *tableCap) {
	size := int(s.number)
	c.report.Peak.Pointers = max(c.report.Peak.Pointers, size)
	if allowed := record.MaxPointers + limit.excess; size > allowed {
		c.violatef("P5", report.Flood, s.at, "the table of %s grew to %d pointers, past %d", c.ids[s.gateway], size, allowed)
	}
	if s.at > limit.plantedBy {
		limit.excess = max(0, size-record.MaxPointers)
	}
}
