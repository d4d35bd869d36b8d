package store

import (
	"fmt"
	"net/netip"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The peers file is this line, then "ID ADDRESS" on each line. It needs no
// checksum, because a gateway proves every peer before it believes in it.
const header = "fernmoor peers 1"

func formatPeers(peers []wire.Pointer) []byte {
	content := []byte(header + "\n")
	for _, peer := range peers {
		content = fmt.Appendf(content, "%s %s\n", peer.ID, peer.Address)
	}
	return content
}

// parsePeers takes each line on its own, so damage to one costs only that one.
func parsePeers(content string) (peers []wire.Pointer, err error) {
	number := 0
	for line := range strings.Lines(content) {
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
