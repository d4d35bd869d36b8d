package bench

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const (
	// idleCalm lets the traffic of the joins die away.
	idleCalm = 5 * time.Second
	// idleWindow is long enough to take in the slowest regular probes.
	idleWindow = time.Minute
)

// measureIdle returns the bytes a second that a gateway sends on field links when nothing happens.
func measureIdle(ctx context.Context, s *scenario.Scenario, certified bool) (bytesPerS float64, err error) {
	c, err := startCrowd(s, scenario.FieldLink().Profile(), certified)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	if err := errors.Join(c.awaitJoins(ctx), fleet.Sleep(ctx, idleCalm)); err != nil {
		return 0, err
	}
	before, began := c.sentBytes(), time.Now()
	if err := fleet.Sleep(ctx, idleWindow); err != nil {
		return 0, err
	}
	elapsed := time.Since(began)
	return float64(c.sentBytes()-before) / elapsed.Seconds() / float64(len(c.nodes)), nil
}

// sentBytes includes IP and UDP headers.
func (c *crowd) sentBytes() (total uint64) {
	for i, n := range c.nodes {
		counters := n.Status().Counters
		total += counters.SentBytes + counters.SentDatagrams*uint64(link.PacketBytes(c.pointers[i].Address, 0))
	}
	return total
}
