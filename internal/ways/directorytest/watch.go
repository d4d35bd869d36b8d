package directorytest

import (
	"context"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

var errFull = &fernmoor.RetryError{Reason: "this gateway is at its limit of watches"}

var watchingSince = time.Now().Add(-2 * time.Hour)

// Watch lists the members, says synced or stale, and then passes on Changes. Without that channel it ends there, as a gateway that stops.
func (f *Fake) Watch(ctx context.Context, ranges ...fernmoor.Range) iter.Seq2[fernmoor.Event, error] {
	return func(yield func(fernmoor.Event, error) bool) {
		if f.Full {
			yield(fernmoor.Event{}, errFull)
			return
		}
		for _, event := range f.listing(ranges) {
			if !yield(event, nil) {
				return
			}
		}
		for f.Changes != nil && ctx.Err() == nil {
			event := fernmoor.Event{Kind: fernmoor.EventHeartbeat}
			select {
			case event = <-f.Changes:
			case <-time.After(fernmoor.HeartbeatEvery):
			case <-ctx.Done():
			}
			if !yield(event, nil) {
				return
			}
		}
		yield(fernmoor.Event{}, &fernmoor.RetryError{Reason: "this gateway is stopping"})
	}
}

func (f *Fake) listing(ranges []fernmoor.Range) (events []fernmoor.Event) {
	for _, peer := range f.Members {
		if slices.ContainsFunc(ranges, func(r fernmoor.Range) bool {
			return r.Contains(peer.ID) && f.unsure(fernmoor.Prefix(peer.ID, 64)) == nil
		}) {
			events = append(events, f.Event(fernmoor.EventUp, peer))
		}
	}
	for _, r := range ranges {
		if err := f.unsure(r); err != nil {
			return append(events, fernmoor.Event{Kind: fernmoor.EventStale, Reason: err.Error()})
		}
	}
	return append(events, fernmoor.Event{Kind: fernmoor.EventSynced, Partitioned: f.Partitioned, Unheard: f.Unheard})
}

// Event returns an event about a gateway's first run.
func (f *Fake) Event(kind fernmoor.EventKind, peer fernmoor.Peer) fernmoor.Event {
	event := fernmoor.Event{Kind: kind, Gateway: fernmoor.Member{Record: fernmoor.Record{Peer: peer, Profile: f.Profiles[peer.ID]}, Boot: 1}}
	if kind == fernmoor.EventDown {
		event.Reason = "silent"
	}
	return event
}

// OutagePage says that the whole fleet is watched, and that the silent have been dark for an hour.
func (f *Fake) OutagePage(start fernmoor.ID, limit int, _ ...fernmoor.Range) fernmoor.Outage {
	outage := fernmoor.Outage{Watched: []fernmoor.Span{fernmoor.Span(fernmoor.Prefix(0, 0))}, Dark: []fernmoor.Dark{}}
	outage.Since, outage.Complete, outage.Partitioned = watchingSince, !f.Partitioned, f.Partitioned
	then := fernmoor.Date{Time: time.Now().Add(-time.Hour), Witnessed: true}
	for _, peer := range f.Silent {
		if peer.ID < start {
			continue
		}
		if len(outage.Dark) == limit {
			outage.Next = &peer.ID
			break
		}
		outage.Dark = append(outage.Dark, fernmoor.Dark{Gateway: f.Event(fernmoor.EventDown, peer).Gateway, Reason: "silent", Date: then, Seconds: 3600})
	}
	return outage
}

// Picture draws the listing of a watch that has just been opened. The silent were dark before.
func (f *Fake) Picture(request fernmoor.PictureRequest) (fernmoor.Picture, error) {
	if f.Full {
		return fernmoor.Picture{}, errFull
	}
	now := time.Now()
	return f.noteListing(ledger.New(), request.Range, now).Picture(request, now)
}

// Find searches a picture of the whole fleet. One that is Full has none.
func (f *Fake) Find(request fernmoor.FindRequest) (fernmoor.Matches, error) {
	known, now := ledger.New(), time.Now()
	if !f.Full {
		f.noteListing(known, fernmoor.Prefix(0, 0), now)
	}
	return known.Find(request, now)
}

func (f *Fake) noteListing(known *ledger.Ledger, ids fernmoor.Range, now time.Time) *ledger.Watch {
	notes := known.Open([]fernmoor.Range{ids})
	for _, event := range f.listing([]fernmoor.Range{ids}) {
		kinds := map[fernmoor.EventKind]watch.Kind{fernmoor.EventUp: watch.Up, fernmoor.EventStale: watch.Stale, fernmoor.EventSynced: watch.Synced}
		published, _ := profile.Profile(event.Gateway.Profile).Encode()
		notes.Note(watch.Event{
			Kind: kinds[event.Kind], Gateway: wire.Pointer(event.Gateway.Peer), Run: 1, Profile: alike.Of(published), Reason: event.Reason, Partitioned: event.Partitioned,
		}, now)
	}
	notes.Search(func(fernmoor.Range) iter.Seq[fernmoor.ID] {
		var ids []fernmoor.ID
		for _, peer := range f.Silent {
			ids = append(ids, peer.ID)
		}
		return slices.Values(ids)
	}, now)
	return notes
}

// RetireUnless retires nobody.
func (f *Fake) RetireUnless(fernmoor.Range, func() bool) (int, error) { return 0, nil }

// UnretireUnless finds nobody retired.
func (f *Fake) UnretireUnless(fernmoor.Range, func() bool) (int, error) { return 0, nil }

// RetiredPage lists nobody.
func (f *Fake) RetiredPage(fernmoor.ID, int, ...fernmoor.Range) fernmoor.Retirements {
	return fernmoor.Retirements{Retired: []fernmoor.Dark{}}
}
