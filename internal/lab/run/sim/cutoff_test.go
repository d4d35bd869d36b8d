package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// A gateway that has just started has seen none of these certificates, and knows only the cutoff.
func TestACutoffShutsOutEveryEarlierCertificateAndNoLaterOne(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 16)
	stolen, honest := nodes[5], allBut(nodes, nodes[5])
	f.Authority.Now = 1000
	dated, old := f.Authority.Enroll(stolen.ID()), keysOf(nodes[0])
	calls := f.load(honest, time.Minute)
	nodes[0].Revoke(f.Authority.Cutoff(stolen.ID())...)
	f.mustAnswer(calls, stolen)
	f.mustShareOneKey(honest)

	mustBeOut := func(which string) {
		t.Helper()
		f.RunFor(time.Minute)
		if answer := honest[9].Lookup(stolen.ID()); answer.Outcome != search.NotFound {
			t.Errorf("%s gets %+v", which, answer)
		}
		key := keysOf(nodes[0])[0]
		if slices.Contains(keysOf(stolen), key) || slices.Contains(old, key) {
			t.Errorf("%s has the key", which)
		}
	}
	mustBeOut("the one that ran")
	seed := nodes[1]
	seed.PowerCut()
	seed.SetDisk(nil)
	seed.Start(nodes[0].Address())
	f.mustJoin(seed)
	stolen.PowerCut()
	stolen.SetDisk(nil)
	stolen.Install(dated)
	stolen.Start(seed.Address())
	mustBeOut("the one that was dark")

	stolen.PowerCut()
	stolen.Install(f.Authority.Enroll(stolen.ID()))
	stolen.Start(seed.Address())
	f.mustSettle(nodes)
	f.mustFind(honest[9], stolen)
}
