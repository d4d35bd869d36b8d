package keyring_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestCutoffsEndJustTheEarlierCertificatesOfTheirIDs(t *testing.T) {
	const fleet, mostSeconds = 60_000, 1000
	random := rand.New(rand.NewPCG(1, 2))
	last, entries := map[skipplus.ID]credential.Second{}, [2][]register.Entry{}
	for range 16_000 {
		cutoff := credential.Cutoff{ID: skipplus.ID(random.IntN(fleet)), Before: credential.Second(random.IntN(mostSeconds))}
		last[cutoff.ID] = max(last[cutoff.ID], cutoff.Before)
		for _, number := range cutoff.Numbers() {
			i := random.IntN(2) // Either may have been set aside.
			entries[i] = append(entries[i], register.Entry{Key: skipplus.ID(number), Version: 1})
		}
	}
	var held keyring.Saved
	held.Revocations, _ = held.Revocations.With(slices.Values(entries[0]))
	held.Aside, _ = held.Aside.With(slices.Values(entries[1]))
	for id := range skipplus.ID(fleet) {
		for _, issued := range []credential.Second{0, max(last[id], 1) - 1, last[id]} {
			ended := len(held.Ending(credential.Holder{ID: id, Number: 1, Issued: issued})) > 0
			if ended != (issued < last[id]) {
				t.Fatalf("%v of second %d, with a cutoff at %d, is ended: %t", id, issued, last[id], ended)
			}
		}
	}
}

func TestACutoffsNumbersArePinned(t *testing.T) {
	got := credential.Cutoff{ID: 0x0102000000000007, Before: 1_800_000_000}.Numbers()
	if got != [2]credential.Number{0xffff0da06b49d200, 0xfffffd4a3b10ccac} || directory.FirstOfCutoffs != skipplus.ID(credential.FirstOfCutoffs) {
		t.Errorf("they are %v", got)
	}
}

func TestACertificateTellsWhenItWasIssued(t *testing.T) {
	for _, chainBytes := range []int{0, 700} {
		for _, now := range []credential.Second{0, 1_800_000_000} {
			authority := issuer.New("fleet")
			authority.ChainBytes, authority.Now = chainBytes, now
			own := authority.Enroll(1)
			if own.Issued != now || chainBytes == 0 && len(own.Chain) != credential.ShortBytes {
				t.Errorf("one of second %d says %d, in %d bytes", now, own.Issued, len(own.Chain))
			}
		}
	}
}
