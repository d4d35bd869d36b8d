package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// site is a center, one other gateway that runs, and one that is dark.
type site struct {
	t                 *testing.T
	center, other     *node.Node
	ofCenter, ofOther node.Config
	dark              fernmoor.Range
}

func startSite(t *testing.T, housemates ...fernmoor.ID) *site {
	t.Parallel()
	s := &site{t: t, dark: fernmoor.Range{From: 3, To: 3}}
	s.ofOther = node.Config{ID: 2, DataDir: t.TempDir(), Listen: nodetest.LastingAddress(), Housemates: housemates}
	s.other = nodetest.Start(t, s.ofOther)
	s.ofCenter = node.Config{ID: 1, DataDir: t.TempDir(), Seeds: nodetest.Seeds(s.other), Housemates: housemates}
	s.ofCenter.Picture = []fernmoor.Range{fernmoor.Prefix(0, 0)}
	s.center = nodetest.Start(t, s.ofCenter)
	gone := nodetest.Start(t, node.Config{ID: 3, Seeds: s.ofCenter.Seeds})
	nodetest.AwaitStable(t, []*node.Node{s.center, s.other, gone})
	nodetest.Eventually(t, "the list is complete", func() bool { return s.gateway().Outage().Complete })
	must(t, gone.Close())
	nodetest.Eventually(t, "one is dark", func() bool { return len(s.gateway().Outage().Dark) == 1 })
	return s
}

func (s *site) gateway() *fernmoor.Gateway { return (*fernmoor.Gateway)(s.center) }

func (s *site) mustRetry(wantCount int, wantTaken bool, decide func(fernmoor.Range) (int, error)) {
	s.t.Helper()
	count, err := decide(s.dark)
	retry, isRetry := errors.AsType[*fernmoor.RetryError](err)
	if count != wantCount || !isRetry || retry.Taken != wantTaken {
		s.t.Fatalf("it changed %d, and gave %#v", count, err)
	}
}

func TestAConfirmedRetirementOutlastsTheEmptyingOfItsFolderAndACrashOfAll(t *testing.T) {
	s := startSite(t)
	count, err := s.gateway().Retire(s.dark)
	must(t, errors.Join(err, s.other.Kill(), s.center.Kill(), os.RemoveAll(s.ofCenter.DataDir)))
	s.other, s.center = nodetest.Start(t, s.ofOther), nodetest.Start(t, s.ofCenter)
	nodetest.AwaitStable(t, []*node.Node{s.center, s.other})
	if retired := s.gateway().Retired(); count != 1 || len(retired) != 1 {
		t.Errorf("it retired %d, and has %v", count, retired)
	}
}

func TestACenterThatIsAloneTakesADecisionAndARepeatConfirmsIt(t *testing.T) {
	s := startSite(t)
	must(t, errors.Join(s.other.Close(), s.center.Close()))
	s.center = nodetest.Start(t, s.ofCenter)
	s.mustRetry(1, true, s.gateway().Retire)
	s.mustRetry(0, true, s.gateway().Retire)
	s.other = nodetest.Start(t, s.ofOther)
	nodetest.AwaitStable(t, []*node.Node{s.center, s.other})
	count, err := s.gateway().Retire(s.dark)
	stored, _ := filepath.Glob(filepath.Join(s.ofOther.DataDir, "retirements-*"))
	if count != 0 || err != nil || len(stored) == 0 {
		t.Errorf("it retired %d, and gave %v; the other has %v", count, err, stored)
	}
}

func TestARowOfTheSameProcessConfirmsNothing(t *testing.T) {
	s := startSite(t, 1, 2)
	s.mustRetry(1, true, s.gateway().Retire)
	s.mustRetry(1, true, s.gateway().Unretire)
}

func TestAFleetOfOneProcessConfirmsAlone(t *testing.T) {
	s := startSite(t, 1, 2, 3)
	if count, err := s.gateway().Retire(s.dark); count != 1 || err != nil {
		t.Errorf("it retired %d, and gave %v", count, err)
	}
}

// It has an inventory, so it does list a dark gateway. After the restart its folder is no longer empty.
func TestAnAgentThatHasNeverHadTheRetirementsDecidesNothing(t *testing.T) {
	t.Parallel()
	s := &site{t: t, dark: fernmoor.Range{From: 3, To: 3}}
	s.ofCenter = node.Config{ID: 1, DataDir: t.TempDir(), Seeds: []string{nodetest.LastingAddress()}, Inventory: []fernmoor.ID{1, 3}}
	for range 2 {
		s.center = nodetest.Start(t, s.ofCenter)
		s.mustRetry(0, false, s.gateway().Retire)
		s.mustRetry(0, false, s.gateway().Unretire)
		must(t, s.center.Close())
	}
}
