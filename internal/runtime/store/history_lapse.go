package store

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A gap is entered when it ends, which may be in a later run, or under another picture. So the file also names the ranges that it is not recording, and since when.

const (
	lapsedWord, lapseFields = "lapsed", 3
	// maxLapses fit in a line. Beyond them all ids count as never recorded.
	maxLapses = 1024
	// stopTakes is how long before the file's last line a clean stop may have ended the watches.
	stopTakes = 5 * time.Second
)

func neverRecorded() []ledger.Lapse { return []ledger.Lapse{{IDs: skipplus.WholeLine}} }

// unrecorded returns a gap. It has no start if a wrong clock has put that after its end.
func unrecorded(ids skipplus.Range, from, to time.Time) ledger.Entry {
	gap := ledger.Entry{Kind: ledger.KindGap, Noted: to, IDs: ids, Reason: ledger.Unrecorded, Date: ledger.Date{Time: to}}
	if !from.After(to) && from.UnixMilli() > 0 {
		gap.After = from
	}
	return gap
}

// openingGaps cover all that the file lacks of the standing picture. Each begins early enough for a death that had yet to be noticed.
func (h *History) openingGaps(now time.Time) []ledger.Entry {
	recorded := h.ledger.ChronicledRanges()
	stopped := h.until.Add(-stopTakes)
	gaps := []ledger.Entry{unrecorded(skipplus.WholeLine, stopped.Add(-ledger.NoticeWithin), now)}
	for _, lapse := range partsOf(h.lapses, recorded, ledger.Inside) {
		if !h.ledger.KeepLapse(lapse) && lapse.Since.Before(stopped) {
			gaps = append(gaps, unrecorded(lapse.IDs, lapse.Since.Add(-ledger.NoticeWithin), now))
		}
	}
	h.unrecorded, h.openedAt = partsOf(allLapsed(h.lapses, h.until), recorded, ledger.Outside), now
	return gaps
}

func (h *History) presentLapses() []ledger.Lapse {
	lapses := append(h.ledger.Lapses(h.openedAt), h.unrecorded...)
	if len(lapses) > maxLapses {
		return neverRecorded()
	}
	return lapses
}

// partsOf cuts lapses down to what is inside or outside some ranges.
func partsOf(lapses []ledger.Lapse, ranges []skipplus.Range, cut func(skipplus.Range, []skipplus.Range) []skipplus.Range) (parts []ledger.Lapse) {
	for _, lapse := range lapses {
		for _, ids := range cut(lapse.IDs, ranges) {
			parts = append(parts, ledger.Lapse{IDs: ids, Since: lapse.Since})
		}
	}
	return parts
}

// allLapsed adds lapses for all other ids.
func allLapsed(lapses []ledger.Lapse, since time.Time) []ledger.Lapse {
	var ranges []skipplus.Range
	for _, lapse := range lapses {
		ranges = append(ranges, lapse.IDs)
	}
	return slices.Concat(lapses, partsOf([]ledger.Lapse{{IDs: skipplus.WholeLine, Since: since}}, ranges, ledger.Outside))
}

// inferLapses comes before an event is indexed. Release 0.6.0 wrote no line for them, but each of its runs has a tag of its own, and a gap for each range that it recorded.
func (x *index) inferLapses(e *Event) {
	if e.Cursor.Tag != x.last.Tag {
		x.lapses = allLapsed(x.lapses, x.until)
	}
	if e.Kind == ledger.KindGap && e.Reason == ledger.Unwatched {
		x.lapses = partsOf(x.lapses, []skipplus.Range{e.IDs}, ledger.Outside)
	}
}

func formatLapses(lapses []ledger.Lapse) []byte {
	text := []byte(lapsedWord)
	for _, lapse := range lapses {
		text = fmt.Appendf(text, " %s %s %d", lapse.IDs.From, lapse.IDs.To, max(lapse.Since.UnixMilli(), 0))
	}
	return endLine(text)
}

// parseLapses takes the fields after the first.
func parseLapses(fields []string) (lapses []ledger.Lapse) {
	for f := range slices.Chunk(fields[:len(fields)-len(fields)%lapseFields], lapseFields) {
		from, fromErr := skipplus.ParseID(f[0])
		to, toErr := skipplus.ParseID(f[1])
		if fromErr != nil || toErr != nil || from > to {
			return neverRecorded()
		}
		lapses = append(lapses, ledger.Lapse{IDs: skipplus.Range{From: from, To: to}, Since: parseTime(f[2])})
	}
	return lapses
}

// parseTime gives the zero time for what is none, which only widens a gap.
func parseTime(field string) time.Time {
	if unixMilli, err := strconv.ParseInt(field, 10, 64); err == nil && unixMilli > 0 {
		return time.UnixMilli(unixMilli).UTC()
	}
	return time.Time{}
}

// WholeUntil returns a time up to which each event of the standing picture is stored, or lies in a gap that is. It is zero if there is none.
func (h *History) WholeUntil() time.Time {
	recorded := h.ledger.ChronicledRanges()
	until := h.until
	for _, lapse := range partsOf(h.lapses, recorded, ledger.Inside) {
		if lapse.Since.Before(until) {
			until = lapse.Since
		}
	}
	if until.IsZero() {
		return until
	}
	return until.Add(-ledger.NoticeWithin)
}
