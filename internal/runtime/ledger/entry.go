package ledger

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Kind says what an [Entry] tells of.
type Kind string

// The kinds. A gateway is dark after KindDown and KindUnretired, whatever came before.
const (
	KindDown      Kind = "down"
	KindUp        Kind = "up"
	KindRetired   Kind = "retired"
	KindUnretired Kind = "unretired"
	// KindUnlisted: it no longer counts, since the inventory or the standing picture lacks it.
	KindUnlisted Kind = "unlisted"
	KindGap      Kind = "gap"
)

// The reasons for a gap.
const (
	// Unwatched: no watch vouched for the range.
	Unwatched = "unwatched"
	// Unrecorded: entries may be missing, as when the agent did not run, the disk was full or the file was restored.
	Unrecorded = "unrecorded"
)

var (
	kinds        = [...]Kind{KindDown, KindUp, KindRetired, KindUnretired, KindUnlisted, KindGap}
	entryReasons = slices.Concat(reasons[:], []string{Unwatched, Unrecorded})
)

// Entry is one event of the history. It never changes, so its times stay as the clock then had them.
type Entry struct {
	Kind Kind
	// Noted is when the agent learned of it.
	Noted time.Time
	// IDs is the gateway's id, or the range of a gap.
	IDs skipplus.Range
	// Address, Run and Profile are the last that are known of the gateway.
	Address netip.AddrPort
	Run     uint32
	Profile []byte
	// Reason is why it is dark, or why there is a gap.
	Reason string
	// Date is when it came up, or else when it went dark. A gap lasted from After to Time.
	Date
	// Partitioned: the agent was cut off from most of the fleet.
	Partitioned bool
	// Restated: this is the gateway's state at Noted, since the entries that led to it are missing, or have been trimmed away.
	Restated bool
	// RetiredAt comes with KindRetired, if it is known. It is by the clock of the agent that was asked.
	RetiredAt time.Time
	// Outage is the one that it begins, ends or restates.
	Outage OutageID
}

// Gateway returns the one that an entry is about, unless it is a gap.
func (e *Entry) Gateway() wire.Pointer { return wire.Pointer{ID: e.IDs.From, Address: e.Address} }

// EntryFields is how many fields [Entry.Append] adds, beside that of an outage.
const EntryFields = 14

// OutageMark begins that field. Release 0.6.1 wrote a key in hex there, and passes over one that it cannot find.
const OutageMark = "o"

// Append adds an entry as fields of a line, each after a space. Times are Unix milliseconds, or 0 if unknown.
//
//	KIND NOTED FROM TO ADDRESS RUN PROFILE_IN_HEX REASON_NUMBER TIME AFTER WITNESSED PARTITIONED RESTATED RETIRED_AT [oOUTAGE]
func (e *Entry) Append(text []byte) []byte {
	w := encoder{text: text}
	w.word(string(e.Kind))
	w.time(e.Noted)
	w.id(e.IDs.From)
	w.id(e.IDs.To)
	w.address(e.Address)
	w.number(int64(e.Run))
	w.bytes(e.Profile)
	w.number(int64(slices.Index(entryReasons, e.Reason)))
	w.time(e.Time)
	w.time(e.After)
	for _, flag := range [...]bool{e.Witnessed, e.Partitioned, e.Restated} {
		w.word(strconv.FormatBool(flag)[:1])
	}
	w.time(e.RetiredAt)
	if e.Outage.Known {
		w.word(OutageMark + strconv.FormatInt(e.Outage.number(), 10))
	}
	return w.text
}

// ParseEntry takes those fields, and reports whether they are sound. It skips any that a later release has added.
func ParseEntry(fields []string) (e Entry, sound bool) {
	d := decoder{fields: fields}
	e.Kind, e.Noted = Kind(d.word()), d.time()
	e.IDs.From, e.IDs.To = parsed(&d, skipplus.ParseID), parsed(&d, skipplus.ParseID)
	e.Address, e.Run, e.Profile = d.address(), uint32(d.number()), parsed(&d, hex.DecodeString)
	reason, kind := d.number(), slices.Index(kinds[:], e.Kind)
	e.Time, e.After = d.time(), d.time()
	e.Witnessed, e.Partitioned, e.Restated = parsed(&d, strconv.ParseBool), parsed(&d, strconv.ParseBool), parsed(&d, strconv.ParseBool)
	if len(d.fields) > 0 { // Release 0.6.0 wrote no more.
		e.RetiredAt = d.time()
	}
	if len(d.fields) > 0 && strings.HasPrefix(d.fields[0], OutageMark) {
		number, err := strconv.ParseInt(d.word()[len(OutageMark):], 10, 64)
		e.Outage, d.bad = outageIDOf(number), d.bad || err != nil
	}
	if d.bad || kind < 0 || reason < 0 || reason >= int64(len(entryReasons)) {
		return Entry{}, false
	}
	e.Kind, e.Reason = kinds[kind], entryReasons[reason] // so that it does not hold on to the line
	return e, true
}

func (e *encoder) time(t time.Time) {
	if t.IsZero() {
		t = time.UnixMilli(0)
	}
	e.number(t.UnixMilli())
}

func (d *decoder) time() time.Time { return clock{}.time(d.instant()) }
