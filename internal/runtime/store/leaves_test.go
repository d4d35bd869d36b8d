package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func leavesFrom(first, count skipplus.ID) leaflist.Saved {
	var leaves []leaflist.Leaf
	for id := first; id < first+count; id++ {
		leaves = append(leaves, leaflist.Leaf{ID: id, Keepalive: time.Minute})
	}
	return leaflist.Listing(nil, leaves)
}

func TestNewLeavesAreSavedWithoutRewritingTheRest(t *testing.T) {
	dir := t.TempDir()
	s := Saver{Folder: openFolder(t, dir), Network: "net", Health: new(Health)}
	save := func(list leaflist.Saved) (large string) {
		t.Helper()
		must(t, s.SaveLeafList(list))
		reader := Saver{Folder: s.Folder, Network: "net", Health: new(Health)}
		got, err := reader.LoadLeafList()
		if err != nil || got.Leaves.Summary() != list.Leaves.Summary() {
			t.Fatalf("saved %+v, and loaded %+v: %v", list.Leaves.Summary(), got.Leaves.Summary(), err)
		}
		names, _ := filepath.Glob(filepath.Join(dir, leavesName+"-*"))
		if len(names) != 1 {
			t.Fatalf("the folder has %v", names)
		}
		return names[0]
	}
	first := save(leavesFrom(1, 1000))
	if save(leavesFrom(1, 1001)) != first || save(leavesFrom(1, 1000+mostNewLeaves)) != first {
		t.Error("a few new leaves had all written again")
	}
	if save(leavesFrom(1, 1001+mostNewLeaves)) == first {
		t.Error("the small file grows without end")
	}
	must(t, os.Remove(save(leavesFrom(1, 1300))))
	save(leavesFrom(1, 1301))
	save(leavesFrom(5000, 3)) // another fleet's
}
