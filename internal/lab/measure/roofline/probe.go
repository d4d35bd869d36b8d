package roofline

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// traffic counts a datagram, and its headers, for its first message.
type traffic struct{ datagrams, bytes float64 }

func (t *traffic) add(more traffic, times float64) {
	t.datagrams += more.datagrams * times
	t.bytes += more.bytes * times
}

// noteKind says what a note tells of.
type noteKind uint8

const (
	began noteKind = iota
	// asked: a search has sent a query. adopted: one of its queries waits for another gateway's search.
	asked
	adopted
	// told: a report for it has been sent. heard: it has got one.
	told
	heard
	held
	joining
	// probed and doubted are about a gateway that is lost to the one that notes them.
	probed
	doubted
)

// note is one thing that a gateway did.
type note struct {
	mark
	search uint32
	// row and job are for began, hold for held and joining, and host for adopted.
	row  int
	job  job
	hold base.Hold
	host uint32
	// cost is that of a report, whose job only its search knows.
	purpose purpose
	cost    traffic
}

// listener is the probe on one of the simulator's workers. It keeps what it sees until the tap collects it.
type listener struct {
	fleet *fleet
	links *links
	// wrapped decodes the messages inside a Relay.
	decoder, wrapped wire.Decoder
	// messages are those of the datagram about to be sent.
	messages []byte

	notes []note
	sent  [jobs][purposes]traffic
	// receiptsAsked shares out the receipts, which do not say what they are for.
	receiptsAsked [jobs]float64
	kindNames     [wireKinds]string
}

func (l *listener) Traced(at time.Duration, gateway, row int, t base.Trace) {
	n := note{mark: mark{at: at, gateway: l.fleet.placeOfRow[gateway], about: t.Range.From, stamp: t.Ticket.Stamp}, search: t.Search}
	switch t.Kind {
	case base.TraceSending:
		l.messages = t.Messages
		return
	case base.TraceBegan:
		n.kind, n.row, n.job = began, row, jobOf(t.Purpose)
	case base.TraceAdopted:
		n.kind, n.search, n.host = adopted, t.Ticket.Search, t.Search
	case base.TraceHeard:
		n.kind, n.finding, n.line = heard, t.Finding, lineOfReport(t)
	case base.TraceSearching:
		n.kind, n.hold = held, t.Hold
	case base.TraceJoining:
		n.kind, n.hold = joining, t.Hold
	}
	if t.HandedOver {
		n.line = wholeLine
	}
	l.notes = append(l.notes, n)
}

// message is one of a datagram's, on its way. Its receiver is -1 if nobody ever had its address.
type message struct {
	at       time.Duration
	from, to int32
	purpose  purpose
	cost     traffic
}

func (l *listener) Sent(at time.Duration, from, to, packetBytes int) {
	m := message{at: at, from: l.fleet.placeOfRow[from], to: -1, purpose: protest, cost: traffic{1, float64(packetBytes - len(l.messages))}}
	if to >= 0 {
		m.to = l.fleet.placeOfRow[to]
	}
	if len(l.messages) == 0 {
		l.take(m, nil)
	}
	for unread := l.messages; len(unread) > 0; {
		kind := unread[0]
		content, rest, _ := l.decoder.Next(unread) // The sender's own encoder has just written it.
		m.cost.bytes += float64(len(unread) - len(rest))
		unread = rest
		switch content.(type) {
		case *wire.From:
			continue // It is a header of the next.
		case *wire.Standing: // It is a part of the Sync before it.
		default:
			m.purpose = purposeOf(content, kind)
			l.name(m.purpose, content)
		}
		l.take(m, content)
		m.cost = traffic{}
	}
}

func (l *listener) name(p purpose, content wire.Message) {
	if p >= byKind && content != nil && l.kindNames[p-byKind] == "" {
		l.kindNames[p-byKind] = strings.ToLower(reflect.TypeOf(content).Elem().Name())
	}
}

// take charges a message to its links and its job, and notes what it means for a search or a trial.
func (l *listener) take(m message, content wire.Message) {
	l.links.offer(m)
	job := repair
	switch c := content.(type) {
	case *wire.Report:
		l.noteReport(m, c, m.cost)
		return
	case *wire.Bundle:
		for _, asker := range c.Askers {
			var share traffic
			share.add(m.cost, 1/float64(len(c.Askers)))
			l.noteReport(m, c.Report.For(asker), share)
		}
		return
	case *wire.Query:
		job = jobOf(c.Purpose)
		l.noteQuery(m, c)
	case *wire.Relay:
		l.noteRelayed(m, c)
	case *wire.Receipt, *wire.Spare, *wire.Crowd:
		job = lookups
	case *wire.Subscribe, *wire.Update:
		job = watches
	case *wire.Sync:
		if c.Nonce != 0 && c.Neighbor && m.to >= 0 {
			l.noteTrial(probed, m, l.fleet.gateways[m.to].ID, m.to)
		}
	case *wire.Suspect:
		for _, id := range slices.Concat(c.IDs, c.Unsure) {
			if suspect, found := l.fleet.place(id); found {
				l.noteTrial(doubted, m, id, suspect)
			}
		}
	}
	l.sent[job][m.purpose].add(m.cost, 1)
}

// noteRelayed notes the queries and reports that set out through a relay. Their cost is the relay's.
func (l *listener) noteRelayed(m message, relay *wire.Relay) {
	for unread := relay.Messages; relay.To.IsValid() && len(unread) > 0; {
		var content wire.Message
		content, unread, _ = l.wrapped.Next(unread)
		switch c := content.(type) {
		case *wire.Query:
			l.noteQuery(m, c)
		case *wire.Report:
			l.noteReport(m, c, traffic{})
		}
	}
}

func (l *listener) noteQuery(m message, q *wire.Query) {
	if q.Receipt != 0 {
		l.receiptsAsked[jobOf(q.Purpose)]++
	}
	if !q.Origin.IsValid() {
		l.notes = append(l.notes, note{
			mark:   mark{kind: asked, at: m.at, gateway: m.from, line: lineOfQuery(q), about: q.Subject, stamp: q.Ticket.Stamp},
			search: q.Ticket.Search,
		})
	}
}

func (l *listener) noteReport(m message, r *wire.Report, cost traffic) {
	t := base.TraceOfReport(r)
	l.notes = append(l.notes, note{
		mark:   mark{kind: told, at: m.at, gateway: m.from, line: lineOfReport(t), about: t.Range.From, stamp: t.Ticket.Stamp, finding: t.Finding},
		search: t.Search, purpose: m.purpose, cost: cost,
	})
}

func (l *listener) noteTrial(kind noteKind, m message, id skipplus.ID, subject int32) {
	if _, lost := l.fleet.lost(m.from, subject, m.at, m.at); lost {
		l.notes = append(l.notes, note{mark: mark{kind: kind, at: m.at, gateway: m.from, about: id}})
	}
}
