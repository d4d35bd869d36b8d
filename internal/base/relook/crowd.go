package relook

import (
	"context"
	"slices"
	"time"
)

// This file settles the downs that have to wait for a lookup by listing their range. One page denies a whole district.

const (
	// pageLimit is about a feeder, so that a page among the living costs little.
	pageLimit = 64
	// gatherFor lets a watch name all its downs that are due before their range is asked for.
	gatherFor = 50 * time.Millisecond
)

// Page has the running gateways of a range, in order, up to an id.
type Page struct {
	Running []uint64
	UpTo    uint64
}

// PageOf returns the [Page] for a directory's page of a range that ends at an id.
func PageOf[Member any, ID ~uint64](members []Member, idOf func(Member) ID, next *ID, to uint64) Page {
	page := Page{UpTo: to}
	if next != nil {
		page.UpTo = uint64(*next) - 1
	}
	for _, member := range members {
		page.Running = append(page.Running, uint64(idOf(member)))
	}
	return page
}

type crowd struct {
	// The downs that have waited since a time, which is zero if none has, lie between lowest and highest.
	since           time.Time
	lowest, highest uint64
	listing         bool
	// page is the latest that was complete. It begins at from, and was asked for at listedAt.
	page     Page
	from     uint64
	listedAt time.Time
}

func (c *crowd) denies(id uint64, dueAt time.Time) bool {
	return !c.listedAt.Before(dueAt) && c.from <= id && id <= c.page.UpTo && !slices.Contains(c.page.Running, id)
}

// enlist has an id covered by the next range. The caller holds the lock.
func (s *Source) enlist(id uint64, now time.Time) {
	c := &s.Looks.crowd
	if s.Lists == nil || c.listing {
		return
	}
	if c.since.IsZero() || now.Sub(c.since) > tooLate {
		c.since, c.lowest, c.highest = now, id, id
	}
	if c.lowest, c.highest = min(c.lowest, id), max(c.highest, id); now.Sub(c.since) >= gatherFor {
		c.since, c.listing = time.Time{}, true
		go s.list(c.lowest, c.highest, now)
	}
}

func (s *Source) list(from, to uint64, began time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	page, complete := s.Lists(ctx, from, to, pageLimit)
	s.Looks.mu.Lock()
	defer s.Looks.mu.Unlock()
	c := &s.Looks.crowd
	if c.listing = false; complete {
		c.page, c.from, c.listedAt = page, from, began
	}
}
