package leafwatch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A host is asked again after renewEvery, and each tryEvery while it does not answer.
	// After silentAfter of that, it is done without.
	renewEvery, tryEvery, silentAfter = 16 * time.Second, time.Second, 4 * time.Second
	// silentTryEvery is the pace from then on.
	silentTryEvery = 5 * time.Second
)

// feeds has one for each host that is followed, in the order of their ids.
type feeds struct {
	all []feed
	// ids is the range that is followed. It holds all that is watched.
	ids skipplus.Range
}

type feed struct {
	host skipplus.ID
	// name and number are those of its last News, which came at heardAt. The name is zero before the first.
	name    uint32
	number  uint16
	heardAt base.Time
	// list and listening are what that said.
	list      uint32
	listening bool
	// It has been asked in vain from askedFrom to askedAt. That is never while it owes no answer.
	askedFrom, askedAt base.Time
	silent             bool
}

func (fs *feeds) find(host skipplus.ID) *feed {
	for i := range fs.all {
		if fs.all[i].host == host {
			return &fs.all[i]
		}
	}
	return nil
}

// Unanswered reports whether a host is followed, and is done without.
func (f *Follower) Unanswered(host skipplus.ID) bool {
	d := f.feeds.find(host)
	return d != nil && d.silent
}

func (fs *feeds) confirm(sum uint32) bool {
	return slices.ContainsFunc(fs.all, func(d feed) bool { return d.answers() && d.list == sum })
}

func (fs *feeds) goesOn(host skipplus.ID) bool {
	d := fs.find(host)
	return d != nil && !d.silent
}

func (d *feed) answers() bool { return d.heardAt != base.LongAgo && !d.silent }

func (fs *feeds) allSilent(hosts *leaflist.Hosts) bool {
	return !slices.ContainsFunc(hosts.All(), func(host leaflist.Host) bool {
		d := fs.find(host.ID)
		return d == nil || !d.silent
	})
}

func (fs *feeds) forgetAnswers() {
	for i := range fs.all {
		fs.all[i].heardAt, fs.all[i].askedFrom, fs.all[i].silent = base.LongAgo, base.Never, false
	}
}

// followHosts asks each that is due, and reports whether all that serve a watched leaf
// have answered or are done without.
// While the list is not current it follows every host, since any may have a leaf that the list lacks.
func (f *Follower) followHosts() (followed bool) {
	if f.feeds.ids != f.leaves.hull {
		f.feeds = feeds{ids: f.leaves.hull}
	}
	var next []feed
	followed = true
	for _, host := range f.List.Hosts().All() {
		needed := slices.Contains(f.leaves.hosts, host.ID)
		spared := !needed && f.List.Current()
		if len(f.clients.all) == 0 || spared {
			continue
		}
		d := feed{host: host.ID, heardAt: base.LongAgo, askedFrom: base.Never}
		if known := f.feeds.find(host.ID); known != nil && max(known.heardAt, known.askedAt) <= f.Self.Now {
			d = *known
		}
		f.tend(&d, host.Pointer)
		settled := !needed || d.answers() || d.silent
		next, followed = append(next, d), followed && settled
	}
	f.feeds.all = next
	return followed
}

func (f *Follower) tend(d *feed, host wire.Pointer) {
	now, gap := f.Self.Now, tryEvery
	if d.askedFrom > now {
		d.askedFrom = base.Never
	}
	if !d.silent && now-d.askedFrom >= silentAfter+f.Pacer.RoundTrip() {
		d.silent = true
		f.doubtLeavesOf(d.host, false) // their leases may have lapsed there, untold
	}
	if d.silent {
		gap = silentTryEvery
	}
	dueAt := d.heardAt + renewEvery
	if d.askedFrom != base.Never {
		dueAt = d.askedAt + gap
	}
	if now >= dueAt {
		d.askedFrom, d.askedAt, dueAt = min(d.askedFrom, now), now, now+gap
		f.Send(host, &wire.Follow{Range: f.feeds.ids, Feed: d.name, Number: d.number, Asks: true})
	}
	f.dueAt = min(f.dueAt, dueAt)
}

// OnNews takes in a host's.
func (f *Follower) OnNews(from wire.Pointer, m *wire.News) {
	f.List.Compare(from.Address, m.List)
	d, now := f.feeds.find(from.ID), f.Self.Now
	if d == nil || m.Range != f.feeds.ids {
		return
	}
	if m.Feed != d.name || d.silent {
		f.doubtLeavesOf(d.host, false)
	} else if m.Listening != d.listening {
		f.doubtLeavesOf(d.host, true)
	}
	d.name, d.number, d.list, d.listening = m.Feed, m.Number, m.List, m.Listening
	d.heardAt, d.askedFrom, d.silent = now, base.Never, false
	for _, id := range m.IDs {
		if f.leaves.watched.Contains(id) {
			l := f.leaves.enter(id)
			l.doubt(now)
			l.noteTellers(from.ID)
		}
	}
	if len(m.IDs) > 0 {
		f.Send(from, &wire.Follow{Range: m.Range, Feed: m.Feed, Number: m.Number})
	}
	f.wake()
}

// doubtLeavesOf has the leaves of a host checked again: all, or only those that are down.
func (f *Follower) doubtLeavesOf(host skipplus.ID, onlyDown bool) {
	hosts := f.List.Hosts()
	f.leaves.doubtAll(f.Self.Now, func(l *leaf) bool {
		ranking := hosts.Rank(l.id)
		spared := onlyDown && l.up
		return ranking.Has(host) && !spared
	})
}
