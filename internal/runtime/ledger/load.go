package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// loader reads a file of either version. It takes each record on its own, so damage costs only those that it touches.
type loader struct {
	// lastProfile is what the next is likely to resemble.
	lastProfile alike.Text

	ledger *Ledger
	now    instant
	// sealed: the file is not of version 1. Its first line promises so many records.
	sealed   bool
	promised int
	// torn: that line is damaged only in its count and its sum, as when the power fails while it is rewritten.
	torn bool
	// records is the number of the last that was sound, and pending the line that awaits its seal.
	records int
	pending string
	// whole: all the promised records have been read. A fault beyond them is a save that never ended.
	whole bool
	// boot is the present one, and written the clock of the records that claim to be of it.
	boot    uint32
	written *clock
	// widened: it is not known when by the present clock they were written.
	widened bool
	// topRank is the highest that release 0.5.0 had given when it last wrote the file, or zero.
	topRank uint64
	// ranked are the members about which it had a decision.
	ranked []*member
	// shared are undoings that it has only carried along.
	shared []register.Entry
	// cleared are for [Ledger.TakeCleared].
	cleared []skipplus.ID
	// bytes have been read, and the last sound record ends at end.
	bytes, end int64
}

// ErrArriving says that a file which has just appeared is not whole yet.
var ErrArriving = errors.New("the outage file is being written from outside, and is not whole yet")

var (
	errFirstLine = errors.New("the first line is damaged, or of an unknown format")
	tornHeader   = regexp.MustCompile(`^fernmoor outage 2 \d{10} [0-9a-f]{8}\n$`)
)

// ForeignError says that a file is the record of another network.
type ForeignError struct{ Network uint32 }

func (*ForeignError) Error() string { return "it is the record of another network" }

// NetworkTag returns what a file says of its network's name. It is never zero, and fits an int32.
func NetworkTag(name string) uint32 { return crc32.ChecksumIEEE([]byte(name))>>1 | 1 }

// SetNetwork gives the tag of the network whose record this is.
func (l *Ledger) SetNetwork(tag uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.network = tag
}

// Source is a stored record, and what lay beside it.
type Source struct {
	Content io.Reader
	// Modified, unless it is zero, is the time of day at which that was last written, and Begun that at which its folder first had one. Copying may have moved both.
	Modified, Begun time.Time
	// Crashed: release 0.5.0 has left what it removes at a clean stop.
	Crashed bool
	// Network, unless it is zero, stands in for a tag that the content lacks.
	Network uint32
	// Sealed, unless it is nil, is the file's second name. It has what is missing from one that release 0.3.0 has replaced it with.
	Sealed io.Reader
	// Arriving: the content may still be being written, so nothing is added if it seems damaged.
	Arriving bool
	// Restored: this release has kept a record in the content's folder, so one of an earlier release is a backup.
	Restored bool
	// Cleared, unless it is nil, has an entry for each id that [Ledger.TakeCleared] has returned in that folder.
	Cleared func() register.Table
}

// Load adds a file to what the ledger knows. After damage, pictures say that something was lost. With a [*ForeignError] nothing is added.
func (l *Ledger) Load(source Source, t time.Time) error {
	l.mu.Lock()
	present, network, known, now := l.clock, l.network, l.register, instantOf(t)
	l.mu.Unlock()

	r := loader{ledger: New(), now: now, boot: present.boot}
	err := r.read(bufio.NewReader(source.Content))
	if tag := cmp.Or(r.ledger.network, source.Network); tag != 0 && network != 0 && tag != network {
		return &ForeignError{tag}
	}
	if err != nil && source.Arriving {
		return ErrArriving
	}
	r.numberDecisions(source, err == nil, known, present)
	corrected := r.setClock(present)
	inherited := r.inherit(known, source, l.Chronicled())
	if err != nil {
		r.ledger.noteDamage(now)
	}
	if !r.sealed && source.Sealed != nil {
		r.restore(source.Sealed, network, err == nil)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.followLoad(now)
	defer l.takeInherited(inherited, now)
	l.cleared, l.setAside = append(l.cleared, r.cleared...), append(l.setAside, r.ledger.setAside...)
	if !l.empty() {
		if r.widened {
			r.ledger.yieldTo(l)
		}
		l.merge(r.ledger, now)
		return err
	}
	l.members, l.spans, l.lostAt, l.cutAt = r.ledger.members, r.ledger.spans, r.ledger.lostAt, r.ledger.cutAt
	// Noise in reading the clocks must not move dates at a restart.
	l.setOffset(r.ledger.clock.offsetMs)
	// The next boot could not work a correction out, nor the network, nor miss a record that is not counted.
	if corrected || r.ledger.file.due {
		l.file.renew()
		return err
	}
	if r.ledger.network != network || r.topRank != 0 || r.sealed && r.records > r.promised {
		l.file.tidy()
	}
	l.file.extendable, l.file.records, l.file.bytes, l.file.torn = r.sealed, r.records, r.end, true
	return err
}

// followLoad sees to it that the register and the history learn what a file has brought, and the other way round.
func (l *Ledger) followLoad(now instant) {
	l.unshared, l.chronicle.astray = true, true
	l.dropUnproven(l.register.All(), now)
	for _, m := range l.members {
		l.follow(m, l.register.Get(m.ID), now)
	}
}

func (l *Ledger) noteDamage(now instant) {
	l.noteLoss(now)
	// A gateway's last record may be missing, so no range vouches for an earlier one.
	for _, s := range l.spans {
		s.until, s.gaps = 0, []gap{{to: now}}
	}
}

// setClock brings what was loaded to the present clock, and reports whether that is another than it was written by.
func (r *loader) setClock(present clock) (corrected bool) {
	l := r.ledger
	if r.written == nil {
		l.clock = present
		return false
	}
	l.clock = *r.written
	// Some boards give the same id at every boot, but no steady clock runs backward.
	if l.latest() > r.now.add(minStep) {
		l.eachInstant(func(i *instant) { *i = l.clock.fixed(*i) })
		l.clock = present
		return true
	}
	r.widened = l.clock.mayHaveStoodStill(present.offsetMs)
	for _, m := range l.members {
		m.recheckedAt = min(m.recheckedAt, r.now)
	}
	return l.step(present.offsetMs, r.now)
}

func (r *loader) read(content *bufio.Reader) error {
	damage := r.readHeader(content)
	for number := 2; ; number++ {
		line, err := content.ReadSlice('\n')
		r.bytes += int64(len(line))
		r.whole = damage == nil && r.sealed && !r.torn && r.records >= r.promised
		switch {
		case errors.Is(err, io.EOF) && r.torn && r.records == 0:
			return errFirstLine
		case errors.Is(err, io.EOF) && (r.whole || len(line) == 0 && r.pending == "" && r.records >= r.promised):
			return damage
		case errors.Is(err, io.EOF):
			return cmp.Or(damage, fmt.Errorf("it is cut short at line %d", number))
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return err
		case err == nil && r.readLine(string(line)):
		case r.whole:
			return nil
		default:
			damage = cmp.Or(damage, fmt.Errorf("line %d is damaged", number))
		}
	}
}

func (r *loader) readHeader(content *bufio.Reader) error {
	line, _ := content.ReadSlice('\n')
	first := string(line)
	r.bytes = int64(len(line))
	r.end = r.bytes
	if _, err := fmt.Sscanf(first, firstHeaderFormat, &r.promised); err == nil {
		return nil
	}
	_, _ = fmt.Sscanf(first, headerFormat, &r.promised) // The comparison finds more than its error does.
	if r.sealed = true; first == string(header(r.promised)) {
		return nil
	}
	// The records were synced before that write began. So if each is sound, none is missing.
	if r.torn = tornHeader.MatchString(first); r.torn {
		r.promised = 0
		return nil
	}
	// Without the first line, only what follows it can show version 1.
	rest, _ := content.Peek(content.Size())
	r.sealed = !bytes.HasPrefix(rest, []byte("times ")) || bytes.Contains(rest, []byte("\n"+sealPrefix))
	return errFirstLine
}

// readLine reports whether it has found nothing wrong.
func (r *loader) readLine(line string) bool {
	if !r.sealed {
		r.records++
		return r.apply(&decoder{fields: fieldsOf(line)})
	}
	sealed := r.pending
	if !strings.HasPrefix(line, sealPrefix) {
		r.pending = line
		return sealed == ""
	}
	r.pending = ""
	body := line[:max(len(line)-sumBytes, len(sealPrefix))]
	if string(appendSum([]byte(sealed+body), 0)) != sealed+line {
		return false
	}
	seal := decoder{fields: strings.Fields(body)[1:]}
	number := int(seal.number())
	origin := seal.number()
	written := clock{uint32(origin), seal.number()}
	follows := number == r.records+1
	if seal.bad || number <= r.records || r.whole && !follows {
		return false
	}
	d := decoder{fields: append(fieldsOf(sealed), seal.fields...)}
	if written.boot != 0 && written.boot == r.boot {
		d.written, r.written = &written, &written
	}
	r.records, r.end = number, r.bytes
	if tag := uint32(origin >> bootBits); tag != 0 && tag%2 == 0 {
		d.rank = tag
	} else {
		r.ledger.network = tag
	}
	return r.apply(&d) && follows
}

func fieldsOf(line string) []string { return strings.Split(strings.TrimSuffix(line, "\n"), " ") }

// apply enters a record, if it is sound.
func (r *loader) apply(d *decoder) bool {
	l := r.ledger
	switch d.word() {
	case "gateway":
		if m := d.member(r.lastProfile); d.sound() {
			if r.lastProfile = m.profile; d.shared {
				r.shared = append(r.shared, register.Entry{Key: m.ID, Version: m.version})
			}
			if *l.member(m.ID, r.now) = m; d.presumed && m.run != 0 {
				r.cleared = append(r.cleared, m.ID)
			}
		}
	case "range":
		switch ids, s := d.span(); {
		case !d.sound():
		case r.readRanks(ids, s):
		default:
			s.savedAt, s.savedKeptUntil = r.now, s.keptUntil
			*l.span(ids) = s
		}
	case "times":
		if lostAt, cutAt := d.instant(), d.instant(); d.sound() {
			l.lostAt, l.cutAt = lostAt, cutAt
		}
	default:
		return false
	}
	return d.sound()
}
