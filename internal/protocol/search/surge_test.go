package search_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A district loses its power, a quarter of the feeders fade, and two districts are then cut off.
func TestAFadeBeforeACutGetsNothingRefused(t *testing.T) {
	t.Parallel()
	const size, feeder, district, askedFor = 300, 10, 50, calmAfter + 5*time.Second
	world, random := sim.NewWorld(sim.Settings{Seed: 1}), rand.New(rand.NewPCG(1, 0))
	for i := range size {
		profile := sim.FieldLink
		if i/feeder%10 == 3 {
			profile.KbitS = 100
		}
		world.Add(skipplus.ID(1000*(i+1)), profile)
	}
	nodes := world.Nodes()
	if err := world.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	var fading []*sim.Node
	for _, i := range random.Perm(size / feeder)[:size/feeder/4] {
		fading = append(fading, nodes[i*feeder:][:feeder]...)
	}
	dead, began := nodes[district:2*district], world.Now()
	living := allBut(nodes, dead...)
	for _, n := range dead {
		n.PowerCut()
	}
	var calls []*sim.Call
	for at := time.Duration(0); at < askedFor; at += 10 * time.Millisecond {
		target := nodes[random.IntN(size)]
		call := sim.LookupCall(target.ID())
		call.Timeout = 10 * time.Second
		if living[random.IntN(len(living))].Ask(began+at, call); slices.Contains(dead, target) {
			calls = append(calls, call)
		}
	}
	world.RunFor(700 * time.Millisecond)
	endFade := world.Degrade(fading, link.Profile{Loss: 1})
	world.RunFor(1200 * time.Millisecond)
	endFade()
	world.RunFor(1100 * time.Millisecond)
	world.Partition(nodes[3*district : 5*district])
	world.RunTo(began + askedFor + 11*time.Second)

	var shown []error
	for _, call := range calls {
		if call.Answer.Outcome == search.NotFound {
			continue
		}
		err := fmt.Errorf("a lookup of the dead after %v is %v", call.Began-began, call.Answer.Outcome)
		if call.Answer.Outcome != search.Retry || call.Began > began+calmAfter {
			t.Fatal(err)
		}
		shown = append(shown, err)
	}
	knownbug.AtMost(t, "r148-fade-before-a-cut-feigns-a-bridge", knownbug.Rate{Most: len(calls) / 3, Of: len(calls)}, shown)
}
