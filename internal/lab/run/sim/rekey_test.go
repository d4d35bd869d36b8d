package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const radioSeeds = 2

// busyRadios returns a certified fleet, and the four of it on 64 kbit/s, which ask for more than that carries for three minutes.
func busyRadios(t *testing.T, seed uint64) (f fleet, radios []*Node) {
	f = fleet{NewWorld(Settings{Seed: seed, Certificates: true}), t}
	for i := range 36 {
		if id, radio := skipplus.ID((i+1)*idSpacing), FieldLink; i%9 == 4 {
			radio.KbitS, radio.DelayMs, radio.JitterMs, radio.QueueMs = 64, 120, 90, [...]float64{200, 2000}[i%2]
			radios = append(radios, f.Add(id, radio))
		} else {
			f.Add(id, FieldLink)
		}
	}
	f.must(f.Converge(f.Nodes()))
	f.RunFor(time.Minute)
	for i := range 3 {
		f.schedule(3*time.Minute, len(radios)/2, radios, *RangeCall(skipplus.Range{From: skipplus.ID(i), To: skipplus.MaxID}))
		f.RunFor(time.Second * 2 / 3)
	}
	return f, radios
}

func lacksKeyOf(other *Node) func(*Node) bool {
	return func(n *Node) bool { return !slices.Contains(keysOf(n), keysOf(other)[0]) }
}

// While its link was full it fetched no revocation, and so got no key.
func TestABusyRadioGetsEachKeyInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(radioSeeds) {
		f, _ := busyRadios(t, seed)
		nodes := f.Nodes()
		calls := f.load(nodes, time.Minute)
		for i, pause := range []time.Duration{5000, 6500, 900} {
			f.RunFor(pause * time.Millisecond)
			nodes[i].Revoke(f.Authority.Revocation(credential.Number(i + 1)))
		}
		if f.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(nodes, lacksKeyOf(nodes[0])) }) {
			t.Errorf("seed %d: %v lacks the key that others seal with", seed, nodes[slices.IndexFunc(nodes, lacksKeyOf(nodes[0]))].ID())
			continue
		}
		f.mustNeverGet(search.NotFound, f.finish(calls))
		f.mustShareOneKey(nodes)
	}
}

func TestABusyRadioThatHasMissedAKeyCatchesUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(radioSeeds) {
		f, radios := busyRadios(t, seed)
		other, heal := f.Nodes()[0], f.Partition(radios[1:2])
		other.Revoke(f.Authority.Revocation(1))
		f.RunFor(time.Minute)
		heal()
		f.RunFor(30 * time.Second)
		if answer := other.Lookup(radios[1].ID()); lacksKeyOf(other)(radios[1]) || answer.Outcome == search.NotFound {
			t.Errorf("seed %d: it has %d keys, and a lookup gives %v", seed, len(keysOf(radios[1])), answer.Outcome)
		}
	}
}

// They sealed with their old key until all of them could have the new one, and meanwhile the rest could not read them.
func TestASiteThatHasMissedAKeyIsFoundAsSoonAsItHasIt(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 36)
	site, other := nodes[10:16], nodes[30]
	heal := f.Partition(site)
	other.Revoke(f.Authority.Revocation(1))
	f.RunFor(time.Minute)
	heal()
	f.mustAll(site, f.Now(), repairLimit, "the key is accepted", func(n *Node) bool { return !lacksKeyOf(other)(n) })
	f.RunFor(4 * time.Second)
	var calls []*Call
	for _, n := range site {
		calls = append(calls, f.schedule(time.Minute, 1, []*Node{other, site[0], site[5]}, *LookupCall(n.ID()))...)
	}
	f.mustAnswer(calls)
	f.mustShareOneKey(nodes)
}
