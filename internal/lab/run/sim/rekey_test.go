package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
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

// Greetings, and the answers to them, left a radio no room to fetch the revocation.
func TestWeakGatewaysThatMissedAKeyReturnTogether(t *testing.T) {
	t.Parallel()
	deep, thin, lossy, far := FieldLink, FieldLink, FieldLink, FieldLink
	deep.KbitS, deep.QueueMs, thin.KbitS, lossy.Loss, far.DelayMs = 64, 2000, 64, 0.15, 320
	links := []link.Profile{deep, deep, thin, lossy, far, deep, thin, lossy}
	for _, seed := range []uint64{7, 14, 29, 58} {
		f, weak := fleet{NewWorld(Settings{Seed: seed, Certificates: true}), t}, make([]*Node, len(links))
		seeds := []netip.AddrPort{f.Add(idSpacing, FieldLink).Address(), f.Add(2*idSpacing, FieldLink).Address()}
		for i, kind := range rand.New(rand.NewPCG(seed, 1)).Perm(34) {
			if id := skipplus.ID((i + 3) * idSpacing); kind < len(links) {
				weak[kind] = f.Add(id, links[kind])
			} else {
				f.Add(id, FieldLink)
			}
		}
		nodes, faded, off := f.Nodes(), weak[:5], weak[5:]
		f.must(f.warmUp(nodes))
		f.RunFor(10 * time.Second)
		endFade := f.Degrade(faded, link.Profile{Loss: 1})
		for _, n := range off {
			n.PowerCut()
		}
		f.RunFor(5 * time.Second)
		nodes[0].Revoke(f.Authority.Revocation(1))
		f.RunFor(50 * time.Second)
		endFade()
		for _, n := range off {
			n.Start(seeds...)
		}
		f.load(nodes, repairLimit)
		f.load(nodes[1:], repairLimit)
		f.schedule(repairLimit, 2, nodes, *RangeCall(skipplus.WholeLine))
		f.mustAll(weak, f.Now(), 30*time.Second, "the key is accepted", func(n *Node) bool { return !lacksKeyOf(nodes[0])(n) })
		if !f.RunUntil(time.Minute, f.Exact) {
			t.Errorf("seed %d:\n%s", seed, f.Differences())
		}
	}
}
