package watch

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	ownID = 500
	tick  = 10 * time.Millisecond
)

var feeder = skipplus.Range{From: 10, To: 99}

// rig is one gateway's watcher and publisher. The test plays all the others, and the searches.
type rig struct {
	*Parts
	t         testing.TB
	watcher   Watcher
	publisher Publisher
	caller    Caller

	// running holds the run of each gateway that answers questions. Those in listed are what searches find.
	running map[skipplus.ID]uint32
	listed  []skipplus.ID
	// frozen holds the surroundings of those that have fallen behind.
	frozen map[skipplus.ID]wire.Surroundings
	// deaf: nothing is heard. refusal, if set, ends every search.
	deaf    bool
	refusal search.Reason
	full    bool
	// stalls, if set, picks the searches that are never answered.
	stalls func(search.RangeRequest) bool
	// lose is the share of questions that go unanswered by chance.
	lose float64
	// marked: searches come back marked as partitioned.
	marked bool
	spread wire.Span
	// narrow is what the members say of their links.
	narrow bool
	// capacity is what they offer as callers. Without any, they are of the release before. declining is the one that is too busy.
	capacity  uint8
	declining skipplus.ID
	// lists are those that they have been given to call.
	lists map[uint64][]wire.Pointer

	asked    []search.RangeRequest
	searches int
	searched []string
	sent     []letter
	events   []string
}

type letter struct {
	to      netip.AddrPort
	message wire.Message
}

type noHooks struct{ overlay.Hooks }

func (noHooks) Added(*overlay.Neighbor)                        {}
func (noHooks) Removed(*overlay.Neighbor, overlay.Removal)     {}
func (noHooks) PresumedDead(*overlay.Neighbor, []wire.Pointer) {}

func newPort(self *base.Self, transmit func(netip.AddrPort, []byte)) *session.Port {
	port := session.New(self, coretest.Peer(self.ID).Address, netip.AddrPort{}, []wire.Key{{1}}, transmit)
	port.Use(new(session.Workspace))
	return &port
}

func newRig(t *testing.T, members ...skipplus.ID) *rig {
	return newRigWith(t, base.DefaultBudget, members...)
}

func newRigWith(t testing.TB, budget int, members ...skipplus.ID) *rig {
	r := &rig{t: t, running: map[skipplus.ID]uint32{}, lists: map[uint64][]wire.Pointer{}}
	self := base.NewSelf(time.Hour, ownID, "test", base.DefaultRound, budget, coretest.Scrambler(1, 0), func(base.Event) {})
	self.Joined = true
	far := newPort(&self, nil)
	port := newPort(&self, func(to netip.AddrPort, datagram []byte) {
		from, _ := far.Open(to, datagram, nil)
		for far.HasNext() {
			far.Use(new(session.Workspace)) // so that the message is not used again
			message, _ := far.Next(&from)
			r.sent = append(r.sent, letter{to, message})
		}
	})
	lanes, table := pacer.New(&self, port), overlay.New(&self, noHooks{})
	table.Use(new(overlay.Workspace))
	table.Add(coretest.Peer(ownID+1), self.BitsOf(ownID+1))
	probes := detector.New(&self, port, &lanes, &table)
	r.Parts = &Parts{Self: &self, Port: port, Pacer: &lanes, Table: &table, Detector: &probes, Tenure: new(tenure.New(tenure.Parts{Self: &self, Port: port, Pacer: &lanes, Table: &table, Detector: &probes})), Merge: new(merge.Merge), Searcher: r}
	r.Partitioned = func() bool { return false }
	r.Expected = func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values([]skipplus.ID{}) }
	r.MarksAt = func(netip.AddrPort) wire.AddressMarks { return wire.AddressMarks{} }
	r.Healing, r.CutOff, r.RosterIsWhole = r.Partitioned, r.Partitioned, r.Partitioned
	r.watcher, r.publisher = NewWatcher(r.Parts), NewPublisher(r.Parts, []byte("profile"))
	r.caller = NewCaller(&r.watcher)
	r.start(members...)
	return r
}

func (r *rig) start(ids ...skipplus.ID) {
	for _, id := range ids {
		r.running[id]++
	}
	r.listed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.listed, ids))))
}

func (r *rig) stop(ids ...skipplus.ID) {
	for _, id := range ids {
		delete(r.running, id)
	}
	r.listed = slices.DeleteFunc(r.listed, func(id skipplus.ID) bool { return slices.Contains(ids, id) })
}

func (r *rig) Lookup(request search.LookupRequest) {
	r.asked = append(r.asked, search.RangeRequest{Tag: request.Tag, Range: skipplus.Only(request.ID)})
}

func (r *rig) Range(request search.RangeRequest) { r.asked = append(r.asked, request) }

func (r *rig) Cancel(_ search.Owner, chosen func(tag uint64) bool) {
	r.asked = slices.DeleteFunc(r.asked, func(request search.RangeRequest) bool { return chosen(request.Tag) })
}

func (r *rig) answerSearch(request search.RangeRequest) {
	answer := search.Answer{Tag: request.Tag, Outcome: search.Complete, Partitioned: r.marked}
	for _, id := range r.listed {
		if request.Range.Contains(id) && (request.Limit == 0 || len(answer.Members) < request.Limit) {
			answer.Members = append(answer.Members, coretest.Peer(id))
		} else if request.Range.Contains(id) && !answer.More {
			answer.More, answer.Next = true, id
		}
	}
	r.searches, r.searched = r.searches+1, append(r.searched, fmt.Sprintf("%d-%d", request.Range.From, request.Range.To))
	switch {
	case r.refusal != "":
		answer = search.Answer{Tag: request.Tag, Reason: r.refusal}
	case request.Limit == 0 && len(answer.Members) > 0:
		answer = search.Answer{Tag: request.Tag, Outcome: search.Found, Gateway: answer.Members[0]}
	}
	r.watcher.OnAnswer(answer)
}

func bootOf(id skipplus.ID, run uint32) uint64 { return uint64(id)<<8 | uint64(run) }

func (r *rig) sender(id skipplus.ID) *session.Sender {
	return &session.Sender{Pointer: coretest.Peer(id), Boot: bootOf(id, r.running[id])}
}

// surroundings is what a listed gateway sees.
func (r *rig) surroundings(id skipplus.ID) (surroundings wire.Surroundings) {
	if old, ok := r.frozen[id]; ok {
		return old
	}
	i, _ := slices.BinarySearch(r.listed, id)
	for _, side := range base.BothSides {
		if j := i + side.Step(); j >= 0 && j < len(r.listed) {
			next := r.sender(r.listed[j])
			surroundings.Sides[side] = wire.Adjacent{Pointer: next.Pointer, Mark: uint16(next.Boot)}
		}
		surroundings.Sides[side].Vouched = true
	}
	return surroundings
}

func (r *rig) news(from skipplus.ID) {
	r.tell(from, r.surroundings(from))
}

func (r *rig) tell(from skipplus.ID, seen wire.Surroundings) {
	r.watcher.OnUpdate(&wire.Update{From: from, Surroundings: seen, Narrow: r.narrow})
}

// run lets time pass, and returns what was sent meanwhile.
func (r *rig) run(period base.Time) []letter {
	r.sent = nil
	for end := r.Self.Now + period; r.Self.Now < end; {
		if r.Self.Now += tick; !r.deaf {
			r.watcher.Heard(r.Self.ID + 1)
		}
		if r.Self.Now%(8*time.Second) == 0 {
			r.watcher.Audit()
			r.publisher.Audit()
			r.caller.Audit()
		}
		asked, before := r.asked, len(r.sent)
		r.asked = nil
		r.watcher.Advance()
		r.publisher.Advance()
		r.caller.Advance()
		r.Pacer.Drain(pacer.Notices, pacer.Lookups)
		r.Pacer.Drain(pacer.Queries, pacer.Lookups)
		for _, l := range r.sent[before:] {
			r.answerQuestion(l)
		}
		for _, request := range asked {
			if r.stalls == nil || !r.stalls(request) {
				r.answerSearch(request)
			}
		}
	}
	return r.sent
}

func idAt(address netip.AddrPort) skipplus.ID {
	ip := address.Addr().As4()
	return skipplus.ID(ip[2])<<8 | skipplus.ID(ip[3])
}

func (r *rig) answerQuestion(l letter) {
	id := idAt(l.to)
	if question, ok := l.message.(*wire.Subscribe); ok && r.running[id] != 0 && !r.deaf && (r.lose == 0 || r.Self.Random.Float64() >= r.lose) {
		word := &wire.Update{From: id, Boot: r.sender(id).Boot, Nonce: question.Nonce, At: question.At, Run: r.running[id], Full: r.full, Spread: r.spread, Narrow: r.narrow, Capacity: r.capacity}
		if slices.Contains(r.listed, id) {
			word.Surroundings = r.surroundings(id)
		}
		r.watcher.OnUpdate(word)
		r.caller.OnUpdate(word)
	}
	if question, ok := l.message.(*wire.RollCall); ok && r.running[id] != 0 && !r.deaf {
		r.watcher.OnRoll(r.callRoll(id, question))
	}
}

// callRoll plays a caller.
func (r *rig) callRoll(id skipplus.ID, question *wire.RollCall) *wire.Roll {
	roll := &wire.Roll{Nonce: question.Nonce, Outcome: wire.RollDiffers}
	if len(question.Callees) > 0 {
		r.lists[question.Key] = question.Callees
	}
	for _, callee := range r.lists[question.Key] {
		seen := r.surroundings(callee.ID)
		roll.Digests = append(roll.Digests, min(r.running[callee.ID], 1)*digestOf(callee, r.sender(callee.ID).Boot, hashOf(&seen)))
	}
	switch {
	case id == r.declining:
		roll.Outcome, roll.Digests = wire.RollDeclined, nil
	case roll.Digests == nil:
		roll.Outcome = wire.RollUnknown
	case sumOf(roll.Digests) == question.Sum:
		roll.Outcome, roll.Digests = wire.RollAgrees, nil
	}
	return roll
}

func (r *rig) watch(tag uint64, ranges ...skipplus.Range) error {
	return r.watcher.Open(Request{Tag: tag, Ranges: ranges, Emit: func(e Event) {
		text := [...]string{"up", "suspect", "down", "synced", "stale"}[e.Kind]
		if e.Run != 0 {
			text = fmt.Sprintf("%s %d.%d", text, e.Gateway.ID, e.Run)
		}
		if e.Partitioned {
			text += " marked"
		}
		r.events = append(r.events, strings.TrimSpace(text+" "+e.Reason))
	}})
}

// expect wants just these events within a time.
func (r *rig) expect(period base.Time, want ...string) {
	r.t.Helper()
	if r.run(period); !slices.Equal(r.events, want) {
		r.t.Fatalf("got %q, want %q", r.events, want)
	}
	r.events = nil
}

// expectInAnyOrder is expect for events whose order is luck. They are given sorted.
func (r *rig) expectInAnyOrder(period base.Time, want ...string) {
	r.t.Helper()
	r.run(period)
	slices.Sort(r.events)
	r.expect(0, want...)
}

// synced returns a rig that watches members 20, 30 and 40, between flanks 5 and 200.
func synced(t *testing.T) *rig {
	t.Helper()
	r := newRig(t, 1, 5, 20, 30, 40, 200, 300)
	if err := r.watch(1, feeder); err != nil {
		t.Fatal(err)
	}
	r.expect(time.Second, "up 20.1", "up 30.1", "up 40.1", "synced")
	return r
}

func goodbyeOf(from *session.Sender) *wire.Goodbye {
	return &wire.Goodbye{ID: from.ID, Boot: from.Boot}
}
