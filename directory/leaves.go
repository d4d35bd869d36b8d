package directory

import (
	"context"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// LongestMaxAge is the most that [WithMaxAge] may be given.
const LongestMaxAge = 24 * time.Hour

type maxAgeKey struct{}

// WithMaxAge returns a context whose lookups and ranges find a leaf without calling it, if it
// is known to have run that lately.
// That spares its data plan. It changes nothing for other gateways.
func WithMaxAge(ctx context.Context, age time.Duration) context.Context {
	return context.WithValue(ctx, maxAgeKey{}, min(max(age, 0), LongestMaxAge))
}

// MaxAgeOf returns what [WithMaxAge] was given, or zero.
func MaxAgeOf(ctx context.Context) time.Duration {
	age, _ := ctx.Value(maxAgeKey{}).(time.Duration)
	return age
}

// ParseMaxAge reads one as a person writes it.
func ParseMaxAge(text string) (time.Duration, error) {
	age, err := time.ParseDuration(text)
	if err != nil || age < 0 || age > LongestMaxAge {
		return 0, invalid.Errorf("max age %.40q must be a time with its unit, such as 30s or 5m, up to 24h", text)
	}
	return age, nil
}

// LeafStatus is what only a leaf's [Status] has.
type LeafStatus struct {
	// Hosts are those that have its leases.
	Hosts []Peer `json:"hosts"`
	// KeepaliveMs is the time between keep-alives that is in use.
	KeepaliveMs float64 `json:"keepalive_ms"`
	// UsedBytes is what it has sent and received in this run, with IP and UDP headers.
	UsedBytes uint64 `json:"used_bytes"`
	// MonthlyBytes is its plan, if it has one.
	// Keep-alives take ReservedBytes of that, and the rest pays for a call from each site every CallEveryMs.
	MonthlyBytes  int64   `json:"monthly_bytes,omitempty"`
	ReservedBytes int64   `json:"reserved_bytes,omitempty"`
	CallEveryMs   float64 `json:"call_every_ms,omitempty"`
}

// HostStatus is what only a host's [Status] has.
type HostStatus struct {
	// Listening says that it has run undisturbed for long enough to be sure which leaves do not run.
	Listening bool `json:"listening"`
	// Leases counts the leaves that have one here.
	Leases int `json:"leases"`
	// KeptOut call it as members and cannot join, so they should be leaves. Each has the address that it calls from.
	KeptOut []Peer `json:"kept_out,omitempty"`
}
