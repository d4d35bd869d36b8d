package leaflist

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MaxHosts is how many a fleet uses. Those with higher ids are passed over.
const MaxHosts = 64

// Host is one entry.
type Host struct {
	// Pointer is where members reach it, and ForLeaves where leaves do.
	wire.Pointer
	ForLeaves netip.AddrPort
	// Alone has the leaves that it holds, and that have lost the other site.
	Alone Filter
}

// note has each address as its length, the IP address and the port, which is little-endian.
// Alone follows, unless it is empty.
func (h Host) note() wire.Note {
	var note []byte
	for _, address := range [...]netip.AddrPort{h.Address, h.ForLeaves} {
		bytes, _ := address.MarshalBinary() // it never fails
		note = append(append(note, byte(len(bytes))), bytes...)
	}
	if !h.Alone.Empty() {
		note = append(note, h.Alone[:]...)
	}
	return wire.Note(note)
}

func parseHost(e register.Entry) (host Host, ok bool) {
	host.ID = e.Key
	note := []byte(e.Note)
	for _, address := range [...]*netip.AddrPort{&host.Address, &host.ForLeaves} {
		if len(note) == 0 || len(note) <= int(note[0]) {
			return host, false
		}
		end := 1 + int(note[0])
		if address.UnmarshalBinary(note[1:end]) != nil {
			return host, false
		}
		note = note[end:]
	}
	copy(host.Alone[:], note)
	return host, stands(e) && base.Usable(host.Address) && base.Usable(host.ForLeaves)
}

// Hosts are those of a list, in order.
type Hosts struct {
	all []Host
	ids []skipplus.ID
	// digests has one for each site.
	digests [hostid.Sites]uint32
	// source sums up the register that they were read from.
	source base.Checked[register.Summary]
}

// Follow makes these the hosts of a list. That costs little if they already are.
func (h *Hosts) Follow(s Saved) {
	if h.source.Held() && h.source.Get() == s.Hosts.Summary() {
		return
	}
	*h = Hosts{}
	for e := range s.Hosts.All() {
		host, ok := parseHost(e)
		if ok && len(h.all) < MaxHosts {
			h.all, h.ids = append(h.all, host), append(h.ids, host.ID)
			h.digests[hostid.Site(host.ID)] += base.Fingerprint(wire.Pointer{ID: host.ID})
		}
	}
	h.source.Set(s.Hosts.Summary())
}

// All returns a slice that the caller must not change.
func (h *Hosts) All() []Host { return h.all }

// Find returns the host with an id.
func (h *Hosts) Find(id skipplus.ID) (Host, bool) {
	i, found := slices.BinarySearchFunc(h.all, id, func(host Host, id skipplus.ID) int {
		return cmp.Compare(host.ID, id)
	})
	if !found {
		return Host{}, false
	}
	return h.all[i], true
}

// Rank returns a leaf's hosts.
func (h *Hosts) Rank(leaf skipplus.ID) hostid.Ranking { return hostid.Rank(leaf, h.ids) }

// Digest differs between two lists that would rank some leaf's hosts differently.
func (h *Hosts) Digest() uint32 { return h.digests[0] + h.digests[1] }

// SiteDigest is the same for the hosts of one site.
func (h *Hosts) SiteDigest(site int) uint32 { return h.digests[site] }
