package ledger

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

func (m *member) countIn(c *Counts) {
	switch m.phase {
	case up:
		c.Up++
	case suspect:
		c.Suspect++
	case dark:
		c.Dark++
	case retired, unknown:
	}
}

// Picture draws a range that lies within the watch.
func (w *Watch) Picture(request Request, now time.Time) (Picture, error) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	members := l.shown(request.Range)
	shape := shapeOf(members)
	at := l.advance(now)
	p := Picture{Status: w.status(), Reason: w.cause, Time: l.clock.time(at), Trust: l.trust(request.Range, at)}
	p.Layout, p.Feeders = shape.complete(request.Layout), []Feeder{}
	if feeders := shape.groups[p.Layout.Feeder]; feeders > MaxFeeders {
		return Picture{}, invalid.Errorf("prefixes of %d bits make %d feeders, and a picture has up to %d: take fewer bits, or a narrower range", p.Layout.Feeder, feeders, MaxFeeders)
	}
	var seen uint64
	cursorFormat := fmt.Sprintf("%x-%d-%%d", l.epoch, p.Layout.Feeder)
	_, err := fmt.Sscanf(request.Cursor, cursorFormat, &seen)
	p.Whole, p.Cursor = err != nil, fmt.Sprintf(cursorFormat, l.serial)
	changed := func(m *member) bool { return p.Whole || m.changed > seen }

	if len(members) <= MaxListed {
		p.Gateways = []Gateway{}
	}
	for _, m := range members {
		if m.countIn(&p.Counts); m.living() && m.listed < w.opened {
			p.Unconfirmed++
		} else if m.phase == retired {
			p.Retired++
		}
		if p.Gateways != nil && changed(m) {
			row := l.clock.pictureMember(m)
			row.OrderUnknown = l.unordered(m)
			p.Gateways = append(p.Gateways, row)
		}
	}
	for id, feeder := range byPrefix(members, p.Layout.Feeder) {
		if slices.ContainsFunc(feeder, changed) {
			p.Feeders = append(p.Feeders, l.feederOf(id, feeder))
		}
	}
	return p, nil
}

func (c clock) pictureMember(m *member) Gateway {
	return Gateway{
		ID: m.ID, Address: m.Address, Name: m.name(), Twin: m.twinAddress(), State: states[m.phase],
		NeverSeen: m.neverSeen(), History: c.history(m),
	}
}

// byPrefix yields each prefix of a length that some members have, and those members.
func byPrefix(members []*member, bits int) iter.Seq2[skipplus.ID, []*member] {
	return func(yield func(skipplus.ID, []*member) bool) {
		for rest := members; len(rest) > 0; {
			prefix := skipplus.Prefix(rest[0].ID, bits)
			count := sort.Search(len(rest), func(i int) bool { return rest[i].ID > prefix.To })
			if !yield(prefix.From, rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

func (w *Watch) status() Status {
	switch {
	case w.synced:
		return Live
	case w.cause != "":
		return Stale
	}
	return Filling
}

func (m *member) name() string { return profile.Decode(m.profile.Bytes()).Name }

func (l *Ledger) feederOf(id skipplus.ID, members []*member) Feeder {
	feeder := Feeder{ID: id}
	var latest, first lastDeath
	for _, m := range members {
		if m.twin != nil {
			feeder.Twins++
		}
		m.countIn(&feeder.Counts)
		if m.phase != dark {
			continue
		}
		if m.neverSeen() {
			feeder.NeverSeen++
		}
		latest.add(m.aliveAt, m.darkBy(), m.witnessed && m.recheckedAt == 0)
		first.add(m.aliveAt, m.at, m.witnessed)
	}
	feeder.Latest, feeder.Name = latest.date(l.clock), nameOf(members)
	// A wrong clock may have put it after the other.
	if seen := first.date(l.clock); first.by != latest.by && !seen.Time.After(feeder.Latest.Time) {
		feeder.First = seen
	}
	return feeder
}

// lastDeath dates the last of some deaths: no sooner than the latest of their earlier bounds, and no later than the latest of the later ones.
type lastDeath struct{ after, by instant }

func (d *lastDeath) add(after, by instant, witnessed bool) {
	if witnessed {
		after = by
	}
	d.after, d.by = max(d.after, after), max(d.by, by)
}

func (d *lastDeath) date(c clock) Date {
	if d.by != 0 && d.after == d.by {
		return Date{Time: c.time(d.by), Witnessed: true}
	}
	return c.between(d.after, d.by)
}

func nameOf(members []*member) string {
	return sharedName(members[0].name(), members[len(members)/2].name(), members[len(members)-1].name())
}

// sharedName returns the words with which some names begin. It passes over empty ones.
func sharedName(names ...string) string {
	var shared []string
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "" }) {
		words := strings.Fields(name)
		if shared == nil {
			shared = words
		}
		same := 0
		for same < min(len(shared), len(words)) && words[same] == shared[same] {
			same++
		}
		shared = shared[:same]
	}
	return strings.Join(shared, " ")
}
