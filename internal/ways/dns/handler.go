package dns

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
)

// refusal is a query that this server will never answer.
type refusal struct {
	extendedCode uint16
	reason       string
}

func (r refusal) Error() string { return r.reason }

// handler turns queries into questions for the resolver, and its results into replies that fit.
type handler struct {
	// ctx ends when the server closes.
	ctx       context.Context
	allow     []netip.Prefix
	slots     chan struct{}
	resolver  resolver
	oversized oversized
}

// ServeDNS answers one query.
func (h *handler) ServeDNS(w dns.ResponseWriter, query *dns.Msg) {
	reply := new(dns.Msg).SetReply(query)
	reply.Compress = true
	room := dns.MinMsgSize
	options := query.IsEdns0()
	if options != nil {
		room = min(max(room, int(options.UDPSize())), MaxUDPBytes)
		reply.SetEdns0(MaxUDPBytes, options.Do())
	}
	var client netip.Addr
	switch remote := w.RemoteAddr().(type) {
	case *net.UDPAddr:
		client = remote.AddrPort().Addr()
	case *net.TCPAddr:
		client, room = remote.AddrPort().Addr(), dns.MaxMsgSize
	}

	switch {
	case query.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case len(query.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	case !h.allows(client):
		h.fill(reply, records{}, refusal{dns.ExtendedErrorCodeProhibited, "not in dns-allow"}, room)
	case room < dns.MaxMsgSize && h.oversized.exceeds(query.Question[0], room):
		reply.Authoritative, reply.Truncated = true, true
	default:
		found, err := h.admit(query.Question[0])
		h.fill(reply, found, err, room)
	}
	_ = w.WriteMsg(reply) // A client that misses its reply asks again.
}

func (h *handler) allows(client netip.Addr) bool {
	client = client.Unmap().WithZone("")
	return client.IsLoopback() || slices.ContainsFunc(h.allow, func(p netip.Prefix) bool { return p.Contains(client) })
}

// admit resolves a question within the limits on the number and time of queries.
func (h *handler) admit(question dns.Question) (records, error) {
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
	default:
		return records{}, fmt.Errorf("%d queries are already waiting", MaxQueries)
	}
	ctx, cancel := context.WithTimeout(h.ctx, Timeout)
	defer cancel()
	return h.resolver.resolve(ctx, question)
}

func (h *handler) fill(reply *dns.Msg, found records, err error, room int) {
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
	case err != nil:
		reply.Rcode = dns.RcodeServerFailure
		explain(reply, dns.ExtendedErrorCodeNotReady, err)
		return
	}
	reply.Authoritative = true
	if len(found.answers) == 0 {
		reply.Ns = []dns.RR{soa(h.resolver.zone, h.resolver.zone)}
	}
	h.oversized.note(reply.Question[0], fit(reply, found, room))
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
