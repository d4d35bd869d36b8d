package store

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

const runsEach = 4

func longProfile(id skipplus.ID) []byte { return bytes.Repeat([]byte{byte(id)}, wire.MaxProfileBytes) }

// restartOften stores runsEach events for each of some gateways.
func (c *chronicler) restartOften(ids []skipplus.ID) *chronicler {
	for run := range uint32(runsEach) {
		for _, id := range ids {
			up := watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: id}, Run: 1 + run, Profile: alike.Of(longProfile(id))}
			c.watch.Note(up, c.now)
		}
	}
	return c.store()
}

// withKeys returns a history as release 0.6.1 could write it, with each profile in only one line.
func withKeys(stored []byte) (keyed []byte) {
	had := map[uint64]bool{}
	for text := range bytes.Lines(stored) {
		e, _ := parseEvent(soundFields(text))
		key := keyOf(e.Profile)
		if had[key] && len(e.Profile) > shortProfile {
			e.Profile, e.Outage = nil, ledger.OutageID{}
			whole := e.line(nil)
			text = endLine(fmt.Appendf(whole[:len(whole)-sumBytes], " %x", key))
		}
		had[key], keyed = true, append(keyed, text...)
	}
	return keyed
}

func (c *chronicler) rewrite(change func([]byte) []byte) {
	c.crash()
	stored, err := os.ReadFile(c.path)
	must(c.t, err)
	must(c.t, os.WriteFile(c.path, change(stored), 0o600))
}

// upsOf counts a gateway's ups, but for its renaming. Those of all must have their profiles.
func (c *chronicler) upsOf(id skipplus.ID) (count int) {
	c.t.Helper()
	for _, e := range c.events(Cursor{}) {
		if string(e.Profile) == renamed {
			continue
		}
		if e.Kind == ledger.KindUp && !bytes.Equal(e.Profile, longProfile(e.IDs.From)) {
			c.t.Errorf("event %v has %d bytes of its profile", e.Cursor, len(e.Profile))
		}
		if e.Kind == ledger.KindUp && e.IDs.From == id {
			count++
		}
	}
	return count
}

const victim, renamed = 0x61, "renamed"

func spoilVictim(stored []byte) []byte {
	return bytes.Replace(stored, []byte(" 6161616161"), []byte(" 6061616161"), 1)
}

// The gateway has been renamed since, so the outage file does not have that profile either.
func TestOneDamagedLineTakesNoProfileFromOthers(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).restartOften(firstIDs(100))
	c.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: victim}, Run: runsEach, Profile: alike.Of([]byte(renamed))}, c.now)
	c.store().rewrite(spoilVictim)
	if left := startChronicler(t, dir, c.now).upsOf(victim); left != runsEach-1 {
		t.Errorf("%d of that gateway's events are left", left)
	}
}

func TestAHistoryWithKeysOpensWholeAndIsWrittenWholeAtItsTrimming(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).restartOften(firstIDs(100))
	c.rewrite(func(stored []byte) []byte { return spoilVictim(withKeys(stored)) })
	c = startChronicler(t, dir, c.now)
	if left := c.upsOf(victim); left != runsEach-1 || c.profiles == nil {
		t.Fatalf("%d of that gateway's events are left, and the file has %d keys", left, len(c.profiles))
	}
	c.kept = 150
	if left := c.store().upsOf(victim); left == 0 || c.headEnd == 0 || c.profiles != nil {
		t.Errorf("%d are left after a trimming up to %d, with %d keys", left, c.headEnd, len(c.profiles))
	}
}
