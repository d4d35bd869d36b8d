package dns

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/crew"
	"fernmoor.example/fernmoor/internal/base/deadline"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// refusal is a query that this server will never answer.
type refusal struct {
	extendedCode uint16
	reason       string
}

func (r refusal) Error() string { return r.reason }

const (
	// feederSlots is what the query for a feeder takes of MaxQueries, as it may hold hundreds of gateways.
	feederSlots = 4
	// What a slot and a connection may hold: a stack each, and a reply or buffers.
	slotBytes, connectionBytes = 10 << 10, 14 << 10
	// busyPause is about how long a query over TCP waits before it asks a busy gateway again.
	busyPause = 100 * time.Millisecond
)

// MostHeld is all the memory that the clients of a server with a [Config.Scale] can hold.
func MostHeld(scale int) int64 {
	return int64(scale)*MaxQueries*slotBytes + MaxConnections*connectionBytes
}

var (
	errTooMany = errors.New("this gateway is overloaded, and too many queries are already waiting: ask less")
	errBusy    = errors.New(string(search.ReasonBusy))
)

// handler turns queries into questions for the resolver, and its results into replies that fit.
type handler struct {
	// ctx ends when the server closes.
	ctx       context.Context
	allow     []netip.Prefix
	gateway   door.Gateway
	slots     *semaphore.Weighted
	tally     *door.Tally
	held      *atomic.Int64
	crew      crew.Crew
	resolver  resolver
	oversized oversized
	// These may be nil.
	overloaded func() bool
	expected   func(fernmoor.Range, int) int
}

// serve has a query answered, and returns false if the text is none. Only a query that
// has slots gets a goroutine. One over TCP waits for them, which slows its client down.
func (h *handler) serve(text []byte, from asker) bool {
	h.gateway.Attend()
	q := parseQuery(text, from)
	switch {
	case q == nil:
		return false
	case q.reply.Rcode != dns.RcodeSuccess:
	case !h.allows(from.remote):
		h.fill(q, records{}, refusal{dns.ExtendedErrorCodeProhibited, "not in dns-allow"})
	case !from.overTCP && (h.oversized.exceeds(q.question(), q.room) || h.tooWide(q.question())):
		q.reply.Authoritative, q.reply.Truncated = true, true
	default:
		err := h.start(q)
		if err == nil {
			return true
		}
		h.tally.Refused.Add(1)
		h.fill(q, records{}, err)
	}
	q.finish()
	return true
}

func (h *handler) start(q *query) error {
	slots := int64(1)
	if h.resolver.isFeeder(q.question().Name) {
		slots = feederSlots
	}
	switch {
	case q.overTCP:
		if err := h.slots.Acquire(h.ctx, slots); err != nil {
			return err
		}
	case h.gateway.Busy(), h.overloaded != nil && h.overloaded():
		return errBusy
	case !h.slots.TryAcquire(slots):
		return errTooMany
	}
	h.held.Add(slots * slotBytes)
	h.crew.Start(func() {
		defer h.slots.Release(slots)
		defer h.held.Add(-slots * slotBytes)
		found, err := h.resolve(q)
		h.fill(q, found, err)
		h.count(q, err)
		q.finish()
	})
	return nil
}

// count goes by the reply. A truncated one is none yet, as its client asks again over TCP.
func (h *handler) count(q *query, err error) {
	switch name, code := q.question().Name, q.reply.Rcode; {
	case q.reply.Truncated, code == dns.RcodeRefused, errors.Is(err, fernmoor.ErrInvalid), h.resolver.isOwnName(name):
	case code == dns.RcodeServerFailure:
		h.tally.Retry.Add(1)
	case code == dns.RcodeNameError:
		h.tally.NotFound.Add(1)
	case h.resolver.isFeeder(name):
		h.tally.Complete.Add(1)
	default:
		h.tally.Found.Add(1)
	}
}

// resolve spreads a burst over TCP out in time. Over UDP, the client asks again by itself.
func (h *handler) resolve(q *query) (records, error) {
	ctx, release := deadline.In(h.ctx, Timeout)
	defer release()
	for {
		found, err := h.resolver.resolve(ctx, q.question(), q.local)
		if retry, ok := errors.AsType[*fernmoor.RetryError](err); !ok || !q.overTCP || retry.Reason != string(search.ReasonBusy) {
			return found, err
		}
		select {
		case <-time.After(busyPause/2 + rand.N(busyPause)):
		case <-ctx.Done():
			return found, err
		}
	}
}

func (h *handler) allows(client netip.Addr) bool {
	client = client.Unmap().WithZone("")
	return client.IsLoopback() || slices.ContainsFunc(h.allow, func(p netip.Prefix) bool { return p.Contains(client) })
}

func (h *handler) fill(q *query, found records, err error) {
	reply := q.reply
	var refused refusal
	switch {
	case errors.As(err, &refused):
		reply.Rcode = dns.RcodeRefused
		explain(reply, refused.extendedCode, err)
		return
	case errors.Is(err, fernmoor.ErrInvalid):
		reply.Rcode = dns.RcodeNameError
		explain(reply, dns.ExtendedErrorCodeOther, err)
	case errors.Is(err, fernmoor.ErrNotFound):
		reply.Rcode = dns.RcodeNameError
	case errors.Is(err, errCutOff):
		reply.Rcode = dns.RcodeServerFailure
		explain(reply, dns.ExtendedErrorCodeNetworkError, err)
		return
	case err != nil:
		reply.Rcode = dns.RcodeServerFailure
		explain(reply, dns.ExtendedErrorCodeNotReady, err)
		return
	}
	reply.Authoritative = true
	if len(found.answers) == 0 {
		reply.Ns = []dns.RR{soa(h.resolver.zone, h.resolver.zone)}
	}
	h.oversized.note(reply.Question[0], fit(reply, found, q.room))
}

// fit adds the records that there is room for. Addresses of SRV targets are a
// courtesy and go first. An answer goes whole or not at all: a client that
// ignores the truncation flag must not take part of a feeder for all of it.
// It returns the room that the answer needs.
func fit(reply *dns.Msg, found records, room int) (needed int) {
	reply.Answer = found.answers
	needed = reply.Len()
	// Counting an address's name in full is an upper bound, and much quicker than compressing it.
	spare := room - needed
	for _, record := range found.additional {
		spare -= dns.Len(record)
	}
	switch {
	case needed > room:
		reply.Answer, reply.Ns, reply.Truncated = nil, nil, true
	case spare >= 0:
		reply.Extra = slices.Concat(found.additional, reply.Extra)
	}
	return needed
}

// explain adds an extended error (RFC 8914), which dig prints, if the client speaks EDNS.
func explain(reply *dns.Msg, code uint16, cause error) {
	if options := reply.IsEdns0(); options != nil {
		options.Option = append(options.Option, &dns.EDNS0_EDE{InfoCode: code, ExtraText: fmt.Sprintf("%.160s", cause)})
	}
}
