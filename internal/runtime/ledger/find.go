package ledger

import (
	"cmp"
	"iter"
	"slices"
	"time"
	"unicode/utf8"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/fold"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// copiedAtOnce members are searched with the ledger unlocked, so that a search holds up no watch.
const copiedAtOnce = 256

// Find searches the ranges that are being watched. What is remembered of others may be long out of date.
func (l *Ledger) Find(request directory.FindRequest, now time.Time) (directory.Matches, error) {
	ids, limit := *cmp.Or(request.Range, new(skipplus.WholeLine)), cmp.Or(request.Limit, directory.DefaultLimit)
	text, err := finderOf(request.Text)
	if limit < 1 || limit > directory.MaxLimit {
		err = invalid.Errorf("the limit must be from 1 to %d, not %d", directory.MaxLimit, limit)
	}
	if err = cmp.Or(err, directory.CheckRange(ids)); err != nil {
		return directory.Matches{}, err
	}
	watched := l.watchedParts(ids)
	trust := l.Trust(watched, now)
	found := directory.Matches{Gateways: []directory.Match{}, Searched: []directory.Span{}}
	found.Reason, found.Partitioned = lackOf(ids, watched, trust), trust.Partitioned
	found.Complete = found.Reason == ""
	for _, part := range Union(watched) {
		found.Searched = append(found.Searched, directory.Span(part))
		if found.Next == nil {
			l.findIn(part, text, limit, &found)
		}
	}
	return found, nil
}

func finderOf(text string) (*fold.Finder, error) {
	if len(text) > directory.MaxFindBytes || !utf8.ValidString(text) {
		return nil, invalid.Errorf("the text to find must be UTF-8, and up to %d bytes long", directory.MaxFindBytes)
	}
	finder := fold.NewFinder(text)
	if finder == nil {
		return nil, invalid.Errorf("the text to find is empty: give part of a name, a tag or an address")
	}
	return finder, nil
}

// watchedParts leaves apart those of different watches, each of which is trusted by itself.
func (l *Ledger) watchedParts(ids skipplus.Range) (parts []skipplus.Range) {
	for _, r := range l.Watched() {
		parts = append(parts, Inside(r, []skipplus.Range{ids})...)
	}
	return parts
}

// lackOf says why a search may have missed a gateway, if it may.
func lackOf(ids skipplus.Range, watched []skipplus.Range, trust Trust) string {
	switch {
	case len(watched) == 0:
		return "this agent has no picture of those ids, which --picture 0/0 would give it"
	case len(Outside(ids, watched)) > 0:
		return "this agent's picture has only a part of those ids"
	case trust.Partitioned:
		return "this agent is cut off from most of the fleet"
	case trust.Since.IsZero():
		return "this agent's picture is still filling, or is out of date"
	case !trust.Lost.IsZero():
		return "this agent has lately lost a part of its record"
	case !trust.Complete():
		return "this agent is still learning who belongs to the fleet"
	}
	return ""
}

func (l *Ledger) findIn(ids skipplus.Range, text *fold.Finder, limit int, found *directory.Matches) {
	for m, c := range l.copies(ids) {
		switch {
		case m.neverSeen() && m.phase == dark:
			found.NeverSeen++
		case !m.hasInProfile(text) && !m.hasInAddress(text):
		case len(found.Gateways) == limit:
			found.Next = new(m.ID)
			return
		default:
			tags := profile.Decode(m.profile.Bytes()).Tags
			found.Gateways = append(found.Gateways, directory.Match{PictureMember: c.pictureMember(m), Tags: tags})
		}
	}
}

func (m *member) hasInProfile(text *fold.Finder) bool {
	// An encoded profile has its texts as they are, so most need no decoding.
	encoded := m.profile.Bytes()
	if !text.IsIn(encoded) {
		return false
	}
	known := profile.Decode(encoded)
	return slices.ContainsFunc(append(known.Tags, known.Name), func(field string) bool { return text.IsIn([]byte(field)) })
}

func (m *member) hasInAddress(text *fold.Finder) bool {
	var room [64]byte
	return text.IsIn(m.Address.AppendTo(room[:0])) || text.IsIn(m.twinAddress().AppendTo(room[:0]))
}

// copies yields a copy of each member that a picture would show, and the clock for its dates.
func (l *Ledger) copies(ids skipplus.Range) iter.Seq2[*member, clock] {
	return func(yield func(*member, clock) bool) {
		var some []member
		for more := true; more; {
			l.mu.Lock()
			left, c := l.within(ids), l.clock
			more = len(left) > copiedAtOnce
			if more {
				ids.From, left = left[copiedAtOnce].ID, left[:copiedAtOnce]
			}
			some = some[:0]
			for _, m := range left {
				if l.shows(m) {
					some = append(some, *m)
				}
			}
			l.mu.Unlock()
			for i := range some {
				if !yield(&some[i], c) {
					return
				}
			}
		}
	}
}
