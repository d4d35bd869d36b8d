package ledger

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The file is a snapshot, and then a line for each change: rewriting 60,000 gateways at
// each restart of one would wear out the disk. A later line replaces an earlier one about
// the same thing. Times are Unix milliseconds, or 0 if unknown. One space parts the fields, which may be empty.
//
//	fernmoor outage 1 LINES_OF_THE_SNAPSHOT
//	times LOST_AT CUT_OFF_AT
//	gateway ID STATE TIME ALIVE_AT WITNESSED REASON ADDRESS BOOT PROFILE_IN_HEX
//	range FROM TO WATCHED_UNTIL KEPT_UNTIL
const (
	headerFormat = "fernmoor outage 1 %d\n"
	timesFormat  = "times %d %d\n"
	rangeFormat  = "range %016x %016x %d %d\n"

	// lineBytes is a guess, which spares a large save from growing its buffer.
	lineBytes = 140
	// spareLines may be added to the smallest file before it is written anew.
	spareLines = 1000
	// The file is told that a range is still watched after a tenth of the time that it has been, within these bounds.
	minRangePause, maxRangePause = 5 * time.Second, 10 * time.Minute
)

// file is what the ledger knows of its stored form.
type file struct {
	// serial is the ledger's at the last save. Due says that members have changed since.
	serial uint64
	due    bool
	// added counts the lines after the snapshot.
	added   int
	rewrite bool
}

func (s *span) saveDue(now instant, last bool) bool {
	pause := min(max(now.since(s.since)/10, minRangePause), maxRangePause)
	return s.savedAt == 0 || s.watches > 0 && (last || now.since(s.savedAt).Abs() >= pause)
}

// Unsaved returns what is to be added to the file or, if whole, is to replace it. The ledger
// takes it for saved unless it hears of a failure. With last, it leaves nothing for later.
func (l *Ledger) Unsaved(t time.Time, last bool) (content []byte, whole bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, f := instantOf(t), &l.file
	due := f.due
	for _, s := range l.spans {
		due = due || s.saveDue(now, last)
	}
	if !due {
		return nil, false
	}
	if whole = f.rewrite || f.added > len(l.members)+spareLines; whole {
		content = fmt.Appendf(make([]byte, 0, lineBytes*len(l.members)), headerFormat+timesFormat, 1+len(l.members)+len(l.spans), l.lostAt, l.cutAt)
	} else {
		content = make([]byte, 0, lineBytes*min(l.serial-f.serial, uint64(len(l.members))))
	}
	// The dark come first, so that a file that is cut short keeps them. Ranges come last, as they vouch for the rest.
	for _, living := range []bool{false, true} {
		for _, m := range l.members {
			if m.living() == living && (whole || m.changed > f.serial) {
				content = m.appendLine(content)
				f.added++
			}
		}
	}
	for r, s := range l.spans {
		if whole || s.saveDue(now, last) {
			content, s.savedAt = fmt.Appendf(content, rangeFormat, uint64(r.From), uint64(r.To), s.until, s.keptUntil), now
			f.added++
		}
	}
	if f.serial, f.due, f.rewrite = l.serial, false, false; whole {
		f.added = 0
	}
	return content, whole
}

// SaveFailed has the next save replace the file, whose end may be torn.
func (l *Ledger) SaveFailed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file.rewrite, l.file.due = true, true
}

// appendLine avoids fmt, which would keep the ledger locked several times as long.
func (m *member) appendLine(line []byte) []byte {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], uint64(m.ID))
	line = hex.AppendEncode(append(line, "gateway "...), id[:])
	line = append(append(line, ' '), m.state...)
	line = strconv.AppendInt(append(line, ' '), int64(m.at), 10)
	line = strconv.AppendInt(append(line, ' '), int64(m.aliveAt), 10)
	line = strconv.AppendBool(append(line, ' '), m.witnessed)
	line = append(append(line, ' '), m.reason...)
	line, _ = m.Address.AppendText(append(line, ' ')) // It never fails.
	line = strconv.AppendUint(append(line, ' '), uint64(m.run), 10)
	return append(hex.AppendEncode(append(line, ' '), m.profile), '\n')
}

// Load fills a new ledger from its file. It takes each line on its own, so damage
// costs only those that it touches. Pictures then say that something was lost.
func (l *Ledger) Load(content io.Reader, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.read(bufio.NewReader(content), instantOf(now))
	if err != nil {
		l.noteLoss(instantOf(now))
	}
	return err
}

func (l *Ledger) read(content *bufio.Reader, now instant) (damage error) {
	var promised int
	header, _ := content.ReadSlice('\n')
	if _, err := fmt.Sscanf(string(header), headerFormat, &promised); err != nil {
		damage = errors.New("the first line is damaged, or of an unknown format")
	}
	for number := 2; ; number++ {
		line, err := content.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF) && len(line) == 0 && number-2 >= promised:
			return damage
		case errors.Is(err, io.EOF):
			return cmp.Or(damage, fmt.Errorf("it is cut short at line %d", number))
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return err
		case err != nil || !l.readLine(string(line), now):
			damage = cmp.Or(damage, fmt.Errorf("line %d is damaged", number))
		}
	}
}

func (l *Ledger) readLine(line string, now instant) bool {
	if strings.HasPrefix(line, "gateway ") {
		m, ok := parseMember(strings.Split(strings.TrimSuffix(line, "\n"), " ")[1:])
		if ok {
			*l.member(m.ID, now) = m
		}
		return ok
	}
	var r skipplus.Range
	s := span{savedAt: now}
	if _, err := fmt.Sscanf(line, rangeFormat, (*uint64)(&r.From), (*uint64)(&r.To), &s.until, &s.keptUntil); err == nil && r.From <= r.To {
		*l.span(r) = s
		return true
	}
	_, err := fmt.Sscanf(line, timesFormat, &l.lostAt, &l.cutAt)
	return err == nil
}

func parseMember(fields []string) (m member, ok bool) {
	if len(fields) != 9 {
		return m, false
	}
	states := []State{Up, Suspect, Dark, Retired}
	state := slices.Index(states, State(fields[1]))
	id, idErr := skipplus.ParseID(fields[0])
	at, atErr := strconv.ParseInt(fields[2], 10, 64)
	aliveAt, aliveErr := strconv.ParseInt(fields[3], 10, 64)
	witnessed, witnessedErr := strconv.ParseBool(fields[4])
	var address netip.AddrPort
	addressErr := address.UnmarshalText([]byte(fields[6]))
	run, runErr := strconv.ParseUint(fields[7], 10, 32)
	profile, profileErr := hex.DecodeString(fields[8])
	if state < 0 || cmp.Or(idErr, atErr, aliveErr, witnessedErr, addressErr, runErr, profileErr) != nil {
		return m, false
	}
	m = member{profile: profile, state: states[state], reason: strings.Clone(fields[5]), at: instant(at), aliveAt: instant(aliveAt), run: uint32(run), witnessed: witnessed}
	m.ID, m.Address = id, address
	return m, true
}
