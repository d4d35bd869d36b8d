package chaos

import (
	"errors"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// denialIn plays a case with so many seeds, and returns the first wrong answer or denial of the living.
func denialIn(script *Script, seeds uint64) error {
	for turn := range seeds {
		if found := script.WithSeed(script.Seed() + turn).Run(Log{}); found.Has(WrongAnswer) || found.Has(ForbiddenDenial) {
			return errors.New(found[0].String())
		}
	}
	return nil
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
		if err := denialIn(script, casesSeeds); err != nil {
			t.Error(err)
		}
	})
}

// In these the bridge cannot carry what is asked of it, so requests are refused.
func TestNobodyIsDeniedBehindAWeakBridge(t *testing.T) {
	const seeds = 3
	eachCase(t, "walled", func(t *testing.T, script *Script) {
		if err := denialIn(script, seeds); err != nil {
			t.Error(err)
		}
	})
}

// These ask only once word of the other fleet can have come.
func TestNobodyIsDeniedWhileFleetsMerge(t *testing.T) {
	eachCase(t, "merging", func(t *testing.T, script *Script) {
		if err := denialIn(script, 4); err != nil {
			t.Error(err)
		}
	})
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
	knownbug.Always(t, "k04-fleets-whose-only-tie-is-blocked", denialIn(readScript(t, "testdata/rare/one-of-two-seeds-is-deaf.txt"), 1))
}

func TestAPairThatARestartMergesWithAFleetIsNotDenied(t *testing.T) {
	knownbug.Sometimes(t, "n-pair-merged-by-a-restart", denialIn(readScript(t, "testdata/rare/pair-merged-by-a-restart.txt"), 1))
	knownbug.Always(t, "n-pair-merged-by-a-restart", denialIn(readScript(t, "testdata/rare/pair-merged-and-looked-up.txt"), 1))
	knownbug.Always(t, "n-pair-merged-by-a-restart", denialIn(readScript(t, "testdata/rare/pair-merged-as-it-is-listed.txt"), 1))
}

func TestAPairWhoseTieJoinsSlowlyBehindABlockIsNotDenied(t *testing.T) {
	knownbug.Always(t, "n-pair-merged-by-a-restart", denialIn(readScript(t, "testdata/rare/tie-joins-slowly.txt"), 1))
}

// Each of these fails on some seeds, and which they are moves with every change to the gateways.
func TestTheHardestCasesKeepThePromises(t *testing.T) {
	for name, c := range map[string]struct {
		bug   string
		seeds uint64
	}{
		"rare/all-who-lodge-die-as-the-way-fades":       {"k03-one-slow-way-left", 10},
		"rare/fade-then-one-lossy-way":                  {"k03-one-slow-way-left", 100},
		"rare/narrow-bridge-among-poor-links":           {"k36-bridge-denies-healthy-gateways", 4},
		"rare/only-tie-is-deaf-and-loses-its-disk":      {"k04-fleets-whose-only-tie-is-blocked", 20},
		"walled/bridge-has-no-neighbor-behind-the-wall": {"k36-bridge-denies-healthy-gateways", 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Sometimes(t, c.bug, denialIn(readScript(t, "testdata/"+name+".txt"), c.seeds))
		})
	}
}

func TestNewcomersWhoseSeedsHaveAllMovedFoundAFleet(t *testing.T) {
	if found := readScript(t, "testdata/rare/newcomers-whose-seeds-have-all-moved.txt").Run(Log{}); len(found) > 0 {
		t.Error(found)
	}
}
