package authority

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// revokeTakes is how long after the second in its cutoff a command may still be at work, as with a roll call.
const revokeTakes = 2 * time.Minute

func shutLine(id skipplus.ID, at time.Time) string { return fmt.Sprintln(shutWord, id, at.Unix()) }

// NoteShutOut records that some gateways have been revoked, and were gone by a time.
func (r *Revoked) NoteShutOut(ids []skipplus.ID, at time.Time) {
	lines := []byte("\n")
	for _, id := range ids {
		r.shutAt[id] = at
		lines = append(lines, shutLine(id, at)...)
	}
	if len(ids) > 0 {
		r.write(string(lines))
	}
}

// ShutOut returns those of some gateways that have been revoked, and have no certificate in force that is among the issued.
// Each has a time by which it was gone, or zero if none is known. The held revocations are the fleet's.
func (r *Revoked) ShutOut(ids []skipplus.ID, issued map[skipplus.ID][]credential.Number, held []wire.Entry) map[skipplus.ID]time.Time {
	table, _ := register.Table{}.With(slices.Values(held))
	inForce := func(number credential.Number) bool {
		return table.Get(skipplus.ID(number)).Version == 0 && !r.Has(number)
	}
	shutOut := map[skipplus.ID]time.Time{}
	for _, id := range ids {
		at := r.shutAt[id]
		if cutoff := (keyring.Saved{Revocations: table}).LastCutoff(id); cutoff.Before > 0 && int64(cutoff.Before) > at.Unix() {
			at = time.Unix(int64(cutoff.Before), 0).Add(revokeTakes)
		}
		revoked := len(issued[id]) > 0 || !at.IsZero()
		if revoked && !slices.ContainsFunc(issued[id], inForce) {
			shutOut[id] = at
		}
	}
	return shutOut
}
