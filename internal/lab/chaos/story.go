package chaos

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/oracle"
	"fernmoor.example/fernmoor/internal/lab/record"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/lab/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// storyteller writes a run as text. It calls the gateways g0, g1, ... in id
// order, and writes a pointer as NAME@SLOT.
type storyteller struct {
	plan *plan
	out  io.Writer
	ids  []skipplus.ID
}

func (s *storyteller) introduce() {
	sc := s.plan.scenario
	s.ids = slices.Sorted(slices.Values(sc.Members(scenario.GroupAll)))
	fmt.Fprintf(s.out, "%s run varying %v, %+v, mischief %+v, cold=%t, quiet from %v\n",
		s.plan.mode, s.plan.varieties, s.plan.settings, s.plan.mischief, sc.Cold, s.plan.quietAt)
	for _, id := range s.ids {
		g := sc.Fleet[slices.IndexFunc(sc.Fleet, func(g scenario.Gateway) bool { return g.ID == id })]
		fmt.Fprintf(s.out, "%s is %v: bits %08b, slot %d, up=%t, %s, %v kbit/s, %d datagrams in %v\n",
			s.name(id), id, oracle.Bits(skipplus.DefaultNetwork, id)>>56, g.Slot, g.Up,
			describeLink(sc.Links[g.Link]), sc.Links[g.Link].KbitPerSecond, sc.BudgetOf(g).Datagrams, sc.BudgetOf(g).Round)
	}
	for _, h := range sc.Pointers {
		fmt.Fprintf(s.out, "%s holds %s\n", s.name(h.Holder), s.pointers(h.Pointer))
	}
}

func (s *storyteller) conclude(player *sim.Player) {
	for _, id := range s.ids {
		if n := player.Node(id); n.Up() {
			s.say(player.Now(), id, "ends with %+v", n.Status())
		}
	}
}

func (s *storyteller) tell(event record.Event) {
	switch e := event.(type) {
	case record.Fault:
		fmt.Fprintf(s.out, "%9.3f FAULT %s\n", e.Begin.Seconds(), s.fault(s.plan.scenario.Faults[e.Index]))
	case record.Join:
		s.say(e.At, e.Gateway, "joined=%t", !e.Withdrawn)
	case record.Neighbor:
		s.say(e.At, e.Gateway, "%s %s", [...]string{"adds", "removes", "evicts"}[e.Change], s.pointers(e.Peer))
	case record.Table:
		s.say(e.At, e.Gateway, "has %s", s.pointers(e.Neighbors...))
	case record.Watched:
		s.watched(e)
	case record.Request:
		s.request(e)
	}
}

func (s *storyteller) watched(e record.Watched) {
	switch e.News {
	case record.Begun:
		for _, r := range s.plan.scenario.Watches[e.Gateway] {
			s.say(e.At, e.Gateway, "watches %s..%s", s.name(r.From), s.name(r.To))
		}
	case record.Synced, record.Stale:
		s.say(e.At, e.Gateway, "watch: %v", e.News)
	default:
		s.say(e.At, e.Gateway, "watch: %v %s", e.News, s.pointers(e.Peer))
	}
}

func (s *storyteller) request(r record.Request) {
	question := "lookup " + s.name(r.Range.From)
	if r.IsRange {
		question = "range " + s.name(r.Range.From) + ".." + s.name(r.Range.To)
	}
	last := r.Attempts[len(r.Attempts)-1]
	outcome := [...]string{"no answer", "retry", "found", "not found", "complete"}[last.Outcome]
	s.say(last.Answered, r.Origin, "%s (attempt %d, sent %.3f): %s %s",
		question, len(r.Attempts), last.Sent.Seconds(), outcome, s.pointers(last.Gateways...))
}

func (s *storyteller) fault(f scenario.Fault) string {
	subject := fmt.Sprintf("%s %s", f.Op, s.name(f.ID))
	switch {
	case f.Op == scenario.OpDegrade:
		return fmt.Sprintf("%s %s by %s", f.Op, s.group(f.Group), describeLink(f.Extra))
	case f.Op.OnGroup():
		return fmt.Sprintf("%s %s %s", f.Op, s.group(f.Group), s.group(f.To))
	case f.Op == scenario.OpStop:
		return fmt.Sprintf("%s clean=%t", subject, f.Clean)
	case f.Op == scenario.OpStart:
		return fmt.Sprintf("%s@%d disk=%s seeds=%v", subject, f.Slot, f.Disk, f.Seeds)
	case f.Op == scenario.OpReaddress:
		return fmt.Sprintf("%s@%d", subject, f.Slot)
	case f.Op == scenario.OpCorrupt && f.Pointers == nil && slices.Contains(s.plan.scrambles, scramble{f.At, f.ID}):
		return "scramble " + s.name(f.ID)
	case f.Replace:
		subject += " replace"
	}
	for _, p := range f.Pointers {
		if subject += " " + s.pointers(p.Pointer); p.WrongBits {
			subject += "(wrong bits)"
		}
	}
	return subject
}

func (s *storyteller) say(at time.Duration, id skipplus.ID, format string, args ...any) {
	fmt.Fprintf(s.out, "%9.3f %s %s\n", at.Seconds(), s.name(id), fmt.Sprintf(format, args...))
}

func (s *storyteller) name(id skipplus.ID) string {
	place, member := slices.BinarySearch(s.ids, id)
	if member {
		return fmt.Sprintf("g%d", place)
	}
	return fmt.Sprintf("%v(<g%d)", id, place)
}

func (s *storyteller) group(group string) string {
	var names []string
	for _, id := range s.plan.scenario.Groups[group] {
		names = append(names, s.name(id))
	}
	if names == nil {
		return group
	}
	return fmt.Sprint(names)
}

func (s *storyteller) pointers(pointers ...scenario.Pointer) string {
	texts := make([]string, len(pointers))
	for i, p := range pointers {
		texts[i] = fmt.Sprintf("%s@%d", s.name(p.ID), p.Slot)
	}
	return strings.Join(texts, " ")
}

func describeLink(l scenario.Link) string {
	return fmt.Sprintf("%v+%v, loss %v, mtu %d", l.Delay, l.Jitter, l.Loss, l.MTU)
}
