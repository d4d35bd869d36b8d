package register

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The keys of revocations are hashes, so a few dozen new ones make every piece differ. Sending those pieces whole would send the whole table each time.
const recentFor, maxRecent = time.Minute, 256

// wanted returns the keys that a Fetch is answered about, and the entries to send of any part of those.
func (r *Register) wanted(m *wire.Fetch) (keys skipplus.Range, items func(skipplus.Range) iter.Seq[item], differs bool) {
	var lacked []item
	start := m.From
	for i := 0; r.config.Urgent && i < len(m.Ends) && len(lacked) < maxRecent; i++ {
		newest, explains := r.newestLacked(skipplus.Range{From: start, To: m.Ends[i]}, m.Sums[i])
		if !explains {
			break
		}
		lacked, start = append(lacked, newest...), m.Ends[i]+1
	}
	if len(lacked) == 0 {
		keys, differs = r.differing(m)
		return keys, r.table.items, differs
	}
	slices.SortFunc(lacked, func(a, b item) int { return cmp.Compare(a.Key, b.Key) })
	return skipplus.Range{From: m.From, To: start - 1}, Table{pieces: [][]item{lacked}}.items, true
}

// newestLacked returns the newest entries of a piece, if another copy's sum is that of the rest.
func (r *Register) newestLacked(keys skipplus.Range, itsSum uint32) (newest []item, explains bool) {
	sum, since := uint32(0), max(r.tickAt(r.Self.Now-recentFor), 0)
	for i := range r.table.items(keys) {
		if sum += i.hash(); i.madeBy > since {
			if newest = append(newest, i); len(newest) > maxRecent {
				return nil, false
			}
		}
	}
	slices.SortFunc(newest, func(a, b item) int { return cmp.Or(cmp.Compare(b.madeBy, a.madeBy), cmp.Compare(b.Key, a.Key)) })
	count := 0
	for ; count < len(newest) && sum != itsSum; count++ {
		sum -= newest[count].hash()
	}
	return newest[:count], sum == itsSum
}
