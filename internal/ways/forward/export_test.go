package forward

import (
	"context"
	"net/netip"
	"time"
)

// KeepingAfter returns a target whose broker is taken to store a message that soon.
func (t Target) KeepingAfter(delay time.Duration) Target {
	t.keepsAfter = delay
	return t
}

// RenewingEvery returns a target whose name and files are read that often. Its name stands for what a function says.
func (t Target) RenewingEvery(period time.Duration, address func() netip.Addr) Target {
	t.renewEvery = period
	t.resolve = func(context.Context, string, string) ([]netip.Addr, error) { return []netip.Addr{address()}, nil }
	return t
}
