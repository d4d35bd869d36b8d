package ledger

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// MaxListed is the most gateways that a picture lists one by one.
const MaxListed = 256

// Request asks for the picture of a range.
type Request struct {
	Range skipplus.Range
	// Layout is guessed from the ids where it is zero.
	Layout Layout
	// Cursor, from an earlier picture of the same range, asks only for what has changed since.
	Cursor string
}

// Status says how far a picture can be trusted.
type Status string

// The statuses. Only a live picture is of the present: the others have what was last known.
const (
	Live    Status = "live"
	Filling Status = "filling"
	Stale   Status = "stale"
)

// Picture is the state of a range, by feeder.
type Picture struct {
	Status Status `json:"status"`
	// Reason is why it is stale.
	Reason string    `json:"reason,omitempty"`
	Time   time.Time `json:"time"`
	Trust
	// KeptUntil is when the gateway stops watching, unless it is asked again. A Standing picture is watched for good.
	KeptUntil time.Time `json:"kept_until,omitzero"`
	Standing  bool      `json:"standing,omitempty"`
	Counts
	// Retired counts those that are dark on purpose, and in no other count.
	Retired int `json:"retired"`
	// Unconfirmed counts those of the living that are only remembered, while the picture fills.
	Unconfirmed int    `json:"unconfirmed"`
	Layout      Layout `json:"layout"`

	// Whole says that Feeders and Gateways replace all earlier ones. Otherwise they are the changes since the request's cursor.
	Whole   bool     `json:"whole"`
	Cursor  string   `json:"cursor"`
	Feeders []Feeder `json:"feeders"`
	// Gateways is nil if the range has over [MaxListed].
	Gateways []Gateway `json:"gateways,omitzero"`
}

// Counts count gateways by their state.
type Counts struct {
	Up      int `json:"up"`
	Suspect int `json:"suspect"`
	Dark    int `json:"dark"`
}

func (c *Counts) add(m *member) {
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

// Feeder is the gateways with one prefix.
type Feeder struct {
	// ID is the prefix, filled with zeros.
	ID skipplus.ID `json:"id"`
	// Name is the words with which its gateways' names begin.
	Name string `json:"name,omitempty"`
	Counts
	// Twins counts those of its living whose id another gateway uses too.
	Twins int `json:"twins,omitempty"`
	// Latest is when the last of its dark gateways went.
	Latest Date `json:"latest,omitzero"`
}

// Gateway is one member of a picture. Its date is when it entered its state.
type Gateway struct {
	ID skipplus.ID `json:"id"`
	// Address is unknown for some that were dark before they were watched.
	Address netip.AddrPort `json:"address,omitzero"`
	Name    string         `json:"name,omitempty"`
	// Twin is where another gateway uses the same id.
	Twin  netip.AddrPort `json:"twin,omitzero"`
	State State          `json:"state"`
	History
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
		if p.add(m); m.living() && m.listed < w.opened {
			p.Unconfirmed++
		} else if m.phase == retired {
			p.Retired++
		}
		if p.Gateways != nil && changed(m) {
			p.Gateways = append(p.Gateways, Gateway{m.ID, m.Address, m.name(), m.twinAddress(), states[m.phase], l.clock.history(m)})
		}
	}
	for id, feeder := range byPrefix(members, p.Layout.Feeder) {
		if slices.ContainsFunc(feeder, changed) {
			p.Feeders = append(p.Feeders, l.feederOf(id, feeder))
		}
	}
	return p, nil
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

func (m *member) name() string { return profile.Decode(m.profile).Name }

func (l *Ledger) feederOf(id skipplus.ID, members []*member) Feeder {
	feeder := Feeder{ID: id}
	// The last went no sooner than the latest of the earlier bounds, and no later than the latest of the later ones.
	var after, by instant
	for _, m := range members {
		if m.twin != nil {
			feeder.Twins++
		}
		if feeder.add(m); m.phase != dark {
			continue
		}
		earliest := m.aliveAt
		if m.witnessed && m.recheckedAt == 0 {
			earliest = m.at
		}
		after, by = max(after, earliest), max(by, m.darkBy())
	}
	if feeder.Latest = l.clock.between(after, by); by != 0 && after == by {
		feeder.Latest = Date{Time: feeder.Latest.Time, Witnessed: true}
	}
	feeder.Name = nameOf(members)
	return feeder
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
