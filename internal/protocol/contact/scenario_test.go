package contact_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// TestScenarios plays the files in testdata against gateway 10. A pointer is an id, with @ and
// another id if it has that one's address. After each command 50 ms pass, or as long as "for" says.
// The output is each message that was sent, however often, and the tables if they have changed.
//
// The first bits are 20:1010, 30:0000, 40:0001, 50:0011, 60:0111, 80:1000 and 90:1010.
// So once 20 and 30 are neighbors, 10 still wants 40 to 60, and no longer 80 or 90.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		f, tables := newFixture(), ""
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var lines []string
			f.sent = func(to netip.AddrPort, m wire.Message) {
				lines = append(lines, fmt.Sprintf("to %s: %s\n", coretest.Place(to), coretest.Describe(m, "Fragile", "At", "To", "Joined")))
			}
			period := 50 * time.Millisecond
			d.MaybeScanArgs(t, "for", &period)
			f.play(t, d, coretest.Pointers(d))
			f.run(period)
			slices.SortStableFunc(lines, func(a, b string) int { return strings.Compare(strings.Fields(a)[1], strings.Fields(b)[1]) })
			var out strings.Builder
			for i, line := range lines {
				if slices.Index(lines, line) == i {
					out.WriteString(line)
				}
			}
			if now := f.tables(); now != tables {
				tables = now
				out.WriteString(now)
			}
			return out.String()
		})
	})
}

func (f *fixture) tables() string {
	var neighbors []wire.Pointer
	for _, n := range f.Table.Neighbors {
		neighbors = append(neighbors, n.Pointer)
	}
	tables := fmt.Sprintf("neighbors %s, candidates %s", coretest.Names(neighbors), f.Describe())
	if f.Twin.Yielded() {
		tables += ", yielded"
	}
	return tables + "\n"
}

// play does what the gateway's own side or its lower layers would.
func (f *fixture) play(t *testing.T, d *datadriven.TestData, pointers []wire.Pointer) {
	switch d.Cmd {
	case "wait":
	case "joined":
		f.Self.Joined = true
	case "neighbors":
		f.befriend(pointers...)
	case "introduce":
		f.Introduce(pointers)
	case "recall":
		f.Recall(pointers)
	case "seed":
		f.Knocks.SetSeeds([]netip.AddrPort{pointers[0].Address})
	case "plant":
		var planted []contact.Planted
		for _, pointer := range pointers {
			planted = append(planted, contact.Planted{Pointer: pointer})
		}
		f.Plant(planted, true)
	case "evict":
		f.Table.Remove(f.Table.Neighbors.At(pointers[0]), overlay.Silent)
	case "probe":
		var m wire.Sync
		f.Detector.Try(f.Table.Neighbors.At(pointers[0]), &m)
		f.asked[pointers[0].Address] = m.Nonce
	case "stall":
		f.ForgetChallenges()
	default:
		f.receive(t, d, pointers[0], pointers[1:])
	}
}

// receive delivers a message from the first pointer.
func (f *fixture) receive(t *testing.T, d *datadriven.TestData, from wire.Pointer, rest []wire.Pointer) {
	const nonce = base.TryMask + 1
	m := wire.Sync{Joined: d.HasArg("joined"), Knock: d.HasArg("knock"), Wanted: true}
	switch d.Cmd {
	case "echo": // of the last nonce sent to the sender's address, or to that of a second pointer
		m.Echo = f.asked[append(rest, from)[0].Address]
		f.hear(from, m)
	case "call": // a second pointer is the hub that passed this gateway on
		if m.Nonce, m.Relayed = nonce, len(rest) > 0; m.Relayed {
			m.Hub = rest[0].Address
		}
		f.hear(from, m)
	case "view":
		f.showView(from, rest)
	case "refer":
		f.OnRefer(&wire.Refer{Pointers: rest})
	case "hand-off":
		f.Courier.OnHandoff(f.sender(from), &wire.Handoff{To: own, Nonce: nonce, Alive: d.HasArg("alive"), Pointers: rest})
	case "pass-on":
		f.Courier.OnHandoff(f.sender(from), &wire.Handoff{To: own, Hub: from.Address, Pointers: rest})
	case "taken":
		f.Courier.OnTaken(&wire.Taken{Nonce: f.offered[from.Address]})
	case "twin":
		f.Twin.OnTwin(f.sender(from), &wire.Twin{Address: rest[0].Address})
	default:
		d.Fatalf(t, "no such command")
	}
}
