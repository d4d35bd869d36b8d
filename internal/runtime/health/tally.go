package health

import (
	"net/netip"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MaxPeers is how many other parties are named for one warning.
const MaxPeers = directory.MaxGroupPeers

// Tally is what a survey has found.
type Tally struct {
	// Answered counts the gateways that gave their condition.
	Answered int
	// Keys goes by all of a gateway's fingerprints, in order and with commas between.
	Versions, Keys, Warnings Sets
	// Unanswered were listed and did not answer. Silent were not listed, and are known to have stopped answering.
	Unanswered, Silent []skipplus.ID
	// Unstable have answered that they are repairing.
	Unstable []skipplus.ID
	// Unlisted are the stretches whose gateways are not known.
	Unlisted []skipplus.Range
	// Partitioned says that the asker was cut off meanwhile, or that the hosts were unsure of a leaf.
	Partitioned bool
	// Groups has all that answered, page by page.
	Groups []wire.Group
}

// Distrusting returns the gateways that say that they take no revocation by the signer with a tag.
func (t *Tally) Distrusting(tag uint32) (ids []skipplus.ID) {
	for _, group := range t.Groups {
		if len(group.Signers) > 0 && !slices.Contains(group.Signers, tag) {
			ids = append(ids, group.IDs...)
		}
	}
	return ids
}

// Sets sorts gateways by some value.
type Sets map[string]*Set

// Set is the gateways that share a value. For a warning, Peers are some of the other parties.
type Set struct {
	IDs   []skipplus.ID
	Peers []netip.AddrPort
}

func (t *Tally) add(found *wire.Findings) {
	t.Unanswered, t.Silent = append(t.Unanswered, found.Unanswered...), append(t.Silent, found.Silent...)
	t.Unstable = append(t.Unstable, found.Unstable...)
	t.Groups = append(t.Groups, found.Groups...)
	for _, group := range found.Groups {
		t.Answered += len(group.IDs)
		t.Versions.Add(group.Version, group.IDs)
		fingerprints := make([]string, len(group.Keys))
		for i, key := range group.Keys {
			fingerprints[i] = wire.FormatFingerprint(key)
		}
		if len(fingerprints) > 0 { // A leaf with a certificate has none.
			t.Keys.Add(strings.Join(fingerprints, ","), group.IDs)
		}
		for i, trouble := range group.Troubles {
			ids := group.IDs
			if slices.ContainsFunc(group.Troubles[:i], func(earlier wire.Trouble) bool { return earlier.Code == trouble.Code }) {
				ids = nil // They have it about several peers.
			}
			set := t.Warnings.Add(trouble.Code, ids)
			if trouble.Peer.IsValid() && len(set.Peers) < MaxPeers && !slices.Contains(set.Peers, trouble.Peer) {
				set.Peers = append(set.Peers, trouble.Peer)
			}
		}
	}
}

// Add enters gateways under a value.
func (s *Sets) Add(value string, ids []skipplus.ID) *Set {
	if *s == nil {
		*s = Sets{}
	}
	set := (*s)[value]
	if set == nil {
		set = new(Set)
		(*s)[value] = set
	}
	set.IDs = append(set.IDs, ids...)
	return set
}
