package transport

import (
	"hash/maphash"
	"net/netip"
)

const (
	// A datagram is remembered for about replayPlaces further ones.
	replayPlaces = 8192
	// tagBytes end each datagram, and stand for all of one that has opened.
	tagBytes = 16
)

var replaySeed = maphash.MakeSeed()

// Replays has the fingerprints of the datagrams that came lately. Each takes the place of an earlier one at random.
type Replays [replayPlaces]uint32

// Repeated notes a datagram that has opened, and reports whether it came before. The
// source counts too, or a copy that was sent ahead from elsewhere would shut out the real one.
func (r *Replays) Repeated(source netip.AddrPort, datagram []byte) bool {
	type arrival struct {
		source netip.AddrPort
		tag    [tagBytes]byte
	}
	hash := maphash.Comparable(replaySeed, arrival{source, [tagBytes]byte(datagram[len(datagram)-tagBytes:])})
	place, fingerprint := &r[hash%replayPlaces], uint32(hash>>32)
	known := *place == fingerprint
	*place = fingerprint
	return known
}
