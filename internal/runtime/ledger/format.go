package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The file is a snapshot, and then a record for each change: rewriting 60,000 gateways at each restart of one would wear
// out the disk. A later record replaces an earlier one about the same thing. The first line counts the
// records, and is rewritten in place, so a file that is cut short is known to be.
//
//	fernmoor outage 2 RECORDS CRC
//	times LOST_AT CUT_OFF_AT
//	+ NUMBER BOOT CLOCK_OFFSET CRC
//	gateway ID STATE TIME ALIVE_AT WITNESSED REASON ADDRESS RUN PROFILE_IN_HEX
//	+ NUMBER BOOT CLOCK_OFFSET RECHECKED_AT RETIRED_AT CRC
//	range FROM TO WATCHED_UNTIL KEPT_UNTIL
//	+ NUMBER BOOT CLOCK_OFFSET [GAP_FROM GAP_TO]... CRC
//
// A record is a line and its seal, which ends with the CRC-32 of all of the record before that. One space parts
// the fields, which may be empty. Times are Unix milliseconds, or 0 if unknown. One with a sign is of
// the seal's boot, and less the offset gives the steady clock. The low 32 bits of BOOT tell boots apart.
// The others are the network's tag, which is odd, or 0 if it is not known. For a retired gateway they are its version in the
// register less one, which is even. For any other, RETIRED_AT is 0, or else minus a thousand times its version less two.
// Release 0.5.0 calls those numbers ranks, and raises them with each decision. So a rollback loses none, either way.
// What follows the counted records may be torn: it was never confirmed.
// The bits of RUN above the low 32 count that run's returns.
//
// Version 1 has the same lines with no seals, and counts only the snapshot. So its readers lose no gateway of this one.
const (
	headerFormat, firstHeaderFormat = "fernmoor outage 2 %010d ", "fernmoor outage 1 %d\n"
	sealPrefix                      = "+ "
	// sumBytes is the length of a CRC and the newline after it.
	sumBytes    = 2*crc32.Size + 1
	bootBits    = 32
	msPerSecond = 1000
	// sharedMark is added to the rank of an undoing that the register has. Release 0.5.0 keeps it, so that does not pass for one of its own after a rollback.
	sharedMark = 2
)

func header(records int) []byte { return appendSum(fmt.Appendf(nil, headerFormat, records), 0) }

// appendSum ends the record that starts at an index.
func appendSum(text []byte, start int) []byte {
	var sum [crc32.Size]byte
	binary.BigEndian.PutUint32(sum[:], crc32.ChecksumIEEE(text[start:]))
	return append(hex.AppendEncode(text, sum[:]), '\n')
}

// encoder avoids fmt for gateways, which would keep the ledger locked several times as long.
type encoder struct {
	clock    clock
	network  uint32
	register register.Table
	text     []byte
	// records counts those of the whole file, and start is where the one under way begins.
	records, start int
}

func (e *encoder) word(word string) { e.text = append(append(e.text, ' '), word...) }

func (e *encoder) number(number int64) { e.text = strconv.AppendInt(append(e.text, ' '), number, 10) }

func (e *encoder) id(id skipplus.ID) {
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(id))
	e.text = hex.AppendEncode(append(e.text, ' '), bytes[:])
}

func (e *encoder) address(address netip.AddrPort) {
	e.text, _ = address.AppendText(append(e.text, ' ')) // It never fails.
}

func (e *encoder) bytes(bytes []byte) { e.text = hex.AppendEncode(append(e.text, ' '), bytes) }

func (e *encoder) instants(instants ...instant) {
	for _, i := range instants {
		unixMilli := e.clock.unixMilli(i)
		if e.text = append(e.text, ' '); i.ofThisBoot() && unixMilli >= 0 {
			e.text = append(e.text, '+')
		}
		e.text = strconv.AppendInt(e.text, unixMilli, 10)
	}
}

func (e *encoder) begin(kind string) { e.start, e.text = len(e.text), append(e.text, kind...) }

func (e *encoder) seal(tag uint32, instants ...instant) {
	e.records++
	e.text = strconv.AppendInt(append(e.text, "\n"+sealPrefix...), int64(e.records), 10)
	e.number(int64(tag)<<bootBits | int64(e.clock.boot))
	e.number(e.clock.offsetMs)
	e.instants(instants...)
	e.text = appendSum(append(e.text, ' '), e.start)
}

func (e *encoder) times(lostAt, cutAt instant) {
	e.begin("times")
	e.instants(lostAt, cutAt)
	e.seal(e.network)
}

func (e *encoder) member(m *member) {
	e.begin("gateway")
	e.id(m.ID)
	e.word(string(states[m.phase]))
	e.instants(m.at, m.aliveAt)
	e.word(strconv.FormatBool(m.witnessed))
	e.word(reasons[m.cause])
	e.address(m.Address)
	e.number(m.nextOutage().number())
	e.bytes(m.profile.Bytes())
	tag, retiredAt := e.network, instant(0)
	switch {
	case m.phase == retired:
		tag, retiredAt = uint32(m.version-1), m.retiredAt
	case m.version != 0 && !register.IsRetired(m.version):
		if retiredAt = -instant(m.version-2) * msPerSecond; e.register.Get(m.ID).Version >= m.version {
			retiredAt -= sharedMark
		}
	}
	e.seal(tag, max(m.recheckedAt, m.unsettledUntil), retiredAt)
}

func (e *encoder) span(r skipplus.Range, s span) {
	e.begin("range")
	e.id(r.From)
	e.id(r.To)
	e.instants(s.until, s.keptUntil)
	var ends []instant
	for _, g := range s.gaps {
		ends = append(ends, g.from, g.to)
	}
	e.seal(e.network, ends...)
}

// decoder takes the fields of a line in turn. One that is missing or malformed sets bad.
type decoder struct {
	fields []string
	bad    bool
	// written is the clock of the record, if that is of this boot.
	written *clock
	// rank is that in its seal, or zero.
	rank uint32
	// presumed: release 0.5.0 found the gateway not retired at its own upgrade.
	presumed bool
	// shared: its undoing has the mark.
	shared bool
}

func (d *decoder) word() (word string) {
	if len(d.fields) == 0 {
		d.bad = true
		return ""
	}
	word, d.fields = d.fields[0], d.fields[1:]
	return word
}

func parsed[Value any](d *decoder, parse func(string) (Value, error)) Value {
	value, err := parse(d.word())
	d.bad = d.bad || err != nil
	return value
}

func (d *decoder) number() int64 {
	return parsed(d, func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) })
}

func (d *decoder) instant() instant {
	signed := len(d.fields) > 0 && strings.IndexAny(d.fields[0], "+-") == 0
	unixMilli := d.number()
	if signed && d.written != nil {
		return thisBoot + instant(unixMilli-d.written.offsetMs)
	}
	d.bad = d.bad || instant(unixMilli).ofThisBoot()
	return instant(max(unixMilli, 0))
}

func (d *decoder) address() netip.AddrPort {
	return parsed(d, func(text string) (address netip.AddrPort, err error) {
		err = address.UnmarshalText([]byte(text))
		return address, err
	})
}

func (d *decoder) sound() bool { return !d.bad && len(d.fields) == 0 }

// member takes what follows the kind: the fields of the line, and then any of the seal.
func (d *decoder) member(last alike.Text) (m member) {
	m.ID = parsed(d, skipplus.ParseID)
	state := slices.Index(states[:], State(d.word()))
	m.at, m.aliveAt = d.instant(), d.instant()
	m.witnessed = parsed(d, strconv.ParseBool)
	reason := slices.Index(reasons[:], d.word())
	m.Address = d.address()
	next := outageIDOf(d.number())
	m.run, m.returns = next.Run, next.Returns
	m.profile = last.Like(parsed(d, hex.DecodeString))
	m.phase, m.cause = phase(state), cause(reason)
	d.bad = d.bad || state <= int(unknown) || reason < 0
	if len(d.fields) > 0 {
		if m.recheckedAt = d.instant(); m.phase != retired {
			rank := -d.number()
			if d.shared = rank%(2*msPerSecond) == sharedMark; d.shared {
				rank -= sharedMark
			}
			m.version, d.presumed = endedVersion(rank), rank%(2*msPerSecond) == 1
		} else if m.retiredAt = d.instant(); d.rank != 0 {
			m.version = uint64(d.rank) + 1
		}
	} else if m.living() {
		m.witnessed = false // Version 1 has it only for deaths.
	}
	return m
}

// endedVersion takes a rank in milliseconds. Release 0.5.0 added one to that of an end which it only presumed, and which is no decision.
func endedVersion(rank int64) uint64 {
	if rank <= 0 || rank%(2*msPerSecond) != 0 {
		return 0
	}
	return uint64(rank/msPerSecond) + 2
}

func (d *decoder) span() (r skipplus.Range, s span) {
	r.From, r.To = parsed(d, skipplus.ParseID), parsed(d, skipplus.ParseID)
	s.until, s.keptUntil = d.instant(), d.instant()
	for len(d.fields) > 0 {
		s.gaps = append(s.gaps, gap{d.instant(), d.instant()})
	}
	if len(s.gaps) == 0 && s.until != 0 {
		s.gaps = []gap{{to: s.until}} // Version 1 does not say since when.
	}
	d.bad = cmp.Or(d.bad, r.From > r.To)
	return r, s
}
