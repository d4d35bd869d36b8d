package dns

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
)

const headerBytes = 12

// asker is where a query came from, and the way back.
type asker struct {
	remote, local netip.Addr
	overTCP       bool
	// send is called once for each query.
	send func(reply []byte)
}

// query is one that has been read, with its reply so far.
type query struct {
	asker

	reply *dns.Msg
	// room is the most bytes that the reply may have.
	room int
}

// parseQuery returns nil for what deserves no reply. It sets the reply's code if the
// query is of a form that is never answered. Even then the reply keeps to RFC 6891.
func parseQuery(text []byte, from asker) *query {
	var message dns.Msg
	err := message.Unpack(text)
	if len(text) < headerBytes || message.Response {
		return nil
	}
	q := &query{asker: from, reply: new(dns.Msg).SetReply(&message), room: dns.MinMsgSize}
	q.reply.Compress = true
	options := message.IsEdns0()
	switch {
	case options != nil:
		q.room = min(max(q.room, int(options.UDPSize())), MaxUDPBytes)
		q.reply.SetEdns0(MaxUDPBytes, options.Do())
	case err != nil && seemsToHaveOptions(text), countOptions(&message) > 0:
		q.reply.SetEdns0(MaxUDPBytes, false)
	}
	if from.overTCP {
		q.room = dns.MaxMsgSize
	}
	switch {
	case message.Opcode != dns.OpcodeQuery:
		q.reply.Rcode = dns.RcodeNotImplemented
	case err != nil, len(message.Question) != 1, message.Question[0].Qclass == 0, !hasProperOptions(&message):
		q.reply.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		q.reply.Rcode = dns.RcodeBadVers
	}
	return q
}

func countOptions(message *dns.Msg) (count int) {
	for _, record := range slices.Concat(message.Answer, message.Ns, message.Extra) {
		if record.Header().Rrtype == dns.TypeOPT {
			count++
		}
	}
	return count
}

// hasProperOptions allows one OPT record, among the additional ones and named by the root.
func hasProperOptions(message *dns.Msg) bool {
	if options := message.IsEdns0(); options != nil {
		return countOptions(message) == 1 && options.Hdr.Name == "."
	}
	return countOptions(message) == 0
}

// seemsToHaveOptions looks for the start of an OPT record in a message that cannot be parsed.
// A FORMERR without one would tell the client that this server knows no EDNS.
func seemsToHaveOptions(text []byte) bool {
	return bytes.Contains(text[headerBytes:], []byte{0, 0, byte(dns.TypeOPT)})
}

func (q *query) question() dns.Question { return q.reply.Question[0] }

func (q *query) finish() {
	text, err := q.reply.Pack()
	if err != nil {
		text, _ = (&dns.Msg{MsgHdr: dns.MsgHdr{Id: q.reply.Id, Response: true, Rcode: dns.RcodeServerFailure}}).Pack()
	}
	// The records take several times the memory of their text, and a slow client makes send wait.
	q.reply = nil
	q.send(text)
}
