package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// only returns the first finding of one kind, and fails the test for those of any other, unless they are borne.
func only(t *testing.T, found Findings, kind Kind, borne ...Kind) (shown error) {
	t.Helper()
	for _, f := range found {
		if f.Kind == kind {
			shown = cmp.Or(shown, errors.New(f.String()))
		} else if !slices.Contains(borne, f.Kind) {
			t.Error(f)
		}
	}
	return shown
}

// denialsIn plays a case with so many seeds, and returns a denial of the living for each that has one.
// Such cases overload a link, so they may refuse requests and leave watches stale. Anything else fails the test.
func denialsIn(t *testing.T, script *Script, seeds uint64) (denials []error) {
	t.Helper()
	for turn := range seeds {
		if err := only(t, script.WithSeed(script.Seed()+turn).Run(Log{}), ForbiddenDenial, Refusal, StaleWatch); err != nil {
			denials = append(denials, fmt.Errorf("with its seed plus %d: %w", turn, err))
		}
	}
	return denials
}

func denialIn(t *testing.T, script *Script, seeds uint64) error {
	t.Helper()
	return errors.Join(denialsIn(t, script, seeds)...)
}

func eachCase(t *testing.T, folder string, test func(*testing.T, *Script)) {
	paths, _ := filepath.Glob(filepath.Join("testdata", folder, "*.txt"))
	if len(paths) == 0 {
		t.Fatalf("no case in %s", folder)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, readScript(t, path))
		})
	}
}

// These ask more than some link carries, so requests are refused.
func TestNobodyIsDeniedOnAFullLink(t *testing.T) {
	eachCase(t, "overloaded", func(t *testing.T, script *Script) {
		if err := denialIn(t, script, casesSeeds); err != nil {
			t.Error(err)
		}
	})
}

// In these the bridge cannot carry what is asked of it, so requests are refused.
func TestNobodyIsDeniedBehindAWeakBridge(t *testing.T) {
	const seeds = 3
	eachCase(t, "walled", func(t *testing.T, script *Script) {
		if err := denialIn(t, script, seeds); err != nil {
			t.Error(err)
		}
	})
}

// These ask only once word of the other fleet can have come.
func TestNobodyIsDeniedWhileFleetsMerge(t *testing.T) {
	eachCase(t, "merging", func(t *testing.T, script *Script) {
		if err := denialIn(t, script, 4); err != nil {
			t.Error(err)
		}
	})
}

// One replay in forty loses the tie's first datagram, or its seed's word to the origin.
func TestOneLostDatagramHidesNoMerge(t *testing.T) {
	t.Parallel()
	if err := denialIn(t, readScript(t, "testdata/merging/both-fleets-list-one-gateway.txt"), 60); err != nil {
		t.Error(err)
	}
}

// In these the deniers receive just what they would if the others were off. The one gateway that knows better is heard by nobody.
func TestFleetsWhoseOnlyTieIsMuteAreJudgedApart(t *testing.T) {
	eachCase(t, "unseen", func(t *testing.T, script *Script) {
		if found := script.Run(Log{}); len(found) > 0 {
			t.Error(found)
		}
	})
}

func TestFleetsWhoseOnlyTieIsBlockedDoNotDenyEachOther(t *testing.T) {
	knownbug.Always(t, "k04-fleets-whose-only-tie-is-blocked", denialIn(t, readScript(t, "testdata/rare/one-of-two-seeds-is-deaf.txt"), 1))
}

func TestAPairThatARestartMergesWithAFleetIsNotDenied(t *testing.T) {
	knownbug.Always(t, "n-pair-merged-by-a-restart", denialIn(t, readScript(t, "testdata/rare/pair-merged-and-looked-up.txt"), 1))
	knownbug.Always(t, "n-pair-merged-by-a-restart", denialIn(t, readScript(t, "testdata/rare/pair-merged-as-it-is-listed.txt"), 1))
}

func TestAPairWhoseTieJoinsSlowlyBehindABlockIsNotDenied(t *testing.T) {
	if err := denialIn(t, readScript(t, "testdata/rare/tie-joins-slowly.txt"), 20); err != nil {
		t.Error(err)
	}
}

func TestNobodyIsDeniedWhenAllWhoLodgeDieAsTheWayFades(t *testing.T) {
	t.Parallel()
	const seeds = 10
	denials := denialsIn(t, readScript(t, "testdata/rare/all-who-lodge-die-as-the-way-fades.txt"), seeds)
	knownbug.AtMost(t, "k03-one-slow-way-left", knownbug.Rate{Most: 1, Of: seeds}, denials)
}

func TestTwoFaultsOfTheOnlyWaySeldomGetItsGatewayDenied(t *testing.T) {
	t.Parallel()
	const seeds = 100
	denials := denialsIn(t, readScript(t, "testdata/rare/fade-then-one-lossy-way.txt"), seeds)
	knownbug.AtMost(t, "n-two-faults-of-the-only-way", knownbug.Rate{Most: 2, Of: seeds}, denials)
}

// Each of these fails on some seeds, and which they are moves with every change to the gateways.
func TestTheHardestCasesKeepThePromises(t *testing.T) {
	for name, c := range map[string]struct {
		bug   string
		seeds int
		most  int
	}{
		"rare/narrow-bridge-among-poor-links":           {"k36-bridge-denies-healthy-gateways", 12, 3},
		"rare/weak-tie-is-proved-too-late":              {"n-weak-pair-is-proved-too-late", 2, 1},
		"rare/weak-tie-denies-long-into-its-block":      {"n-weak-pair-is-proved-too-late", 2, 1},
		"rare/pair-is-blocked-one-way":                  {"n-weak-pair-is-proved-too-late", 4, 1},
		"rare/narrow-pair-among-narrow-links":           {"n-weak-pair-is-proved-too-late", 6, 2},
		"rare/district-is-missed-late-by-strangers":     {"n-weak-pair-is-proved-too-late", 8, 2},
		"rare/pair-among-slow-links":                    {"n-weak-pair-is-proved-too-late", 4, 1},
		"rare/every-witness-of-a-block-is-weak":         {"n-weak-pair-is-proved-too-late", 4, 2},
		"rare/pair-in-a-jammed-fleet":                   {"n-weak-pair-is-proved-too-late", 4, 3},
		"rare/pair-with-a-small-budget":                 {"k36-bridge-denies-healthy-gateways", 6, 4},
		"rare/district-grows-around-two-deaf-ones":      {"k36-bridge-denies-healthy-gateways", 6, 4},
		"rare/only-tie-is-deaf-and-loses-its-disk":      {"k04-fleets-whose-only-tie-is-blocked", 20, 6},
		"rare/pair-merged-by-a-restart":                 {"n-pair-merged-by-a-restart", 8, 3},
		"walled/bridge-has-no-neighbor-behind-the-wall": {"k36-bridge-denies-healthy-gateways", 12, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			denials := denialsIn(t, readScript(t, "testdata/"+name+".txt"), uint64(c.seeds))
			knownbug.AtMost(t, c.bug, knownbug.Rate{Most: c.most, Of: c.seeds}, denials)
		})
	}
}

func TestNewcomersWhoseSeedsHaveAllMovedFoundAFleet(t *testing.T) {
	if found := readScript(t, "testdata/rare/newcomers-whose-seeds-have-all-moved.txt").Run(Log{}); len(found) > 0 {
		t.Error(found)
	}
}
