package dns

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
)

const maxTextBytes = 255

// records are the answers to a question, and the addresses of their targets.
type records struct{ answers, additional []dns.RR }

func header(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: 0}
}

// soa has a minimum of zero, which keeps resolvers from caching negative answers (RFC 2308).
func soa(name, zone string) dns.RR {
	return &dns.SOA{
		Hdr: header(name, dns.TypeSOA), Ns: serverLabel + "." + zone, Mbox: "hostmaster." + zone,
		Serial: 1, Refresh: 3600, Retry: 600, Expire: 86400, Minttl: 0,
	}
}

// apexRecords names the agent that was asked as the zone's only server, since every agent has all of it.
func (r resolver) apexRecords(question dns.Question, local netip.Addr) (found records) {
	server := &dns.NS{Hdr: header(question.Name, dns.TypeNS), Ns: serverLabel + "." + r.zone}
	found.answers = ofType(question.Qtype, soa(question.Name, r.zone), server)
	if question.Qtype == dns.TypeNS {
		found.additional = []dns.RR{addressRecord(server.Ns, local)}
	}
	return found
}

func ofType(asked uint16, all ...dns.RR) []dns.RR {
	return slices.DeleteFunc(all, func(record dns.RR) bool { return asked != record.Header().Rrtype && asked != dns.TypeANY })
}

// peerRecords answers for a name that stands for these peers. With labels below
// it, the name is either a bare protocol, which has no records, or a service.
func (r resolver) peerRecords(question dns.Question, below []string, peers ...fernmoor.Peer) (found records) {
	switch {
	case len(below) == 1:
	case question.Qtype == dns.TypeSRV:
		for _, peer := range peers {
			target := peer.ID.String() + "." + r.zone
			found.answers = append(found.answers,
				&dns.SRV{Hdr: header(question.Name, dns.TypeSRV), Port: peer.Address.Port(), Target: target})
			if hasAddress(peer) {
				found.additional = append(found.additional, addressRecord(target, peer.Address.Addr()))
			}
		}
	case len(below) == 0:
		seen := map[netip.Addr]bool{} // gateways may share a host, and a record set has no duplicates
		for _, peer := range peers {
			address := peer.Address.Addr()
			if !seen[address] && hasAddress(peer) {
				found.answers = append(found.answers, ofType(question.Qtype, addressRecord(question.Name, address))...)
			}
			seen[address] = true
		}
	}
	return found
}

// hasAddress is false for a leaf behind NAT.
func hasAddress(peer fernmoor.Peer) bool { return peer.Address.IsValid() }

func addressRecord(name string, address netip.Addr) dns.RR {
	if address = address.Unmap(); address.Is4() {
		return &dns.A{Hdr: header(name, dns.TypeA), A: address.AsSlice()}
	}
	return &dns.AAAA{Hdr: header(name, dns.TypeAAAA), AAAA: address.AsSlice()}
}

func withPort(peer fernmoor.Peer, port uint16) fernmoor.Peer {
	peer.Address = netip.AddrPortFrom(peer.Address.Addr(), port)
	return peer
}

// textRecords gives one TXT record each for a gateway's name, every port, every tag and every mark of its address.
func textRecords(name string, profile fernmoor.Profile, marks fernmoor.AddressMarks) (answers []dns.RR) {
	add := func(text string) {
		record := &dns.TXT{Hdr: header(name, dns.TypeTXT)}
		for piece := range slices.Chunk([]byte(text), maxTextBytes) {
			// The library reads these strings as a zone file would, with backslash escapes.
			record.Txt = append(record.Txt, strings.ReplaceAll(string(piece), `\`, `\\`))
		}
		answers = append(answers, record)
	}
	if profile.Name != "" {
		add("name=" + profile.Name)
	}
	for _, service := range slices.Sorted(maps.Keys(profile.Ports)) {
		add(fmt.Sprintf("port=%s:%d", service, profile.Ports[service]))
	}
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(profile.Tags))) {
		add("tag=" + tag)
	}
	if len(marks.Relayed) > 0 {
		add("mark=relayed")
	}
	if len(marks.Translated) > 0 {
		add("mark=translated")
	}
	return answers
}
