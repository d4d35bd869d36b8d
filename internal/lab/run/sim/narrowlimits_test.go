package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestALinkThatHasNarrowedWhileIdleAnswersItsFirstCrowd(t *testing.T) {
	f, nodes := convergedFleet(t, 30)
	slow, others := nodes[14], except(nodes, nodes[14])
	setLink(slow, link.Profile{KbitS: 64, QueueMs: 10_000})
	f.RunFor(time.Minute)
	f.schedule(longestRefusal, 200, others, *LookupCall(slow.ID()))
	var vigils []*vigil
	for _, origin := range others {
		vigils = append(vigils, f.insistFrom(origin, slow, LookupCall(slow.ID()), longestRefusal))
		f.RunFor(time.Second / 2)
	}
	if err := f.lateness(vigils); err != nil {
		t.Error(err)
	}
}

func TestAFleetOnTheNarrowestLinksCarriesTheFieldLoad(t *testing.T) {
	const feederSize = 64
	f, nodes := convergedFleet(t, 2*feederSize)
	f.Degrade(nodes, link.Profile{DelayMs: 100, Loss: 0.015, KbitS: 64})
	f.insistOnFieldLoad(15*time.Second, nodes, feederSize)
	knownbug.Always(t, "r067-narrow-fleet-under-field-load", f.lateness(f.insistOnFieldLoad(15*time.Second, nodes, feederSize)))
}
