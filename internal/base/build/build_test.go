package build

import (
	"go/version"
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestVersionNeedsNoTag(t *testing.T) {
	commit := []debug.BuildSetting{{Key: "vcs.revision", Value: "abc1234def"}, {Key: "vcs.time", Value: "2027-01-05T10:08:23Z"}}
	for want, settings := range map[string][]debug.BuildSetting{
		release:                               nil,
		release + "+20270105.100823.gabc1234": commit,
		release + "+20270105.100823.gabc1234.dirty": append(commit, debug.BuildSetting{Key: "vcs.modified", Value: "true"}),
	} {
		if got := versionOf(settings); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestChangelogHasNoLaterRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	headings := regexp.MustCompile(`(?m)^## v?(\d+\.\d+\.\d+)`).FindAllSubmatch(changelog, -1)
	if err != nil || len(headings) == 0 {
		t.Fatalf("found no release in the changelog: %v", err)
	}
	for _, heading := range headings {
		// Go's own releases are numbered in the same way.
		if version.Compare("go"+string(heading[1]), "go"+release) > 0 {
			t.Errorf("the changelog has %s, but the source says %s", heading[1], release)
		}
	}
}
