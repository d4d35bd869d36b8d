package keyring

import (
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Ending returns the revocations that end a certificate: that of its number, the two of a cutoff, or none.
func (s Saved) Ending(h credential.Holder) []register.Entry {
	if e := s.get(h.Number); e.Version != 0 {
		return []register.Entry{e}
	}
	cutoff := s.LastCutoff(h.ID)
	if cutoff.Before <= h.Issued {
		return nil
	}
	numbers := cutoff.Numbers()
	return []register.Entry{s.get(numbers[0]), s.get(numbers[1])}
}

// LastCutoff returns one that ends nothing if an id has none.
func (s Saved) LastCutoff(id skipplus.ID) credential.Cutoff {
	last := credential.Cutoff{ID: id}
	for _, table := range [...]register.Table{s.Revocations, s.Aside} {
		for e := range table.Within(credential.CutoffsOf(id)) {
			cutoff := credential.Cutoff{ID: id, Before: credential.Second(e.Key)}
			if cutoff.Before > last.Before && s.get(cutoff.Numbers()[1]).Version != 0 {
				last = cutoff
			}
		}
	}
	return last
}

func (s Saved) get(number credential.Number) register.Entry {
	if e := s.Revocations.Get(skipplus.ID(number)); e.Version != 0 {
		return e
	}
	return s.Aside.Get(skipplus.ID(number))
}
