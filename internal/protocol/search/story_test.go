package search_test

import (
	"cmp"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// TestStories follows requests through whole gateways in the simulator. The commands are:
//
//	fleet SIZE               converge gateways with the ids 10, 20, 30 and so on, on links that lose nothing
//	crash ID...              cut their power
//	lookup ORIGIN ID         make a request, and run until it is answered
//	range ORIGIN FIRST LAST
//	wait                     let a minute pass
//	next WORD...             show the next message with these words in this order, and pass over those before it
//	each WORD...             show what all messages with these words say, sorted and each once
//	answer                   show the answer
//
// Gateways that the story is not about go by their roles, so that it holds whichever of them plays the part. With -v, all messages are logged.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{t: t, names: map[skipplus.ID]string{}}
		datadriven.RunTest(t, path, s.run)
	})
}

var storySeed = flag.Uint64("seed", 1, "seed of the stories, which should hold with any")

type story struct {
	t     *testing.T
	world *sim.World
	names map[skipplus.ID]string
	call  *sim.Call
	// lines are the messages from the request to its answer. The story has been told up to the first so many.
	lines []string
	told  int
}

func (s *story) run(t *testing.T, d *datadriven.TestData) string {
	args := coretest.IDs(d)
	matches := func(line string) bool {
		rest, found := strings.NewReplacer(":", " ", ",", " ").Replace(" "+line+" "), true
		for i := 0; i < len(d.CmdArgs) && found; i++ {
			_, rest, found = strings.Cut(" "+rest, " "+d.CmdArgs[i].Key+" ")
		}
		return found
	}
	switch d.Cmd {
	case "fleet":
		s.converge(args[0])
	case "crash":
		for _, id := range args {
			s.node(id).PowerCut()
		}
	case "lookup":
		s.names[args[1]] = "the subject"
		all := s.world.Nodes()
		for _, n := range sim.Expect(all).Neighbors(slices.Index(all, s.node(args[1]))) {
			s.names[n.ID] = "a neighbor"
		}
		s.ask(args[0], sim.LookupCall(args[1]))
	case "range":
		s.ask(args[0], sim.RangeCall(skipplus.Range{From: args[1], To: args[2]}))
	case "wait":
		s.world.RunFor(time.Minute)
	case "next":
		i := slices.IndexFunc(s.lines[s.told:], matches)
		if i < 0 {
			return "none"
		}
		s.told += i + 1
		return s.lines[s.told-1]
	case "each":
		var all []string
		for _, line := range s.lines {
			if _, text, _ := strings.Cut(line, ": "); matches(line) {
				all = append(all, text)
			}
		}
		return cmp.Or(strings.Join(slices.Compact(slices.Sorted(slices.Values(all))), "\n"), "none")
	case "answer":
		a := s.call.Answer
		return fmt.Sprintf("%v, members %d, silent %d", a.Outcome, idsOf(a.Members), idsOf(a.Silent))
	default:
		t.Fatalf("there is no command %q", d.Cmd)
	}
	return ""
}

func idsOf(pointers []wire.Pointer) (ids []skipplus.ID) {
	for _, pointer := range pointers {
		ids = append(ids, pointer.ID)
	}
	return ids
}

func (s *story) node(id skipplus.ID) *sim.Node { return s.world.Nodes()[id/10-1] }

func (s *story) converge(size skipplus.ID) {
	s.world = sim.NewWorld(sim.Settings{Seed: *storySeed})
	link := sim.FieldLink
	link.Loss = 0
	for i := range size {
		s.overhear(s.world.Add(10*(i+1), link))
	}
	if err := s.world.Converge(s.world.Nodes()); err != nil {
		s.t.Fatal(err)
	}
	s.world.RunFor(30 * time.Second)
}

// overhear notes what a gateway sends while a request is under way.
func (s *story) overhear(n *sim.Node) {
	sealer, last := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{sim.FleetKey}), wire.Header{}
	n.OnSend = func(to netip.AddrPort, datagram []byte) {
		header, payload, err := sealer.Open(nil, slices.Clone(datagram))
		if err != nil {
			header, payload, err = sealer.OpenBrief(nil, slices.Clone(datagram), last)
		}
		if err != nil {
			s.t.Fatal(err)
		}
		for last = header; err == nil && len(payload) > 0 && s.call != nil && !s.call.Finished; {
			var m wire.Message
			m, payload, err = new(wire.Decoder).Next(payload)
			if text := s.describe(m); text != "" {
				s.lines = append(s.lines, fmt.Sprintf("%s to %s: %s", s.name(n.ID()), s.name(s.world.Nodes()[s.world.Slot(to)].ID()), text))
			}
		}
	}
}

func (s *story) ask(origin skipplus.ID, call *sim.Call) {
	s.call, s.lines, s.told, s.names[origin], call.Timeout = call, nil, 0, "the origin", timeout
	s.node(origin).Ask(0, call)
	if s.world.Await(call); testing.Verbose() {
		s.t.Log(strings.Join(s.lines, "\n"))
	}
}

func (s *story) name(id skipplus.ID) string {
	if s.names[id] == "" && !s.node(id).Up() {
		return "a dead one"
	}
	return cmp.Or(s.names[id], "another")
}

// describe gives what a message says of the request. It is empty for those of repair, but for the trial of the dead.
func (s *story) describe(message wire.Message) string {
	asked := s.call.Range
	switch m := message.(type) {
	case *wire.Query:
		purpose := [...]string{wire.Locate: "Locate", wire.Call: "Call", wire.Open: "Open", wire.List: "List", wire.Expect: "Expect", wire.Introduce: "Introduce"}[m.Purpose]
		if m.Doubt {
			return fmt.Sprintf("Query %s, in doubt", purpose)
		}
		return "Query " + purpose
	case *wire.Report:
		switch m.Finding {
		case wire.OwnWord:
			return fmt.Sprintf("Report OwnWord, %d runs, alone from %d to %d", m.Living[0].ID, m.Range.From, m.Range.To)
		case wire.Result:
			if m.Range.From < m.Range.To {
				return fmt.Sprintf("Report of a list %d", idsOf(m.Living))
			}
			return fmt.Sprintf("Report Result, %d is absent", m.Range.From)
		case wire.Pending:
			return fmt.Sprintf("Report Pending, %d is being tried", m.Range.From)
		case wire.Expected:
			return fmt.Sprintf("Report Expected, with the dead %d", slices.DeleteFunc(m.Roster, func(id skipplus.ID) bool { return s.node(id).Up() }))
		default:
		}
	case *wire.Seek:
		return "Seek, can you reach my suspect?"
	case *wire.Verdict:
		return fmt.Sprintf("Verdict on %d", m.ID)
	case *wire.Sync:
		if gone := slices.DeleteFunc(slices.Clone(m.Removed), func(id skipplus.ID) bool { return !asked.Contains(id) }); len(gone) > 0 {
			return fmt.Sprintf("Sync, my view drops %d", gone[0])
		}
		if m.Suspected {
			return "Sync, you are suspected"
		}
	}
	return ""
}
