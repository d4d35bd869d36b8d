package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// loader reads a file of either version. It takes each record on its own, so damage costs only those that it touches.
type loader struct {
	ledger *Ledger
	now    instant
	// sealed: the file is not of version 1. Its first line promises so many records.
	sealed   bool
	promised int
	// records is the number of the last that was sound, and pending the line that awaits its seal.
	records int
	pending string
}

// Load fills a new ledger from its file. After damage, pictures say that something was lost.
func (l *Ledger) Load(content io.Reader, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := loader{ledger: l, now: instantOf(now)}
	err := r.read(bufio.NewReader(content))
	if err == nil {
		return nil
	}
	l.noteLoss(r.now)
	// A gateway's last record may be missing, so no range vouches for an earlier one.
	for _, s := range l.spans {
		s.until, s.gaps = 0, []gap{{to: r.now}}
	}
	return err
}

func (r *loader) read(content *bufio.Reader) error {
	damage := r.readHeader(content)
	for number := 2; ; number++ {
		line, err := content.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF) && len(line) == 0 && r.pending == "" && r.records >= r.promised:
			return damage
		case errors.Is(err, io.EOF):
			return cmp.Or(damage, fmt.Errorf("it is cut short at line %d", number))
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return err
		case err != nil || !r.readLine(string(line)):
			damage = cmp.Or(damage, fmt.Errorf("line %d is damaged", number))
		}
	}
}

func (r *loader) readHeader(content *bufio.Reader) error {
	line, _ := content.ReadSlice('\n')
	first := string(line)
	if _, err := fmt.Sscanf(first, firstHeaderFormat, &r.promised); err == nil {
		return nil
	}
	_, _ = fmt.Sscanf(first, headerFormat, &r.promised) // The comparison finds more than its error does.
	if r.sealed = true; first == string(header(r.promised)) {
		return nil
	}
	// Without the first line, only what follows it can show version 1.
	rest, _ := content.Peek(content.Size())
	r.sealed = !bytes.HasPrefix(rest, []byte("times ")) || bytes.Contains(rest, []byte("\n"+sealPrefix))
	return errors.New("the first line is damaged, or of an unknown format")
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
	written := clock{uint32(seal.number()), seal.number()}
	if seal.bad || number <= r.records {
		return false
	}
	d := decoder{fields: append(fieldsOf(sealed), seal.fields...)}
	if written.boot != 0 && written.boot == r.ledger.clock.boot {
		// Noise in reading the clocks must not move dates at a restart.
		if d.written = &written; r.ledger.clock.agrees(written.offsetMs) {
			r.ledger.clock = written
		} else {
			r.ledger.file.renew() // The next boot could not work the correction out.
		}
	}
	follows := number == r.records+1
	r.records = number
	return r.apply(&d) && follows
}

func fieldsOf(line string) []string { return strings.Split(strings.TrimSuffix(line, "\n"), " ") }

// apply enters a record, if it is sound.
func (r *loader) apply(d *decoder) bool {
	l := r.ledger
	switch d.word() {
	case "gateway":
		if m := d.member(); d.sound() {
			*l.member(m.ID, r.now) = m
		}
	case "range":
		if ids, s := d.span(); d.sound() {
			s.savedAt = r.now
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
