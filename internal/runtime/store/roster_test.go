package store

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// firstRoster is a file of format 1, less its checksum. Every later release must read it.
const firstRoster = "fernmoor roster 1 west grid\n\x03\x90\x1c\x02\x05\xa7\x02\x07"

func withChecksum(content string) []byte {
	return binary.BigEndian.AppendUint32([]byte(content), crc32.ChecksumIEEE([]byte(content)))
}

func rosterOf(generation uint64, age time.Duration, renewed, others []skipplus.ID) gateway.Roster {
	r := gateway.Roster{Generation: generation, Age: age}
	r.Renewed, _ = r.Renewed.With(renewed...)
	r.Known, _ = r.Renewed.With(others...)
	return r
}

func TestRosterFormat1(t *testing.T) {
	want := rosterOf(3, time.Hour, []skipplus.ID{5, 300}, []skipplus.ID{7})
	if got, err := parseRoster("west grid", withChecksum(firstRoster)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, %v", got, err)
	}
	if got := formatRoster("west grid", want); !slices.Equal(got, withChecksum(firstRoster)) {
		t.Errorf("wrote %q", got)
	}
}

func TestAFleetsRosterComesBackWholeFromASmallFile(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	lists := [2][]skipplus.ID{{0}}
	for i := range skipplus.ID(60000) {
		list := &lists[random.IntN(20)/19]
		*list = append(*list, (1+i/40)<<40|i%40)
	}
	want := rosterOf(1<<40, 90*time.Second, lists[0], append(lists[1], skipplus.MaxID))
	folder, _ := OpenUnlocked(dir)
	if got, err := folder.LoadRoster("grid"); err != nil || got.Known.Len() > 0 {
		t.Fatalf("an empty folder gave %d ids, %v", got.Known.Len(), err)
	}
	if err := folder.SaveRoster("grid", want); err != nil {
		t.Fatal(err)
	}
	if got, err := folder.LoadRoster("grid"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d ids of %d, %v", got.Known.Len(), want.Known.Len(), err)
	}
	if content, _ := os.ReadFile(filepath.Join(dir, "roster")); len(content) > 2*60000 {
		t.Errorf("the file has %d bytes", len(content))
	}
}

func TestADamagedOrForeignRosterGivesNothing(t *testing.T) {
	whole := withChecksum(firstRoster)
	files := [][]byte{
		withChecksum(strings.Replace(firstRoster, "roster 1", "roster 2", 1)),
		withChecksum(strings.Replace(firstRoster, "west grid", "west grid 2", 1)),
		withChecksum(strings.Replace(firstRoster, "\x02\x05", "\x04\x05", 1)),
		withChecksum(firstRoster + "\x80"),
		withChecksum("fernmoor roster 1 west grid\n"),
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 4
		files = append(files, whole[:i], flipped)
	}
	dir := t.TempDir()
	folder, _ := OpenUnlocked(dir)
	for _, content := range files {
		_ = os.WriteFile(filepath.Join(dir, "roster"), content, 0o600)
		if got, err := folder.LoadRoster("west grid"); err == nil || !reflect.DeepEqual(got, gateway.Roster{}) {
			t.Errorf("%q gave %+v, %v", content, got, err)
		}
	}
}

func TestASampleHasTheLastIDOfEachEqualPart(t *testing.T) {
	for _, size := range []int{0, 1, 31, 32, 33, 1000} {
		var roster gateway.Roster
		want := Sample{size: size}
		for place := range size {
			roster.Known, _ = roster.Known.With(skipplus.ID(place + 1))
			want.ids[place*want.taken()/size] = skipplus.ID(place + 1)
		}
		if got := SampleOf(roster); got != want {
			t.Errorf("of %d ids: got %v, want %v", size, got, want)
		}
	}
}
