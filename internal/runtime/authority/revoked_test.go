package authority

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/credential"
)

func listOf(t *testing.T, a *Authority) *Revoked {
	t.Helper()
	list, err := a.Revoked()
	if err != nil || list.Unsaved != nil {
		t.Fatal(list, err)
	}
	return list
}

func TestTheListKeepsWhatWasNotRefusedAndPassesItOn(t *testing.T) {
	old, next := replaced(t)
	listOf(t, old).Add(1, 2)
	listOf(t, old).Add(2, 3)
	listOf(t, old).Refused(2, 3)
	torn := file{revokedFile, []byte("revoked 000000000000004")}
	if err := torn.write(old.dir, os.O_APPEND); err != nil {
		t.Fatal(err)
	}
	listOf(t, old).Add(5)
	listOf(t, next)
	if err := os.RemoveAll(old.dir); err != nil {
		t.Fatal(err)
	}
	if list := listOf(t, next); !list.whole || !slices.Equal(list.numbers(), []credential.Number{1, 2, 5}) {
		t.Errorf("it has %+v", list)
	}
}

func TestASpareOutlastsItsFoldersCutoffThoughTheClockHasGoneBack(t *testing.T) {
	a, _ := replaced(t)
	cutoff := credential.Cutoff{ID: 7, Before: now() + 1000}
	numbers := cutoff.Numbers()
	listOf(t, a).Add(numbers[:]...)
	dir := filepath.Join(t.TempDir(), "spare")
	if err := a.Enroll(t.Context(), Order{ID: 7, Dir: dir}); err != nil {
		t.Fatal(err)
	}
	if spare, err := ReadCredentials(dir); err != nil || spare.Issued < cutoff.Before {
		t.Error(spare, err)
	}
}
