package leaflist

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// With 20 ids in a filter, one other in 700 seems to be there too. With 100, that is one in 11.
const filterBytes, bitsPerID = 64, 3

// Filter is a Bloom filter of ids. Its zero value has none.
type Filter [filterBytes]byte

func placesOf(id skipplus.ID) (places [bitsPerID]uint32) {
	hash := base.Fingerprint(wire.Pointer{ID: id})
	for i := range places {
		places[i], hash = hash%(8*filterBytes), hash/(8*filterBytes)
	}
	return places
}

// Add puts an id in.
func (f *Filter) Add(id skipplus.ID) {
	for _, place := range placesOf(id) {
		f[place/8] |= 1 << (place % 8)
	}
}

// MayHave reports true for each id that was added, and for some others.
func (f *Filter) MayHave(id skipplus.ID) bool {
	for _, place := range placesOf(id) {
		if f[place/8]&(1<<(place%8)) == 0 {
			return false
		}
	}
	return true
}

// Empty reports whether it has no id.
func (f *Filter) Empty() bool { return *f == Filter{} }
