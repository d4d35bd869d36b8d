package store

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var somePeers = []wire.Pointer{
	{ID: 1, Address: netip.MustParseAddrPort("10.0.0.1:7470")},
	{ID: 0xffffffffffffffff, Address: netip.MustParseAddrPort("[fd00::2]:65535")},
	{ID: 0, Address: netip.MustParseAddrPort("10.0.0.3:12345")},
}

func openFolder(t testing.TB, dir string) *Folder {
	t.Helper()
	folder, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = folder.Close() })
	return folder
}

func TestSavedPeersComeBack(t *testing.T) {
	folder := openFolder(t, filepath.Join(t.TempDir(), "new", "folder"))
	if peers, err := folder.Load(); peers.All != nil || err != nil {
		t.Fatalf("a new folder gave %v, %v", peers, err)
	}
	if err := folder.Save(Peers{All: somePeers}); err != nil {
		t.Fatal(err)
	}
	if peers, err := folder.Load(); err != nil || !slices.Equal(peers.All, somePeers) {
		t.Errorf("got %v, %v", peers, err)
	}
}

func TestPeersThatWereHeardComeBackAsSuchUnlessTheFileIsDamaged(t *testing.T) {
	saved := Peers{All: somePeers, Heard: somePeers[:1]}
	content := string(formatPeers(saved))
	if got, err := parsePeers(content); err != nil || !got.Equal(saved) {
		t.Errorf("got %v, %v", got, err)
	}
	if got, _ := parsePeers(strings.Replace(content, "10.0.0.1", "10.0.0.9", 1)); got.Heard != nil {
		t.Errorf("a changed address counts as heard: %v", got)
	}
}

func TestFormatIsStable(t *testing.T) {
	const want = "fernmoor peers 2 5ac936de\n0000000000000001 10.0.0.1:7470\n"
	if got := string(formatPeers(Peers{All: somePeers[:1]})); got != want {
		t.Errorf("got %q", got)
	}
}

func TestFileTornAnywhereGivesItsWholeLines(t *testing.T) {
	content := string(formatPeers(Peers{All: somePeers}))
	for size := range len(content) {
		peers, _ := parsePeers(content[:size])
		if whole := max(0, strings.Count(content[:size], "\n")-1); !slices.Equal(peers.All, somePeers[:whole]) {
			t.Errorf("cut to %d bytes: got %v", size, peers)
		}
	}
}

func TestDamageCostsOnlyItsOwnLines(t *testing.T) {
	damaged := strings.Replace(string(formatPeers(Peers{All: somePeers})), "fernmoor peers", "\x00\x00\xff", 1) + "\x00\x00\x00"
	peers, err := parsePeers(strings.ReplaceAll(damaged, "\n", "\r\n"))
	if err == nil || !slices.Equal(peers.All, somePeers) {
		t.Errorf("got %v, %v", peers, err)
	}
}

func TestFolderHasOneUserAtATime(t *testing.T) {
	dir := t.TempDir()
	first := openFolder(t, dir)
	if _, err := Open(dir); !errors.Is(err, ErrLocked) || !strings.Contains(err.Error(), dir) {
		t.Fatalf("second open: %v", err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	openFolder(t, dir)
}

func TestOpenClearsOnlyUnfinishedSaves(t *testing.T) {
	dir := t.TempDir()
	kept := map[string]bool{".peers8812345": false, ".fleet77": false, "peers": true, ".peers.backup": true, "notes1": true}
	for name := range kept {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	openFolder(t, dir)
	for name, want := range kept {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheFleetsSizeComesBackWholeOrNotAtAll(t *testing.T) {
	dir, memory := t.TempDir(), gateway.FleetMemory{Size: 60123, Hours: 17}
	folder, path := openFolder(t, dir), filepath.Join(dir, fleetName)
	if got, err := folder.LoadFleet(); got != (gateway.FleetMemory{}) || err != nil {
		t.Fatalf("a new folder gave %v, %v", got, err)
	}
	const whole = "fernmoor fleet 2 60123 17 fcb687c3\n"
	err := folder.SaveFleet(memory)
	content, _ := os.ReadFile(path)
	if got, loadErr := folder.LoadFleet(); got != memory || errors.Join(err, loadErr) != nil || string(content) != whole {
		t.Fatalf("got %v from %q: %v, %v", got, content, err, loadErr)
	}
	damaged := []string{"fernmoor fleet 2 5 0\n", "fernmoor fleet 1 -5 0\n", "fernmoor fleet 1 4000000000 0\n", whole + "\x00"}
	for size := range len(whole) {
		damaged = append(damaged, whole[:size])
	}
	for _, content := range damaged {
		_ = os.WriteFile(path, []byte(content), 0o600)
		if got, err := folder.LoadFleet(); got != (gateway.FleetMemory{}) || err == nil {
			t.Errorf("%q gave %v, %v", content, got, err)
		}
	}
}

func TestAnyFlippedBitIsNoticed(t *testing.T) {
	dir := t.TempDir()
	folder := openFolder(t, dir)
	roster := gateway.Roster{Generation: 1}
	roster.Known, _ = roster.Known.With(1, 2, 3)
	if err := errors.Join(folder.Save(Peers{All: somePeers}), folder.SaveFleet(gateway.FleetMemory{Size: 60000}), folder.SaveRuns(1), folder.SaveRate(8000), folder.SaveRoster("net", roster)); err != nil {
		t.Fatal(err)
	}
	for name, sound := range map[string]func() bool{
		peersName:  func() bool { _, err := folder.Load(); return err == nil },
		fleetName:  func() bool { _, err := folder.LoadFleet(); return err == nil },
		rosterName: func() bool { _, err := folder.LoadRoster("net"); return err == nil },
		linkName:   func() bool { return folder.LoadRate() != 0 },
		runsName:   func() bool { return folder.LoadRuns() != 0 },
	} {
		path := filepath.Join(dir, name)
		content, _ := os.ReadFile(path)
		if !sound() {
			t.Fatalf("%s does not open whole", name)
		}
		for bit := range 8 * len(content) {
			flipped := slices.Clone(content)
			flipped[bit/8] ^= 1 << (bit % 8)
			if err := os.WriteFile(path, flipped, 0o600); err != nil || sound() {
				t.Fatalf("%s as %q: %v", name, flipped, err)
			}
		}
	}
}

func FuzzParsePeers(f *testing.F) {
	f.Add(string(formatPeers(Peers{All: somePeers})))
	f.Fuzz(func(t *testing.T, content string) {
		peers, _ := parsePeers(content)
		if again, err := parsePeers(string(formatPeers(peers))); err != nil || !slices.Equal(again.All, peers.All) {
			t.Errorf("%v came back as %v, %v", peers, again, err)
		}
	})
}

func TestASaveNeverWritesIntoTheOldFileOfPeers(t *testing.T) {
	dir := t.TempDir()
	folder, old := openFolder(t, dir), filepath.Join(dir, "old")
	if err := errors.Join(folder.Save(Peers{All: somePeers}), os.Link(filepath.Join(dir, peersName), old), folder.Save(Peers{All: somePeers[:1]})); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(old); err != nil || !slices.Equal(content, formatPeers(Peers{All: somePeers})) {
		t.Errorf("the old file has %q, %v", content, err)
	}
}

func TestAnUnfinishedSaveOfAKeyOrOfRevocationsIsRemoved(t *testing.T) {
	dir := t.TempDir()
	left := []string{"." + groupKeyName + "123", "." + RevocationsName + "-0a1b2c3d456"}
	for _, name := range left {
		put(t, dir, name, "half")
	}
	openFolder(t, dir)
	for _, name := range left {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			t.Errorf("%s is left", name)
		}
	}
}
