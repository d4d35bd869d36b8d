package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/deadline"
)

// largestFeeder is the most gateways that a feeder has.
const largestFeeder = 64

// Records is like [Gateway.Range], with each gateway's profile. It leaves out the gateways that lack any of the tags,
// which count toward the limit all the same. So a page may be short or empty and still have a Next.
// A feeder, of up to 64 gateways, is whole or a retry, unless a narrow link cannot carry it in the time. A longer page may end where time runs out.
// Beyond [DefaultLimit] gateways, that is after two thirds of its time, but not before [DefaultTimeout], which leaves the rest for its way to a distant client.
func (g *Gateway) Records(ctx context.Context, r Range, limit int, tags ...string) (PageOf[Record], error) {
	page := PageOf[Record]{Gateways: []Record{}}
	if err := cmp.Or(directory.CheckRange(r), checkLimit(limit)); err != nil {
		return page, err
	}
	ctx, release := deadline.In(ctx, timeoutOf(ctx))
	defer release()
	goingOn, cancel := context.WithDeadline(ctx, time.Now().Add(max(timeoutOf(ctx)*2/3, DefaultTimeout)))
	defer cancel()
	lines := map[ID]Line{}
	l := g.newListing(true, func(line Line) bool {
		lines[line.Gateway.ID] = line
		return true
	})
	for left := cmp.Or(limit, DefaultLimit); left > 0; left, ctx = left-DefaultLimit, goingOn {
		size := min(left, DefaultLimit)
		next, err := l.page(ctx, r, size)
		if reached := cmp.Or(l.firstUndescribed(), page.Next); reached != nil && errors.As(err, new(*RetryError)) {
			next, left, err = reached, 0, nil
		}
		page.Next, page.Partitioned = next, l.caveats.Partitioned
		if err != nil {
			page.Unconfirmed = l.caveats.Unconfirmed
		}
		if addRecords(&page, lines, tags, size); next == nil {
			return page, err
		}
		r.From = *next
	}
	page.Ahead = g.ahead(page.Next, r, limit)
	return page, nil
}

// addRecords moves the lines before a page's end into it. One that was refused has no end, and more than its limit may have answered.
func addRecords(page *PageOf[Record], lines map[ID]Line, tags []string, limit int) {
	for _, id := range slices.Sorted(maps.Keys(lines)) {
		line := lines[id]
		if line.State == StateUp {
			limit--
		}
		if limit < 0 || page.Next != nil && id >= *page.Next {
			return
		}
		delete(lines, id)
		if page.Conflict = append(page.Conflict, line.Conflict...); line.State == StateDown {
			page.Silent = append(page.Silent, line.Gateway.Peer)
		} else if line.State == StateUp && line.Gateway.HasTags(tags...) {
			page.Gateways = append(page.Gateways, line.Gateway)
			page.AddressMarks = directory.JoinMarks(page.AddressMarks, line.AddressMarks)
		}
	}
}
