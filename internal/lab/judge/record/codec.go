package record

import (
	"encoding/binary"
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// An event is its kind, then its fields as varints. A time is written as its
// distance from the block's previous time, and a listed id from the previous id.
const (
	kindFault = iota + 1
	kindJoin
	kindNeighbor
	kindTable
	kindTableSize
	kindTraffic
	kindRequest
	kindWatched
	kindStreamed
	kindUsage
)

type encoder struct {
	data       []byte
	lastMicros int64
}

func (e *encoder) ints(values ...int) {
	for _, value := range values {
		e.data = binary.AppendVarint(e.data, int64(value))
	}
}

func (e *encoder) flag(set bool) {
	if set {
		e.ints(1)
	} else {
		e.ints(0)
	}
}

func (e *encoder) time(at time.Duration) {
	e.data = binary.AppendVarint(e.data, at.Microseconds()-e.lastMicros)
	e.lastMicros = at.Microseconds()
}

func (e *encoder) id(id, base skipplus.ID) { e.data = binary.AppendVarint(e.data, int64(id-base)) }

func (e *encoder) begin(kind int, at time.Duration, gateway skipplus.ID) {
	e.ints(kind)
	e.time(at)
	e.id(gateway, 0)
}

func (e *encoder) pointer(p scenario.Pointer, base skipplus.ID) {
	e.id(p.ID, base)
	e.ints(int(p.Slot))
}

func (e *encoder) pointers(pointers []scenario.Pointer, base skipplus.ID) {
	e.ints(len(pointers))
	for _, p := range pointers {
		e.pointer(p, base)
		base = p.ID
	}
}

func (f Fault) encode(e *encoder) {
	e.begin(kindFault, f.Begin, 0)
	e.ints(f.Index)
	e.time(f.End)
}

func (j Join) encode(e *encoder) {
	e.begin(kindJoin, j.At, j.Gateway)
	e.flag(j.Withdrawn)
}

func (n Neighbor) encode(e *encoder) {
	e.begin(kindNeighbor, n.At, n.Gateway)
	e.ints(int(n.Change))
	e.pointer(n.Peer, n.Gateway)
}

func (t Table) encode(e *encoder) {
	e.begin(kindTable, t.At, t.Gateway)
	e.pointers(t.Neighbors, t.Gateway)
}

func (s TableSize) encode(e *encoder) {
	e.begin(kindTableSize, s.At, s.Gateway)
	e.ints(s.Stable, s.Temporary)
}

func (t Traffic) encode(e *encoder) {
	e.begin(kindTraffic, t.From, t.Gateway)
	e.time(t.To)
	e.ints(t.Datagrams, t.Bytes, t.PeakDatagrams, t.PeakBytes, t.LargestBytes)
}

func (r Request) encode(e *encoder) {
	kind := kindRequest
	if r.Streamed {
		kind = kindStreamed
	}
	e.begin(kind, r.At, r.Origin)
	e.ints(r.Row, len(r.Tag))
	e.data = append(e.data, r.Tag...)
	e.flag(r.IsRange)
	e.id(r.Range.From, 0)
	e.id(r.Range.To, r.Range.From)
	e.ints(len(r.Attempts))
	for _, a := range r.Attempts {
		e.time(a.Sent)
		e.time(a.Answered)
		e.ints(int(a.Timeout.Milliseconds()))
		e.outcome(a.Reply)
		e.ints(a.Hops)
		e.id(a.From, r.Range.From)
		e.pointers(a.Gateways, a.From)
		e.sequel(a.Reply, a.From)
		if r.Streamed {
			e.lines(a)
		}
	}
}

// What may follow the gateways of a reply.
const hasNext, hasSilent = 1, 2

func (e *encoder) sequel(r Reply, base skipplus.ID) {
	parts := 0
	if r.More {
		parts |= hasNext
	}
	if len(r.Silent) > 0 {
		parts |= hasSilent
	}
	e.ints(parts)
	if r.More {
		e.id(r.Next, base)
	}
	if len(r.Silent) > 0 {
		e.pointers(r.Silent, base)
	}
}

func (d *decoder) sequel(r *Reply, base skipplus.ID) {
	parts := d.int()
	r.More = parts&hasNext != 0
	if r.More {
		r.Next = d.id(base)
	}
	if parts&hasSilent != 0 {
		r.Silent = d.pointers(base)
	}
}

var errMalformed = errors.New("a block holds a malformed event")

// decoder reads one block. After an error it yields zeros.
type decoder struct {
	data       []byte
	lastMicros int64
	err        error
}

func (d *decoder) fail() { d.data, d.err = nil, errMalformed }

func (d *decoder) varint() int64 {
	value, size := binary.Varint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) int() int   { return int(d.varint()) }
func (d *decoder) flag() bool { return d.varint() != 0 }

// count reads the length of something whose items take a byte or more.
func (d *decoder) count() int {
	count := d.int()
	if count < 0 || count > len(d.data) {
		d.fail()
		return 0
	}
	return count
}

func (d *decoder) time() time.Duration {
	d.lastMicros += d.varint()
	return time.Duration(d.lastMicros) * time.Microsecond
}

func (d *decoder) id(base skipplus.ID) skipplus.ID { return base + skipplus.ID(d.varint()) }

func (d *decoder) pointer(base skipplus.ID) scenario.Pointer {
	return scenario.Pointer{ID: d.id(base), Slot: scenario.Slot(d.varint())}
}

func (d *decoder) pointers(base skipplus.ID) []scenario.Pointer {
	count := d.count()
	if count == 0 {
		return nil
	}
	pointers := make([]scenario.Pointer, count)
	for i := range pointers {
		pointers[i] = d.pointer(base)
		base = pointers[i].ID
	}
	return pointers
}

func (d *decoder) event() Event {
	switch kind, at, gateway := d.int(), d.time(), d.id(0); kind {
	case kindFault:
		return Fault{Begin: at, Index: d.int(), End: d.time()}
	case kindJoin:
		return Join{At: at, Gateway: gateway, Withdrawn: d.flag()}
	case kindNeighbor:
		return Neighbor{At: at, Gateway: gateway, Change: Change(d.int()), Peer: d.pointer(gateway)}
	case kindTable:
		return Table{At: at, Gateway: gateway, Neighbors: d.pointers(gateway)}
	case kindTableSize:
		return TableSize{At: at, Gateway: gateway, Stable: d.int(), Temporary: d.int()}
	case kindTraffic:
		return Traffic{
			From: at, Gateway: gateway, To: d.time(), Datagrams: d.int(), Bytes: d.int(),
			PeakDatagrams: d.int(), PeakBytes: d.int(), LargestBytes: d.int(),
		}
	case kindWatched:
		news, partitioned := CutMark[News](d.int())
		return Watched{At: at, Gateway: gateway, News: news, Partitioned: partitioned, Peer: d.pointer(gateway)}
	case kindUsage:
		return Usage{Until: at, Gateway: gateway, Bytes: d.int(), Packets: d.int(), IPv6: d.flag()}
	case kindRequest, kindStreamed:
		return d.request(at, gateway, kind == kindStreamed)
	default:
		d.fail()
		return nil
	}
}

func (d *decoder) request(at time.Duration, origin skipplus.ID, streamed bool) (r Request) {
	r.At, r.Origin, r.Streamed, r.Row = at, origin, streamed, d.int()
	tagBytes := d.count()
	r.Tag, d.data = string(d.data[:tagBytes]), d.data[tagBytes:]
	r.IsRange, r.Range.From = d.flag(), d.id(0)
	r.Range.To = d.id(r.Range.From)
	r.Attempts = make([]Attempt, d.count())
	for i := range r.Attempts {
		a := &r.Attempts[i]
		a.Sent, a.Answered, a.Timeout = d.time(), d.time(), time.Duration(d.int())*time.Millisecond
		d.outcome(&a.Reply)
		a.Hops, a.From = d.int(), d.id(r.Range.From)
		a.Gateways = d.pointers(a.From)
		d.sequel(&a.Reply, a.From)
		if streamed {
			d.lines(a)
		}
	}
	return r
}
