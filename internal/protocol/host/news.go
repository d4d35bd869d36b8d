package host

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxFollowers may follow one host, with maxUntold ids waiting for all of them together.
	MaxFollowers, maxUntold = 1 << 15, 1 << 20
	// Changes gather for newsEvery.
	// News that is not confirmed is repeated after newsGap, and then each time a newsGap later.
	newsEvery, newsGap = 100 * time.Millisecond, 500 * time.Millisecond
	// newsRoom is what a News has for its ids.
	newsRoom = session.MaxMessageBytes - 48
)

// news is what watchers are told.
// One that may have missed something gets a new feed, and then asks about all its leaves.
type news struct {
	followers map[skipplus.ID]*follower
	// changed are the leaves that no follower has been given yet, in no order.
	changed []skipplus.ID
	// dueAt is when there is next something to send.
	dueAt base.Time
	// whole holds nothing once some news may have been lost.
	whole base.Checked[bool]
}

type follower struct {
	address netip.AddrPort
	ids     skipplus.Range
	feed    uint32
	until   base.Time
	// untold wait, in order. flying have been sent with this number, so many times, and are next at dueAt.
	untold, flying []skipplus.ID
	number         uint16
	tries          uint8
	dueAt          base.Time
}

// noteChange is for all that a watcher would tell: a lease that begins or ends, and a new
// run, address, profile or twin.
func (h *Host) noteChange(id skipplus.ID) {
	n := &h.news
	if len(n.followers) == 0 {
		return
	}
	if len(n.changed) >= MaxLeases {
		n.noteLoss()
		return
	}
	n.changed, n.dueAt = append(n.changed, id), min(n.dueAt, h.Self.Now+newsEvery)
}

func (n *news) noteLoss() { n.whole = base.Checked[bool]{} }

// mendNews drops all followers if any news may have been lost. Each finds out at its next Follow.
func (h *Host) mendNews() {
	if !h.news.whole.Held() {
		h.news = news{followers: map[skipplus.ID]*follower{}, dueAt: base.Never}
		h.news.whole.Set(true)
	}
}

// OnFollow takes in a watcher's wish, and its word of what it has had.
// News vouches for the watcher's list, so there is none until this host's has caught up.
func (h *Host) OnFollow(from wire.Pointer, m *wire.Follow) {
	if !h.List.Whole() {
		return
	}
	h.mendNews()
	n, now := &h.news, h.Self.Now
	f := n.followers[from.ID]
	if f == nil && len(n.followers) >= MaxFollowers {
		return
	}
	if f == nil || f.ids != m.Range || now >= f.until {
		f = &follower{ids: m.Range, feed: h.Self.Nonce()}
		n.followers[from.ID] = f
	}
	f.address, f.until = from.Address, now+wire.FollowLasts
	if m.Feed != f.feed {
		f.give(h.leases.justLeft(now, f.ids)) // The watcher might otherwise ask only a host that has missed them.
	} else if m.Number == f.number {
		f.flying = nil
	}
	more := len(f.flying) == 0 && len(f.untold) > 0
	if m.Asks || more {
		h.sendNews(from.ID, f)
	}
}

func (h *Host) sendNews(id skipplus.ID, f *follower) {
	if len(f.flying) == 0 && len(f.untold) > 0 {
		f.flying, _ = wire.FittingIDs(slices.Values(f.untold), f.ids, newsRoom)
		f.untold, f.number, f.tries = f.untold[len(f.flying):], f.number+1, 0
	}
	f.tries = max(f.tries+1, f.tries)
	f.dueAt = h.Self.Now + base.Time(f.tries)*newsGap
	if len(f.flying) > 0 {
		h.news.dueAt = min(h.news.dueAt, f.dueAt)
	}
	m := wire.News{
		Feed: f.feed, Number: f.number, List: h.List.Saved().Sum(), Listening: h.listens(), Range: f.ids,
		IDs: f.flying,
	}
	h.Reply(wire.Pointer{ID: id, Address: f.address}, &m)
}

// spreadNews gives each follower the changes in its range, and sends what is due.
func (h *Host) spreadNews() {
	h.mendNews()
	n, now := &h.news, h.Self.Now
	if now < n.dueAt {
		return
	}
	slices.Sort(n.changed)
	changed, untold := slices.Compact(n.changed), 0
	n.changed, n.dueAt = nil, base.Never
	var due []skipplus.ID
	for id, f := range n.followers {
		f.give(changed)
		untold += len(f.untold)
		switch {
		case now >= f.until || len(f.untold)+len(f.flying) == 0:
		case len(f.flying) == 0 || now >= f.dueAt:
			due = append(due, id)
		default:
			n.dueAt = min(n.dueAt, max(f.dueAt, now+newsEvery))
		}
	}
	slices.Sort(due)
	for _, id := range due {
		h.sendNews(id, n.followers[id])
	}
	if untold > maxUntold {
		maps.DeleteFunc(n.followers, func(_ skipplus.ID, f *follower) bool {
			return len(f.untold) > maxUntold/MaxFollowers
		})
	}
}

// give adds those of some changes, which are in order, that lie in the follower's range.
func (f *follower) give(changed []skipplus.ID) {
	first, _ := slices.BinarySearch(changed, f.ids.From)
	end := first
	for end < len(changed) && changed[end] <= f.ids.To {
		end++
	}
	if end > first {
		f.untold = slices.Concat(f.untold, changed[first:end])
		slices.Sort(f.untold)
		f.untold = slices.Compact(f.untold)
	}
}

func (h *Host) auditNews() {
	h.mendNews()
	maps.DeleteFunc(h.news.followers, func(_ skipplus.ID, f *follower) bool {
		return h.Self.Now >= f.until || f.until > h.Self.Now+wire.FollowLasts
	})
}
