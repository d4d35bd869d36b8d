// Package hostname resolves host names wherever glibc would.
//
// Go's resolver fails beside two kinds of name server that glibc copes with: one that rejects or drops
// EDNS, and one that answers only after the timeout of a try. So a second lookup runs beside any that is late.
package hostname

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	// headStart is how long the system's resolver is asked alone.
	headStart = 2 * time.Second
	// While the second lookup lasts, the first is made again after retryPause, since the name server may have just come.
	retryPause = 10 * time.Second
)

// lookup is [net.Resolver.LookupNetIP].
type lookup func(ctx context.Context, network, name string) ([]netip.Addr, error)

var plain = plainResolver(new(net.Dialer).DialContext)

// Lookup is [net.Resolver.LookupNetIP]. It needs no deadline, since resolv.conf bounds the tries.
func Lookup(ctx context.Context, network, name string) ([]netip.Addr, error) {
	return race(ctx, network, name, net.DefaultResolver.LookupNetIP, plain.LookupNetIP)
}

type result struct {
	ips []netip.Addr
	err error
}

// race returns the first success of either. The system's word that there is no such name is final.
func race(ctx context.Context, network, name string, system, fallback lookup) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(ask lookup) <-chan result {
		done := make(chan result, 1)
		go func() {
			ips, err := ask(ctx, network, name)
			done <- result{ips, err}
		}()
		return done
	}
	first, late := start(system), time.After(headStart)
	var second <-chan result
	var again <-chan time.Time
	var failure error
	for secondFailed := false; !secondFailed || failure == nil; {
		select {
		case r := <-first:
			if r.err == nil || isNotFound(r.err) {
				return r.ips, r.err
			}
			failure, again = r.err, time.After(retryPause)
		case r := <-second:
			if r.err == nil {
				return r.ips, nil
			}
			secondFailed = true
		case <-again:
			first = start(system)
		case <-late:
		}
		if second == nil {
			second = start(fallback)
		}
	}
	return nil, failure
}

func isNotFound(err error) bool {
	dnsErr, ok := errors.AsType[*net.DNSError](err)
	return ok && dnsErr.IsNotFound
}
