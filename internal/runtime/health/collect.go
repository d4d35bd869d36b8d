package health

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxInquiries at once fit the gateway's queue beside its other work. A reply takes about conditionBytes.
	maxInquiries, conditionBytes = 16, 160
	// maxSplits and one more gateway are named for the rest of a range.
	maxSplits = 3
	// findingsBytes keeps the reply within a datagram that every path carries.
	findingsBytes = gateway.MaxMessageBytes
)

// collection is one page being gathered for another gateway.
type collection struct {
	core    Core
	ids     skipplus.Range
	done    func(wire.Findings)
	page    search.Answer
	entries []entry
	// asked counts the entries that have been passed, and open the inquiries under way.
	asked, open, window  int
	refused, hostsUnsure bool
}

// entry is a gateway of the page. Traits stays nil unless it answers. Only one that could collect has an address.
type entry struct {
	wire.Pointer
	silent, leaf, stable bool
	traits               *wire.Traits
}

// Collect lists the first page of a range, asks each member how it is doing, and calls done with what fits one datagram.
func Collect(core Core, ids skipplus.Range, done func(wire.Findings)) {
	c := &collection{core: core, ids: ids, done: done, window: min(maxInquiries, affordable(core.Status(), conditionBytes))}
	core.Range(search.RangeRequest{Range: ids, Limit: pageSize, Timeout: listTimeout, MaxAge: anyLease}, c.listed)
}

func (c *collection) listed(page search.Answer) {
	if c.page = page; page.Outcome != search.Complete {
		c.fail()
		return
	}
	if page.Partitioned {
		status := c.core.Status()
		c.hostsUnsure = status.Hosting.Hosts > 0 && !status.Reach.Partitioned()
	}
	for _, member := range page.Members {
		e := entry{Pointer: member}
		if slices.ContainsFunc(page.Leaves, func(leaf search.Leaf) bool { return leaf.ID == member.ID }) {
			e = entry{Pointer: wire.Pointer{ID: member.ID}, leaf: true}
		}
		c.entries = append(c.entries, e)
	}
	for _, silent := range page.Silent {
		if c.ids.Contains(silent.ID) && (!page.More || silent.ID < page.Next) {
			c.entries = append(c.entries, entry{Pointer: wire.Pointer{ID: silent.ID}, silent: true})
		}
	}
	slices.SortStableFunc(c.entries, func(a, b entry) int { return cmp.Compare(a.ID, b.ID) })
	c.entries = slices.CompactFunc(c.entries, func(a, b entry) bool { return a.ID == b.ID })
	c.inquire()
}

// fail still says where the range can be split, so that one bad stretch does not hide the rest.
func (c *collection) fail() { c.done(wire.Findings{Splits: c.splits(c.ids.From, nil)}) }

func (c *collection) inquire() {
	for ; c.asked < min(len(c.entries), pageSize) && c.open < c.window && !c.refused; c.asked++ {
		if e := &c.entries[c.asked]; !e.silent {
			c.open++
			c.core.Inquire(gateway.InquiryRequest{Gateway: e.Pointer, Leaf: e.leaf, Timeout: inquiryTimeout}, func(answer search.Answer) { c.answered(e, answer) })
		}
	}
	switch {
	case c.open > 0:
	case c.refused:
		c.fail()
	default:
		c.done(c.findings())
	}
}

func (c *collection) answered(e *entry, answer search.Answer) {
	if c.open--; answer.Outcome == search.Found {
		e.traits, e.stable = &answer.Condition.Traits, answer.Condition.Stable
	} else if answer.Reason != search.ReasonTimeout {
		c.refused = true // The trouble is here, and is not to be blamed on that gateway.
	}
	c.inquire()
}

// findings reports as many entries as fit, and one at least.
func (c *collection) findings() wire.Findings {
	var encoder wire.Encoder
	for count := c.asked; ; count-- {
		findings := c.findingsOf(c.entries[:count], c.entries[count:])
		if count <= 1 || encoder.Room(&wire.Condition{Findings: findings}) <= findingsBytes {
			return findings
		}
	}
}

func (c *collection) findingsOf(told, left []entry) wire.Findings {
	f := wire.Findings{Listed: true, More: c.page.More, Partitioned: c.page.Partitioned, Next: c.page.Next}
	f.HostsUnsure = c.hostsUnsure
	if len(left) > 0 {
		f.More, f.Next = true, left[0].ID
	}
	for _, e := range told {
		switch {
		case e.silent:
			f.Silent = append(f.Silent, e.ID)
		case e.traits == nil:
			f.Unanswered = append(f.Unanswered, e.ID)
		default:
			if !e.leaf {
				f.Successor = e.Pointer
			}
			if !e.stable {
				f.Unstable = append(f.Unstable, e.ID)
			}
			i := slices.IndexFunc(f.Groups, func(g wire.Group) bool { return alike(&g.Traits, e.traits) })
			if i < 0 {
				i, f.Groups = len(f.Groups), append(f.Groups, wire.Group{Traits: *e.traits})
			}
			group := &f.Groups[i]
			group.IDs, group.Serial = append(group.IDs, e.ID), ""
			if group.Issuer != "" {
				group.Serials = append(group.Serials, e.traits.Serial)
			}
		}
	}
	if f.More {
		f.Splits = c.splits(f.Next, left)
	}
	return f
}

func alike(a, b *wire.Traits) bool {
	sameSetup := a.Version == b.Version && a.Settings == b.Settings && a.Issuer == b.Issuer
	return sameSetup && slices.Equal(a.Keys, b.Keys) && slices.Equal(a.Troubles, b.Troubles) && slices.Equal(a.Signers, b.Signers)
}

// splits picks places at which the range can be cut after an id. Neighbors lie at doubling distances, so
// the far ones halve what is left whatever the layout of the ids. In a long run of the dead, those serve.
func (c *collection) splits(after skipplus.ID, left []entry) (splits []wire.Pointer) {
	var places []wire.Pointer
	if len(left) > pageSize {
		for part := 1; part <= maxSplits; part++ {
			places = append(places, left[part*len(left)/(maxSplits+1)].Pointer)
		}
		return places
	}
	for _, neighbor := range c.core.Status().Neighbors {
		if after < neighbor.ID && neighbor.ID <= c.ids.To {
			places = append(places, neighbor.Pointer)
		}
	}
	const perLevel = 2 // on one side, on average
	for i := len(places) - 1; i >= 0 && len(splits) < maxSplits; i -= perLevel {
		splits = slices.Insert(splits, 0, places[i])
	}
	return splits
}
