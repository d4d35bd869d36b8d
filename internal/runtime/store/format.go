package store

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The peers file is this line, sealed, and then "ID ADDRESS" on each line. A wrong checksum
// costs no peer, because a gateway proves each before it believes in it.
const header = "fernmoor peers 1"

func formatPeers(peers []wire.Pointer) []byte {
	content := []byte(header + "\n")
	for _, peer := range peers {
		content = fmt.Appendf(content, "%s %s\n", peer.ID, peer.Address)
	}
	return seal(string(content))
}

// parsePeers takes each line on its own, so damage to one costs only that one.
func parsePeers(content string) (peers []wire.Pointer, err error) {
	plain, sound := unseal(content)
	number := 0
	for line := range strings.Lines(plain) {
		number++
		if number == 1 && strings.TrimSpace(line) == header {
			continue
		}
		if peer, ok := parsePeer(line); ok {
			peers = append(peers, peer)
		} else if err == nil {
			err = fmt.Errorf("line %d is damaged or in an unknown format", number)
		}
	}
	if err == nil && (!sound || number == 0) {
		err = errors.New("it is cut short, or its checksum is wrong")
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
