package pack

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The kinds of fleet event.
const (
	kindFault = iota + 1
	kindJoin
	kindNeighbor
	kindTable
	kindTableSize
	kindTraffic
	kindWatched
	kindUsage
)

// timeoutGuess is what timeouts are stored as differences from, so it is part of the format.
const timeoutGuess = 3 * time.Second

// entry is a fleet event, with what all kinds have in common brought forward.
type entry struct {
	kind    int
	gateway skipplus.ID
	event   record.Event
}

func entryOf(event record.Event) entry {
	switch e := event.(type) {
	case record.Join:
		return entry{kindJoin, e.Gateway, e}
	case record.Neighbor:
		return entry{kindNeighbor, e.Gateway, e}
	case record.Table:
		return entry{kindTable, e.Gateway, e}
	case record.TableSize:
		return entry{kindTableSize, e.Gateway, e}
	case record.Traffic:
		return entry{kindTraffic, e.Gateway, e}
	case record.Watched:
		return entry{kindWatched, e.Gateway, e}
	case record.Usage:
		return entry{kindUsage, e.Gateway, e}
	default:
		return entry{kindFault, 0, e}
	}
}

// fleetEvents groups the events by gateway, and keeps each gateway's in their order.
func (c *coder) fleetEvents(entries *[]entry) {
	slices.SortStableFunc(*entries, func(a, b entry) int { return cmp.Compare(a.gateway, b.gateway) })
	var last lastSeen
	list(c, "events", entries, func(e, previous *entry) {
		number(c, "kind", &e.kind, 0)
		c.id("gateway", &e.gateway, previous.gateway)
		e.event = c.fleetEvent(e, &last)
	})
}

// lastSeen holds the guesses for the next event.
type lastSeen struct {
	fault    record.Fault
	neighbor record.Neighbor
	size     record.TableSize
	traffic  record.Traffic
	watched  record.Watched
}

func (c *coder) fleetEvent(in *entry, last *lastSeen) record.Event {
	switch in.kind {
	case kindFault:
		e, _ := in.event.(record.Fault)
		number(c, "fault", &e.Index, last.fault.Index)
		c.time("fault begin", &e.Begin, last.fault.Begin)
		c.time("fault end", &e.End, e.Begin)
		last.fault = e
		return e
	case kindJoin:
		e, _ := in.event.(record.Join)
		return c.join(e, in.gateway, last.neighbor.At)
	case kindNeighbor:
		e, _ := in.event.(record.Neighbor)
		c.time("neighbor time", &e.At, last.neighbor.At)
		number(c, "change", &e.Change, 0)
		c.pointer("neighbor", &e.Peer, in.gateway)
		e.Gateway = in.gateway
		last.neighbor = e
		return e
	case kindTable:
		e, _ := in.event.(record.Table)
		c.time("table time", &e.At, 0)
		c.pointers("table", &e.Neighbors, in.gateway)
		e.Gateway = in.gateway
		return e
	case kindTableSize:
		e, _ := in.event.(record.TableSize)
		c.time("size time", &e.At, max(last.size.At, last.neighbor.At))
		number(c, "stable", &e.Stable, last.size.Stable)
		number(c, "temporary", &e.Temporary, last.size.Temporary)
		e.Gateway = in.gateway
		last.size = e
		return e
	case kindWatched:
		e, _ := in.event.(record.Watched)
		c.time("news time", &e.At, last.watched.At)
		marked(c, "news", &e.News, &e.Partitioned, record.Up)
		c.pointer("member", &e.Peer, last.watched.Peer.ID)
		e.Gateway = in.gateway
		last.watched = e
		return e
	case kindUsage:
		e, _ := in.event.(record.Usage)
		return c.usage(e, in.gateway)
	default:
		e, _ := in.event.(record.Traffic)
		c.traffic(&e, last.traffic)
		e.Gateway = in.gateway
		last.traffic = e
		return e
	}
}

// marked codes an outcome or news and its mark as one number.
func marked[Kind record.Outcome | record.News | record.State](c *coder, column string, kind *Kind, partitioned *bool, guess Kind) {
	stored := record.WithMark(*kind, *partitioned)
	number(c, column, &stored, int(guess))
	*kind, *partitioned = record.CutMark[Kind](stored)
}

func (c *coder) join(e record.Join, gateway skipplus.ID, guess time.Duration) record.Join {
	c.time("join time", &e.At, guess)
	c.flag("withdrawn", &e.Withdrawn)
	e.Gateway = gateway
	return e
}

func (c *coder) usage(e record.Usage, gateway skipplus.ID) record.Usage {
	c.time("usage time", &e.Until, 0)
	number(c, "usage", &e.Bytes, 0)
	number(c, "usage in packets", &e.Packets, 0)
	c.flag("usage on IPv6", &e.IPv6)
	e.Gateway = gateway
	return e
}

func (c *coder) traffic(e *record.Traffic, last record.Traffic) {
	c.time("traffic from", &e.From, last.To)
	c.time("traffic to", &e.To, e.From+last.To-last.From)
	number(c, "datagrams", &e.Datagrams, 0)
	number(c, "bytes", &e.Bytes, 0)
	number(c, "peak datagrams", &e.PeakDatagrams, 0)
	number(c, "peak bytes", &e.PeakBytes, 0)
	number(c, "largest bytes", &e.LargestBytes, 0)
}

// has reports whether to code a column that the files of earlier releases lack.
func (c *coder) has(column string) bool {
	_, stored := c.columns[column]
	return stored || !c.reading
}

func (c *coder) requests(requests *[]record.Request) {
	slices.SortFunc(*requests, func(a, b record.Request) int { return cmp.Compare(a.Row, b.Row) })
	var firstOrigin skipplus.ID
	list(c, "requests", requests, func(r, previous *record.Request) {
		number(c, "row", &r.Row, previous.Row)
		c.time("request time", &r.At, previous.At)
		c.id("origin", &r.Origin, firstOrigin)
		firstOrigin = cmp.Or(firstOrigin, r.Origin)
		c.text("tag", &r.Tag)
		c.flag("is range", &r.IsRange)
		if c.has("streamed") {
			c.flag("streamed", &r.Streamed)
		}
		c.id("from", &r.Range.From, 0)
		c.id("to", &r.Range.To, r.Range.From)
		list(c, "attempts", &r.Attempts, func(a, previous *record.Attempt) { c.attempt(r, a, previous) })
	})
}

func (c *coder) attempt(r *record.Request, a, previous *record.Attempt) {
	c.time("sent", &a.Sent, max(r.At, previous.Answered))
	c.time("answered", &a.Answered, a.Sent)
	c.time("timeout", &a.Timeout, timeoutGuess)
	c.id("page", &a.From, r.Range.From)
	marked(c, "outcome", &a.Outcome, &a.Partitioned, 0)
	number(c, "hops", &a.Hops, 0)
	c.pointers("listed", &a.Gateways, a.From)
	if c.has("stalled") {
		c.time("stalled", &a.Stalled, 0)
		c.pointers("silent", &a.Silent, a.From)
	}
	if r.Streamed {
		list(c, "lines", &a.Lines, func(line, previous *record.Line) {
			c.time("line time", &line.At, max(a.Sent, previous.At))
			marked(c, "state", &line.State, &line.Partitioned, 0)
			c.pointer("line", &line.Gateway, cmp.Or(previous.Gateway.ID, a.From))
		})
	}
	if c.flag("more", &a.More); a.More {
		c.id("next", &a.Next, a.From)
	}
}
