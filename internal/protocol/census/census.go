// Package census tells a gateway when it is cut off from most of its fleet.
//
// It estimates how many gateways the overlay has, remembers how many it had, and
// compares the two. It reads the table and sends nothing.
package census

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Memory is how long a fall is remembered. After that the smaller fleet is taken for the whole.
const Memory = 24 * time.Hour

// Reach is how many gateways one can reach, itself included. Above a few dozen both figures are estimates.
type Reach struct{ Now, Before int }

// Partitioned reports whether less than half is left.
func (r Reach) Partitioned() bool { return 2*r.Now < r.Before }

// Census is one gateway's memory of its fleet's size.
type Census struct {
	self  *base.Self
	table *overlay.Table

	// counts are those of the last audits. Only the lowest is remembered, as junk in the views passes sooner.
	counts [4]int
	// size was last nearly reached at sizeAt.
	size   int
	sizeAt base.Time
	// check is derived from those two. They cannot be derived again, and junk in them would otherwise last a day.
	check uint64
}

// New returns a census that starts from the number of peers saved by an earlier run.
func New(self *base.Self, table *overlay.Table, savedPeers int) Census {
	c := Census{self: self, table: table}
	c.remember(1 + savedPeers)
	return c
}

// Reach counts afresh, and changes nothing.
func (c *Census) Reach() Reach {
	now := count(c.table)
	if c.check != c.checksum() {
		return Reach{now, now}
	}
	return Reach{now, max(now, c.size)}
}

// Audit takes a count. The table must have had its own audit.
func (c *Census) Audit() {
	if age := c.self.Now - c.sizeAt; c.check != c.checksum() || age < 0 || age > Memory {
		clear(c.counts[:])
		c.remember(0)
	}
	copy(c.counts[1:], c.counts[:])
	c.counts[0] = count(c.table)
	if lasting := slices.Min(c.counts[:]); lasting >= c.size-c.size/4 {
		c.remember(max(lasting, c.size))
	}
}

// ExpectLoss remembers the neighbors that have proved themselves, before one
// is dropped. It serves a gateway that is cut off too soon after its start to have counted.
func (c *Census) ExpectLoss() {
	proved := 1
	for _, n := range c.table.Neighbors {
		if n.Confirmed && n.ViewCurrent() {
			proved++
		}
	}
	if c.check == c.checksum() && proved > c.size {
		c.remember(proved)
	}
}

func (c *Census) remember(size int) {
	c.size, c.sizeAt = size, c.self.Now
	c.check = c.checksum()
}

func (c *Census) checksum() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (uint64(c.size)*odd ^ uint64(c.sizeAt)) * odd
}

// Scramble sets the memory to junk.
func (c *Census) Scramble(s base.Scrambler) {
	for i := range c.counts {
		c.counts[i] = int(s.Either(1000))
	}
	c.size, c.sizeAt, c.check = int(s.Either(1000)), s.Time(), s.Uint64()
}
