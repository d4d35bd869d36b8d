package store

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The peers file is this line, sealed, and then "ID ADDRESS" on each line. A wrong checksum
// costs no peer, because a gateway proves each before it believes in it.
const header = "fernmoor peers 1"

// heardGap lies between the two, in place of a space, if the peer has answered at that address.
// Release 0.6.1 reads either, and would take a third field for damage.
const heardGap = "\t"

// Peers are the gateways to rejoin through.
type Peers struct {
	All []wire.Pointer
	// Heard are those that have answered at their addresses. The others may be garbage.
	Heard []wire.Pointer
}

// Equal reports whether both would make the same file.
func (p Peers) Equal(other Peers) bool {
	return slices.Equal(p.All, other.All) && slices.Equal(p.Heard, other.Heard)
}

func formatPeers(peers Peers) []byte {
	content := []byte(header + "\n")
	for _, peer := range peers.All {
		gap := " "
		if slices.Contains(peers.Heard, peer) {
			gap = heardGap
		}
		content = fmt.Appendf(content, "%s%s%s\n", peer.ID, gap, peer.Address)
	}
	return seal(string(content))
}

// parsePeers takes each line on its own, so damage to one costs only that one.
// Without a right checksum no peer counts as heard, since its address may have been changed.
func parsePeers(content string) (peers Peers, err error) {
	plain, sound := unseal(content)
	number := 0
	for line := range strings.Lines(plain) {
		number++
		if number == 1 && strings.TrimSpace(line) == header {
			continue
		}
		peer, ok := parsePeer(line)
		if ok && strings.Contains(line, heardGap) {
			peers.Heard = append(peers.Heard, peer)
		}
		if ok {
			peers.All = append(peers.All, peer)
		} else if err == nil {
			err = fmt.Errorf("line %d is damaged or in an unknown format", number)
		}
	}
	if err == nil && (!sound || number == 0) {
		err = errors.New("it is cut short, or its checksum is wrong")
	}
	if err != nil || plain == content {
		peers.Heard = nil
	}
	return peers, err
}

func parsePeer(line string) (wire.Pointer, bool) {
	fields := strings.Fields(line)
	// A line without its end may have lost digits of the port.
	if len(fields) != 2 || !strings.HasSuffix(line, "\n") {
		return wire.Pointer{}, false
	}
	id, idErr := skipplus.ParseID(fields[0])
	address, addressErr := netip.ParseAddrPort(fields[1])
	return wire.Pointer{ID: id, Address: address}, idErr == nil && addressErr == nil
}
