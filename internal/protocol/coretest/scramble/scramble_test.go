package scramble

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

type idle struct{}

func (idle) Send(netip.AddrPort, []byte) {}
func (idle) Answer(search.Answer)        {}
func (idle) Notice(base.Event)           {}

func peer(id skipplus.ID) wire.Pointer {
	return wire.Pointer{ID: id, Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}), 7470)}
}

// busyGateway has an entry in each table that scrambling adds none to.
func busyGateway(t *testing.T) *gateway.Gateway {
	g := gateway.New(0, gateway.Config{
		ID: 1, Address: peer(1).Address, Keys: []wire.Key{{1}}, Round: gateway.DefaultRound, Budget: gateway.DefaultBudget,
		Network: skipplus.DefaultNetwork, Credentials: issuer.New("fleet").Enroll(1),
		Host:  &host.Config{},
		Seeds: []netip.AddrPort{peer(3).Address},
	}, idle{})
	g.Plant(0, []contact.Planted{{Pointer: peer(2)}}, false)
	g.Introduce(0, []wire.Pointer{peer(5)})
	g.Inquire(0, gateway.InquiryRequest{Gateway: peer(2), Timeout: gateway.MaxTimeout})
	if err := g.Watch(0, watch.Request{Ranges: []skipplus.Range{skipplus.WholeLine}, Emit: func(watch.Event) {}}); err != nil {
		t.Fatal(err)
	}
	return g
}

// fieldsSeen holds the values that each field has had. One that is spared, or is wiring, has none.
type fieldsSeen map[string]map[string]bool

func (seen fieldsSeen) note(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		seen.note(v.Elem())
	case kind == reflect.Slice, kind == reflect.Array:
		for _, entry := range entriesOf(v) {
			seen.note(entry)
		}
	case kind == reflect.Struct && ofTheCore(v.Type()) && (typeRules[v.Type().String()] == nil || v.Type().Name() == "Self"):
		for field, value := range v.Fields() {
			name := v.Type().String() + "." + field.Name
			if seen[name] == nil {
				seen[name] = map[string]bool{}
			}
			wiring := isWiring(v.Type(), field.Type) && fieldRules[name] == nil
			if spared[name] != "" || wiring {
				continue
			}
			if holdsState(field.Type) {
				seen[name][fmt.Sprint(value)] = true
			}
			if field.Type != reflect.TypeFor[wire.Header]() { // only its counter may change
				seen.note(value)
			}
		}
	}
}

// holdsState is false for a struct that is all wiring.
func holdsState(t reflect.Type) bool {
	return t.Kind() != reflect.Struct || slices.ContainsFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool {
		return spared[t.String()+"."+f.Name] == "" && !isWiring(t, f.Type) && holdsState(f.Type)
	})
}

func TestEveryFieldOfAGatewayIsScrambledOrSparedWithAReason(t *testing.T) {
	seen := fieldsSeen{}
	for seed := range uint64(40) {
		g := busyGateway(t)
		Scrambler{rand.New(rand.NewPCG(seed, 0)), time.Hour, []wire.Pointer{peer(7), peer(8), peer(9)}}.Scramble(g)
		seen.note(reflect.ValueOf(g))
		config := leaf.Config{ID: 1, Credentials: issuer.New("fleet").Enroll(1), Settings: leaf.Settings{Keepalive: time.Minute}}
		l := leaf.New(0, config, idle{})
		Scrambler{rand.New(rand.NewPCG(seed, 0)), time.Hour, []wire.Pointer{peer(7), peer(8), peer(9)}}.Scramble(l)
		seen.note(reflect.ValueOf(l))
	}
	for name, values := range seen {
		if emptyHere := fieldRules[name] != nil && values["[]"]; len(values) == 1 && !emptyHere {
			t.Errorf("%s is always %v", name, values)
		}
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(spared)), slices.Collect(maps.Keys(fieldRules))) {
		if seen[name] == nil {
			t.Errorf("%s has a rule, but a gateway has no such field", name)
		}
	}
}

func TestAQueueGainsLosesSwapsAndDoublesButLinksLoseNothing(t *testing.T) {
	var gained, lost, swapped, doubled bool
	for seed := range uint64(50) {
		s := Scrambler{rand.New(rand.NewPCG(seed, 0)), time.Hour, []wire.Pointer{peer(9)}}
		queue := []skipplus.ID{1, 2, 3}
		s.Scramble(&queue)
		gained, lost = gained || slices.Contains(queue, 9), lost || !slices.Contains(queue, 1)

		kept := []skipplus.ID{1, 2, 3}
		s.disorder(reflect.ValueOf(&kept).Elem())
		swapped, doubled = swapped || len(kept) == 3 && !slices.IsSorted(kept), doubled || len(kept) > 3
		if slices.Sort(kept); !slices.Equal(slices.Compact(kept), []skipplus.ID{1, 2, 3}) {
			t.Fatalf("seed %d leaves %v", seed, kept)
		}
	}
	if !gained || !lost || !swapped || !doubled {
		t.Errorf("gained %v, lost %v, swapped %v, doubled %v", gained, lost, swapped, doubled)
	}
}
