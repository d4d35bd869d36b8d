package roofline

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// loadWindow is long beside a link's queue, so a load above 100% means loss.
	loadWindow = 5 * time.Second
	linksShown = 5
	// purposesShown is for each of those.
	purposesShown = 5
	// headerBytes are IPv4's and UDP's, which a record leaves out.
	headerBytes = 28
)

const (
	outward = iota
	inward
)

// channel is a link with a rate, which may serve a whole feeder.
type channel struct {
	// offered is in bytes, in the window under way. The workers add to it.
	offered [2][purposes]atomic.Uint32
	peak    report.LinkLoad
}

// links measures the load that is offered to each link, whether or not it then passes.
type links struct {
	fleet    *fleet
	channels []*channel
	// of is by gateway, and nil for a link with no limit.
	of     []*channel
	since  time.Duration
	nameOf func(purpose) string
}

func newLinks(f *fleet) *links {
	type name struct {
		feeder skipplus.ID
		link   string
	}
	l, shared := &links{fleet: f, of: make([]*channel, len(f.gateways))}, map[name]*channel{}
	for i, g := range f.gateways {
		link := f.Links[g.Link]
		if link.KbitPerSecond == 0 {
			continue
		}
		c := shared[name{g.Feeder, g.Link}]
		if c == nil {
			c = &channel{peak: report.LinkLoad{Gateway: f.describe(int32(i)), KbitS: link.KbitPerSecond}}
			l.channels = append(l.channels, c)
		}
		if link.Shared {
			shared[name{g.Feeder, g.Link}] = c
		}
		c.peak.Gateways++
		l.of[i] = c
	}
	return l
}

// offer may be called on any worker.
func (l *links) offer(m message) {
	if c := l.of[m.from]; c != nil {
		c.offered[outward][m.purpose].Add(uint32(m.cost.bytes))
	}
	if m.to < 0 || l.of[m.to] == nil {
		return
	}
	if _, lost := l.fleet.lost(m.from, m.to, m.at, m.at); !lost {
		l.of[m.to].offered[inward][m.purpose].Add(uint32(m.cost.bytes))
	}
}

// advance closes the window if it is over.
func (l *links) advance(now time.Duration) {
	if now < l.since+loadWindow {
		return
	}
	for _, c := range l.channels {
		for direction := range c.offered {
			l.close(c, direction, now)
		}
	}
	l.since = now
}

func (l *links) close(c *channel, direction int, now time.Duration) {
	var shares [purposes]float64
	room, load := c.room(now-l.since), 0.0
	for p := range purposes {
		if bytes := c.offered[direction][p].Load(); bytes > 0 {
			c.offered[direction][p].Store(0)
			shares[p] = float64(bytes) / room
			load += shares[p]
		}
	}
	if !c.note(load, direction, l.since) {
		return
	}
	c.peak.Purposes = nil
	for p := range purposes {
		if shares[p] > 0 {
			c.peak.Purposes = append(c.peak.Purposes, report.LinkPurpose{Name: l.nameOf(p), Load: shares[p]})
		}
	}
	slices.SortStableFunc(c.peak.Purposes, func(a, b report.LinkPurpose) int { return cmp.Compare(b.Load, a.Load) })
	c.peak.Purposes = slices.Clone(c.peak.Purposes[:min(len(c.peak.Purposes), purposesShown)])
}

// room returns the bytes that the channel carries in some time, in each direction.
func (c *channel) room(length time.Duration) float64 {
	return c.peak.KbitS * 1000 / 8 * length.Seconds()
}

// note takes a window's load, and reports whether it is the highest so far.
func (c *channel) note(load float64, direction int, from time.Duration) bool {
	if load <= c.peak.Load {
		return false
	}
	c.peak.Load, c.peak.Inward, c.peak.FromS = load, direction == inward, from.Seconds()
	return true
}

func (l *links) figures() report.Links {
	all := report.Links{Count: len(l.channels), WindowS: loadWindow.Seconds()}
	slices.SortStableFunc(l.channels, func(a, b *channel) int { return cmp.Compare(b.peak.Load, a.peak.Load) })
	for i, c := range l.channels {
		if c.peak.Load > 1 {
			all.Overloaded++
		}
		if i == len(l.channels)/2 {
			all.MedianLoad = c.peak.Load
		}
		if i < linksShown {
			all.Busiest = append(all.Busiest, c.peak)
		}
	}
	return all
}

// uplinks measures what a record can show of the links: how much each gateway sent.
func uplinks(f *fleet, parts []*record.Part) (report.Links, error) {
	type window struct {
		channel *channel
		from    time.Duration
	}
	l, sent := newLinks(f), map[window]int{}
	for _, part := range parts {
		err := part.EachFleetEvent(func(event record.Event) {
			t, isTraffic := event.(record.Traffic)
			if gateway, inFleet := f.place(t.Gateway); isTraffic && inFleet && t.From >= 0 && l.of[gateway] != nil {
				w := window{l.of[gateway], t.From.Truncate(loadWindow)}
				sent[w] += t.Bytes + headerBytes*t.Datagrams
				w.channel.note(float64(sent[w])/w.channel.room(loadWindow), outward, w.from)
			}
		})
		if err != nil {
			return report.Links{}, err
		}
	}
	return l.figures(), nil
}
