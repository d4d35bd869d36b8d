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
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// The narrowest link's queue holds profilesQueued of the longest, and it carries one in profileTakes.
const profilesQueued, profileTakes = 4, 40 * time.Millisecond

// listing turns the core's answers about a range into lines, one page after another.
type listing struct {
	node     *node.Node
	profiles bool
	// take is given each line until it returns false, and then the reader has left.
	take func(Line) bool
	left bool
	// caveats are those of all pages so far.
	caveats Caveats
	// told has the gateways of the page under way.
	told map[ID]told

	inbox *node.Inbox
	// A word has no profile on a narrow link. Those members are looked up, the lowest first.
	undescribed []ID
	describing  map[uint64]ID
	// window is how many are looked up at once.
	window int
	// members are those of the last page, if its list was complete.
	members []wire.Pointer
	// throttled: their profiles had most of its time, on a narrow link.
	throttled bool
}

// told is the last line about a gateway.
type told struct {
	state     State
	peer      Peer
	contested bool
	// lookedUp: its own lookup has the last word.
	lookedUp bool
}

func (g *Gateway) newListing(profiles bool, take func(Line) bool) *listing {
	return &listing{node: g.node(), profiles: profiles, take: take, told: map[ID]told{}, inbox: node.NewInbox(), describing: map[uint64]ID{}}
}

// page tells of the first page of a range, and returns where the next starts. Some lines may be about that one.
func (l *listing) page(ctx context.Context, r Range, limit int) (next *ID, err error) {
	l.members = nil
	if err := ended(ctx); err != nil {
		return nil, err
	}
	// Beyond a feeder's, lookups would take the budget from the list itself.
	began, feeder := time.Now(), l.node.Expected(r, min(limit, largestFeeder+1)) <= largestFeeder
	tag := l.node.Range(search.RangeRequest{
		Range: r, Limit: limit, Timeout: timeoutOf(ctx), MaxAge: directory.MaxAgeOf(ctx), Detailed: l.profiles, Streamed: true,
	}, l.inbox.Put)
	for listed := false; !listed || len(l.describing) > 0; {
		for _, answer := range l.inbox.Take(deadline.Canceled(ctx)) { // The core answers in time.
			if l.openWindow(answer, time.Since(began)); answer.Tag != tag {
				err = cmp.Or(err, l.hearLookup(answer))
			} else if l.hear(answer); answer.Outcome != search.Partial {
				listed, err = true, cmp.Or(errorOf(answer), err)
				next, l.throttled = l.conclude(answer, r), answer.Details == nil && time.Since(began) < timeoutOf(ctx)
			}
		}
		if l.left || errors.Is(ctx.Err(), context.Canceled) {
			l.node.Cancel(append(slices.Collect(maps.Keys(l.describing)), tag)...)
			return nil, context.Canceled
		}
		if feeder || l.members != nil {
			l.describe(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(l.told, func(id ID, _ told) bool { return next == nil || id < *next })
	return next, nil
}

// hear tells what an answer about the range has that is new.
func (l *listing) hear(answer search.Answer) {
	marks := marksOf(answer)
	for i, member := range answer.Members {
		line := Line{State: StateUp, Gateway: Record{Peer: Peer(member)}}
		line.AddressMarks = marks.MarksWithin(Range{From: member.ID, To: member.ID})
		if pair := slices.Index(answer.Conflict, member); pair >= 0 {
			line.Conflict = appendPeers(nil, answer.Conflict[pair:pair+2])
		}
		switch was := l.told[member.ID]; {
		case was.lookedUp:
		case !l.profiles:
			l.tell(line)
		case i < len(answer.Details) && answer.Details[i].Given:
			line.Gateway.Profile = Profile(profile.Decode(answer.Details[i].Profile))
			l.tell(line)
		case was.lacks(line):
			was.lookedUp = true
			l.told[member.ID], l.undescribed = was, append(l.undescribed, member.ID)
		}
	}
	l.tellUnheard(StateWaiting, answer.Waiting, answer.Partitioned)
	l.tellUnheard(StateDown, answer.Silent, answer.Partitioned)
}

func (l *listing) tellUnheard(state State, gateways []wire.Pointer, partitioned bool) {
	for _, gateway := range gateways {
		if was := l.told[gateway.ID]; !was.lookedUp {
			gateway.Address = cmp.Or(gateway.Address, was.peer.Address)
			l.tell(Line{State: state, Gateway: Record{Peer: Peer(gateway)}, Caveats: Caveats{Partitioned: partitioned}})
		}
	}
}

// conclude denies all that have been named and that a complete page leaves out. It returns where the next page starts.
func (l *listing) conclude(answer search.Answer, page Range) (next *ID) {
	if answer.Outcome != search.Complete {
		l.caveats.Unconfirmed = unconfirmedOf(answer)
		return nil
	}
	if l.members = answer.Members; answer.More {
		next, page.To = &answer.Next, answer.Next-1
	}
	var absent []wire.Pointer
	for _, id := range slices.Sorted(maps.Keys(l.told)) {
		_, listed := slices.BinarySearchFunc(answer.Members, id, func(p wire.Pointer, id ID) int { return cmp.Compare(p.ID, id) })
		if !listed && page.Contains(id) {
			absent = append(absent, wire.Pointer{ID: id})
		}
	}
	l.tellUnheard(StateDown, absent, answer.Partitioned)
	l.caveats.Partitioned = l.caveats.Partitioned || answer.Partitioned
	return next
}

// lacks reports whether a line has news.
func (t told) lacks(line Line) bool {
	return t.state != line.State || line.State == StateUp && (t.peer != line.Gateway.Peer || !t.contested && len(line.Conflict) > 0)
}

func (l *listing) tell(line Line) {
	if was := l.told[line.Gateway.ID]; was.lacks(line) && !l.left {
		l.told[line.Gateway.ID] = told{line.State, line.Gateway.Peer, len(line.Conflict) > 0, was.lookedUp}
		l.caveats.Conflict = append(l.caveats.Conflict, line.Conflict...)
		l.caveats.Partitioned = l.caveats.Partitioned || line.Partitioned
		l.left = !l.take(line)
	}
}

// firstUndescribed returns the first member that has had no line, if the page may end there.
// A feeder may only if the link could not carry its profiles in the time, however often it were asked.
func (l *listing) firstUndescribed() *ID {
	i := slices.IndexFunc(l.members, func(p wire.Pointer) bool { return l.told[p.ID].state != StateUp })
	if i < 1 || len(l.members) <= largestFeeder && !l.throttled {
		return nil
	}
	return &l.members[i].ID
}

// openWindow goes by the first word. If that shows a narrow link, the window is what the link holds in the time that it took.
func (l *listing) openWindow(answer search.Answer, took time.Duration) {
	if l.window == 0 && len(answer.Members) > 0 {
		if l.window = largestFeeder; answer.Details == nil {
			l.window = min(profilesQueued+int(took/profileTakes), largestFeeder)
		}
	}
}

func (l *listing) describe(ctx context.Context) {
	slices.Sort(l.undescribed)
	for ; len(l.undescribed) > 0 && len(l.describing) < l.window; l.undescribed = l.undescribed[1:] {
		id := l.undescribed[0]
		request := search.LookupRequest{ID: id, Timeout: timeoutOf(ctx), MaxAge: directory.MaxAgeOf(ctx)}
		l.describing[l.node.Lookup(request, l.inbox.Put)] = id
	}
}

func (l *listing) hearLookup(answer search.Answer) error {
	id, found := l.describing[answer.Tag], foundOf(answer)
	switch delete(l.describing, answer.Tag); answer.Outcome {
	case search.Found:
		l.tell(Line{State: StateUp, Gateway: found.Gateway, Caveats: Caveats{Conflict: found.Conflict, AddressMarks: found.AddressMarks}})
	case search.NotFound:
		l.tell(Line{State: StateDown, Gateway: Record{Peer: Peer{ID: id}}, Caveats: Caveats{Partitioned: found.Partitioned}})
	default:
		return errorOf(answer)
	}
	return nil
}
