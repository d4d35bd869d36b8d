package leaf

import (
	"fmt"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The range of the time between keep-alives. Carriers' NATs forget a mapping after as little as 30 s.
const (
	DefaultKeepalive = 25 * time.Second
	MinKeepalive     = 10 * time.Second
	MaxKeepalive     = safety.LongestKeepalive
)

const (
	month    = 30 * 24 * time.Hour
	megabyte = 1e6
	// ringBytes is the size of a brief ring or its answer, without the headers of IP and UDP.
	ringBytes, fullHeaderBytes = 26, 16
	ipv4Bytes, ipv6Bytes       = 28, 48
	// retryShare is kept for tries that are repeated, and spareBytes for joins, goodbyes and
	// the calls that hosts save up.
	retryShare, spareBytes = 0.12, 100_000
)

// Plan divides a month's data, counted both ways with IP and UDP headers. Its zero value allows any.
type Plan struct {
	// Bytes is the whole, and Reserved what keep-alives and goodbyes take of it. Those never stop.
	Bytes, Reserved int64
	// CallEvery is the mean time between calls that the rest pays for, from each site.
	CallEvery time.Duration
	// pairedCallEvery is the same while one site answers the keep-alives for both.
	pairedCallEvery time.Duration
}

// NewPlan returns an error if the keep-alives do not fit.
func NewPlan(monthlyMB float64, keepalive time.Duration, ipv6 bool) (Plan, error) {
	whole := monthlyMB * megabyte
	headers := float64(ipv4Bytes)
	if ipv6 {
		headers = ipv6Bytes
	}
	// reserve is for keep-alives that each get so many answers.
	reserve := func(tocks float64) float64 {
		each := hostid.Sites*(wire.TickBytes+headers) + tocks*(wire.TockBytes+headers)
		return each*float64(month/keepalive)*(1+retryShare) + spareBytes
	}
	callEvery := func(reserved float64) time.Duration {
		callBytes := 2*(ringBytes+headers) + fullHeaderBytes
		calls := max((whole-reserved)/callBytes/hostid.Sites, 1)
		return max(time.Duration(float64(month)/calls), time.Millisecond)
	}
	plan := Plan{Bytes: int64(min(whole, math.MaxInt64/2)), Reserved: int64(reserve(hostid.Sites))}
	plan.CallEvery, plan.pairedCallEvery = callEvery(reserve(hostid.Sites)), callEvery(reserve(1))
	if !(whole >= float64(plan.Reserved)) {
		least := math.Ceil(10*float64(plan.Reserved)/megabyte) / 10
		return Plan{}, fmt.Errorf("keep-alives every %v need %.1f MB a month, which is over %v: "+
			"allow more, or send them less often", keepalive, least, monthlyMB)
	}
	return plan, nil
}
