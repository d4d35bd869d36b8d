package directory_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// center is a Pager whose pages each take some time.
type center struct {
	ids, ahead []directory.ID
	takes      time.Duration
	// refuses, if set, is told each range and how many are under way.
	refuses func(r directory.Range, underWay int) bool

	mu             sync.Mutex
	underWay, most int
}

var everyID = directory.Prefix(0, 0)

func newCenter(gateways, stretches int) *center {
	c := &center{takes: 300 * time.Millisecond}
	for i := range gateways {
		if c.ids = append(c.ids, directory.ID(3*i+1)); i > 0 && i%(gateways/stretches) == 0 {
			c.ahead = append(c.ahead, c.ids[i])
		}
	}
	return c
}

func (c *center) count(change int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay += change
	c.most = max(c.most, c.underWay)
	return c.underWay
}

func (c *center) Range(ctx context.Context, r directory.Range, limit int) (page directory.Page, err error) {
	underWay := c.count(1)
	defer c.count(-1)
	select {
	case <-time.After(c.takes):
	case <-ctx.Done():
		return page, ctx.Err()
	}
	if c.refuses != nil && c.refuses(r, underWay) {
		return page, &directory.RetryError{Reason: "refused"}
	}
	first, _ := slices.BinarySearch(c.ids, r.From)
	for _, id := range c.ids[first:] {
		if id > r.To {
			break
		}
		if len(page.Gateways) == limit {
			page.Next, page.Ahead = &id, c.ahead
			break
		}
		page.Gateways = append(page.Gateways, directory.Peer{ID: id})
	}
	return page, nil
}

// list checks that each page goes on where the last one said, and returns the ids and the last page.
func (c *center) list(t *testing.T, r directory.Range) (ids []directory.ID, last directory.Page, err error) {
	from := &r.From
	for last, err = range directory.Pages(t.Context(), c, r) {
		for _, peer := range last.Gateways {
			if ids = append(ids, peer.ID); from == nil || peer.ID < *from || last.Next != nil && peer.ID >= *last.Next {
				t.Fatalf("%s is on a page from %v to %v", peer.ID, from, last.Next)
			}
		}
		from = last.Next
	}
	if c.underWay != 0 {
		t.Errorf("%d pages are still being asked for", c.underWay)
	}
	return ids, last, err
}

func TestACenterIsAskedForSeveralPagesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCenter(60_000, 32), time.Now()
		ids, last, err := c.list(t, everyID)
		if took := time.Since(began); err != nil || !slices.Equal(ids, c.ids) || last.Next != nil || took > 3*c.takes || c.most != directory.StretchesAtOnce {
			t.Errorf("%d were listed in %v, with up to %d pages at once: %v", len(ids), took, c.most, err)
		}
	})
}

func TestAnyAdviceGivesTheSameList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 30 {
			c := newCenter(10_000, 1)
			for range random.IntN(40) {
				c.ahead = append(c.ahead, []directory.ID{0, everyID.To, directory.ID(random.IntN(33_000)), directory.ID(random.IntN(33_000))}[random.IntN(4)])
			}
			if random.IntN(2) == 0 {
				slices.Sort(c.ahead)
			}
			r := directory.Range{From: directory.ID(random.IntN(9000)), To: []directory.ID{everyID.To, 25_000}[random.IntN(2)]}
			want := slices.DeleteFunc(slices.Clone(c.ids), func(id directory.ID) bool { return !r.Contains(id) })
			if ids, last, err := c.list(t, r); err != nil || !slices.Equal(ids, want) || last.Next != nil {
				t.Fatalf("%v with %v gave %d of %d: %v", r, c.ahead, len(ids), len(want), err)
			}
		}
	})
}

func TestPagesGoOnInTurnIfSeveralAreTooMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(20_000, 32)
		c.refuses = func(_ directory.Range, underWay int) bool { return underWay > 3 }
		if ids, _, err := c.list(t, everyID); err != nil || !slices.Equal(ids, c.ids) {
			t.Errorf("%d were listed: %v", len(ids), err)
		}
	})
}

func TestASlowLinkIsAskedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(5000, 10)
		c.takes = 2 * time.Second
		if ids, _, err := c.list(t, everyID); err != nil || len(ids) != len(c.ids) || c.most != 1 {
			t.Errorf("%d were listed, with up to %d pages at once: %v", len(ids), c.most, err)
		}
	})
}

func TestAStretchThatKeepsFailingEndsTheListWhereItMayGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(20_000, 32)
		trouble := c.ahead[5]
		c.refuses = func(r directory.Range, _ int) bool { return r.From == trouble }
		ids, last, err := c.list(t, everyID)
		if !errors.As(err, new(*directory.RetryError)) || *last.Next != trouble || !slices.Equal(ids, c.ids[:slices.Index(c.ids, trouble)]) {
			t.Errorf("%d were listed, up to %v: %v", len(ids), last.Next, err)
		}
	})
}

func TestAReaderThatStopsLeavesNothingUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(20_000, 32)
		for peer, err := range directory.Members(t.Context(), c, everyID) {
			if err != nil || peer.ID > c.ahead[1] {
				break
			}
		}
		if c.underWay != 0 {
			t.Errorf("%d pages are still being asked for", c.underWay)
		}
	})
}
