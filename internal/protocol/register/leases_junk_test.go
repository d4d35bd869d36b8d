package register

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestScrambledLeasesRaiseNoDoubt(t *testing.T) {
	for name, spoil := range map[string]func(*Retirements){
		"nothing":  nil,
		"an id":    func(r *Retirements) { r.earlierLeases[0].IDs[1]++ },
		"a moment": func(r *Retirements) { r.earlierLeases[0].Seconds++ },
		"a list":   func(r *Retirements) { r.earlierLeases = append(r.earlierLeases, Leases{IDs: []skipplus.ID{9}}) },
	} {
		var r Retirements
		r.recallLeases(Witnessed{Leases: Leases{Moment: Moment{Timeline: 1, Seconds: 5}, IDs: []skipplus.ID{2, 4}}})
		if spoil != nil {
			spoil(&r)
		}
		if r.dropLeasedAgain(nil); len(r.earlierLeases) > 0 != (spoil == nil) {
			t.Errorf("with junk in %s, it keeps %v", name, r.earlierLeases)
		}
	}
}
