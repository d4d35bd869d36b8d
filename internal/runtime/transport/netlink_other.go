//go:build !linux

package transport

import "net/netip"

func listenForChanges() changes { return make(polling) }

func usesARP(string) bool { return true }

// Route returns the index of the interface that leads to a peer, or zero if that is not known.
func Route(netip.Addr, Way) int { return 0 }
