// Package directorytest gives tests of the ways in something to ask: a fake
// directory whose answers a test dictates, and a small fleet of real gateways.
package directorytest

import (
	"cmp"
	"context"
	"iter"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Fake answers as a gateway would. Set its fields before the first request.
type Fake struct {
	// Unheard are the leaves that the first list of a watch awaits.
	Unheard []fernmoor.ID
	Revoked []fernmoor.Revocation
	// OthersWarn is what far gateways add to a report of health.
	OthersWarn []fernmoor.Group
	// Members are the fleet, in id order.
	Members  []fernmoor.Peer
	Profiles map[fernmoor.ID]fernmoor.Profile
	// Repairing lists stretches about which nothing is sure.
	Repairing []fernmoor.Range
	// Unconfirmed goes with the retry of each range.
	Unconfirmed []fernmoor.Unconfirmed
	// Silent are gateways that have stopped answering, in id order.
	Silent []fernmoor.Peer
	// SilentMs goes with each not-found.
	SilentMs int64
	// Conflict has both addresses of each id that two gateways use.
	Conflict []fernmoor.Peer
	// Marks name members.
	Marks fernmoor.AddressMarks
	// Partitioned marks every not-found and complete page.
	Partitioned bool
	// Changes are passed on by a watch. Full has watches refused.
	Changes chan fernmoor.Event
	Full    bool
	// Stored is the history.
	Stored []fernmoor.StoredEvent
	// Self is what Status returns.
	Self fernmoor.Status
	// Run is that of every member's condition.
	Run uint64

	// Singles and Pages count requests, and Listed the gateways in all pages.
	Singles, Pages, Listed atomic.Int64
}

// FeederID returns the id of a gateway in the layout of NewFake. Both numbers start at 1.
func FeederID(feeder, number int) fernmoor.ID {
	return fernmoor.ID(0x0100+feeder)<<48 | fernmoor.ID(number)
}

// NewFake returns a healthy fleet of feeders 0101…/16, 0102…/16 and so on. The
// gateways have the addresses 10.0.0.1:7470 and up, and the first one answers.
func NewFake(feeders, gatewaysEach int) *Fake {
	fake := &Fake{Profiles: map[fernmoor.ID]fernmoor.Profile{}}
	address := netip.MustParseAddr("10.0.0.0")
	for feeder := 1; feeder <= feeders; feeder++ {
		for number := 1; number <= gatewaysEach; number++ {
			address = address.Next()
			fake.Members = append(fake.Members, fernmoor.Peer{ID: FeederID(feeder, number), Address: netip.AddrPortFrom(address, 7470)})
		}
	}
	fake.Self = fernmoor.Status{
		ID: fake.Members[0].ID, Bits: "8000000000000000", Network: "fernmoor", Version: "1.2.3", Address: fake.Members[0].Address,
		Joined: true, Stable: true, Reach: fernmoor.Reach{Now: len(fake.Members), Before: len(fake.Members)},
		Neighbors: []fernmoor.Neighbor{{Peer: fake.Members[1], Level: 2, RoundTripMs: 80}},
		Budget:    fernmoor.Budget{RoundMs: 100, Datagrams: 32, Peak: 9},
		Warnings:  []fernmoor.Warning{},
		Keys:      []string{"0123abcd"},
	}
	return fake
}

// Remove takes gateways out of the fleet.
func (f *Fake) Remove(ids ...fernmoor.ID) {
	f.Members = slices.DeleteFunc(f.Members, func(p fernmoor.Peer) bool { return slices.Contains(ids, p.ID) })
}

func (f *Fake) search(id fernmoor.ID) (index int, found bool) {
	return slices.BinarySearchFunc(f.Members, id, func(p fernmoor.Peer, id fernmoor.ID) int { return cmp.Compare(p.ID, id) })
}

func (f *Fake) unsure(r fernmoor.Range) error {
	if slices.ContainsFunc(f.Repairing, func(bad fernmoor.Range) bool { return r.From <= bad.To && bad.From <= r.To }) {
		return &fernmoor.RetryError{Reason: string(search.ReasonRepairing), After: time.Second}
	}
	return nil
}

func (f *Fake) caveats(r fernmoor.Range) fernmoor.Caveats {
	within := func(peers []fernmoor.Peer) []fernmoor.Peer {
		return slices.DeleteFunc(slices.Clone(peers), func(p fernmoor.Peer) bool { return !r.Contains(p.ID) })
	}
	return fernmoor.Caveats{Silent: within(f.Silent), Conflict: within(f.Conflict), Partitioned: f.Partitioned && f.unsure(r) == nil}
}

// Silence takes gateways out of the fleet, and remembers them.
func (f *Fake) Silence(ids ...fernmoor.ID) {
	for _, id := range ids {
		i, _ := f.search(id)
		f.Silent = append(f.Silent, f.Members[i])
	}
	f.Remove(ids...)
}

// Clone has a second gateway use a member's id, at 10.9.9.9:7470.
func (f *Fake) Clone(id fernmoor.ID) {
	i, _ := f.search(id)
	f.Conflict = append(f.Conflict, f.Members[i], fernmoor.Peer{ID: id, Address: netip.MustParseAddrPort("10.9.9.9:7470")})
}

// Lookup finds a member in two hops.
func (f *Fake) Lookup(_ context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	f.Singles.Add(1)
	i, found := f.search(id)
	if !found {
		r := fernmoor.Range{From: id, To: id}
		caveats := f.caveats(r)
		caveats.SilentMs = f.SilentMs
		return fernmoor.Found{Caveats: caveats}, cmp.Or(f.unsure(r), fernmoor.ErrNotFound)
	}
	caveats := fernmoor.Caveats{Conflict: f.caveats(fernmoor.Range{From: id, To: id}).Conflict}
	caveats.AddressMarks = f.Marks.MarksWithin(fernmoor.Range{From: id, To: id})
	return fernmoor.Found{Gateway: fernmoor.Record{Peer: f.Members[i], Profile: f.Profiles[id]}, Hops: 2, Caveats: caveats}, caveats.Contested()
}

// Trace is like Lookup, with a path through the second member.
func (f *Fake) Trace(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	found, err := f.Lookup(ctx, id)
	if found.Path = []fernmoor.ID{f.Members[1].ID}; found.Gateway.Address.IsValid() {
		found.Path = append(found.Path, id)
	}
	return found, err
}

// Range lists a page. If the page touches a stretch under repair, it is retry.
func (f *Fake) Range(_ context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	f.Pages.Add(1)
	if limit < 0 || limit > fernmoor.MaxLimit {
		return fernmoor.Page{}, invalid.Errorf("limit %d is not from 1 to %d", limit, fernmoor.MaxLimit)
	}
	page := fernmoor.Page{Gateways: []fernmoor.Peer{}}
	for i, _ := f.search(r.From); i < len(f.Members) && f.Members[i].ID <= r.To; i++ {
		if len(page.Gateways) == cmp.Or(limit, fernmoor.DefaultLimit) {
			page.Next, r.To = &f.Members[i].ID, f.Members[i].ID-1
			break
		}
		page.Gateways = append(page.Gateways, f.Members[i])
	}
	f.Listed.Add(int64(len(page.Gateways)))
	page.Caveats = f.caveats(r)
	page.AddressMarks = f.Marks.MarksWithin(r)
	err := f.unsure(r)
	if err != nil {
		page.Next, page.Unconfirmed = nil, f.Unconfirmed
	}
	return page, err
}

// Records is Range with profiles.
func (f *Fake) Records(ctx context.Context, r fernmoor.Range, limit int, tags ...string) (fernmoor.PageOf[fernmoor.Record], error) {
	page, err := f.Range(ctx, r, limit)
	records := fernmoor.PageOf[fernmoor.Record]{Next: page.Next, Caveats: page.Caveats}
	for _, member := range page.Gateways {
		if profile := f.Profiles[member.ID]; profile.HasTags(tags...) {
			records.Gateways = append(records.Gateways, fernmoor.Record{Peer: member, Profile: profile})
		}
	}
	return records, err
}

// Lookups looks the ids up in turn.
func (f *Fake) Lookups(ctx context.Context, batch fernmoor.Batch) iter.Seq2[fernmoor.Result, error] {
	return func(yield func(fernmoor.Result, error) bool) {
		for _, id := range slices.Compact(slices.Sorted(slices.Values(batch.IDs))) {
			found, err := f.Lookup(ctx, id)
			if !batch.Profiles {
				found.Gateway.Profile = fernmoor.Profile{}
			}
			if !yield(fernmoor.Result{ID: id, Err: err, Gateway: found.Gateway, Caveats: found.Caveats}, nil) {
				return
			}
		}
	}
}

// StatusOf says of every member what Self says.
func (f *Fake) StatusOf(ctx context.Context, id fernmoor.ID) (fernmoor.Condition, error) {
	found, err := f.Lookup(ctx, id)
	return fernmoor.Condition{
		Gateway: found.Gateway, Caveats: found.Caveats, Run: f.Run, Version: f.Self.Version, Joined: f.Self.Joined, Stable: f.Self.Stable,
		Neighbors: len(f.Self.Neighbors), Reach: f.Self.Reach, Warnings: f.Self.Warnings, Keys: f.Self.Keys,
	}, err
}

// Status returns Self.
func (f *Fake) Status() fernmoor.Status { return f.Self }
