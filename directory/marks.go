package directory

import "slices"

// AddressMarks name the gateways of an answer whose addresses may not work for the caller. Each list is in id order.
// Those gateways do run, so the answer stands.
type AddressMarks struct {
	// Relayed reach some of their neighbors only through another gateway. A block may lie in the way, or the address work only at its own site.
	Relayed []ID `json:"relayed,omitempty"`
	// Translated are given at a router's address, and not their machine's. Their other ports may be closed there.
	// A leaf behind NAT is among them, and is given no address.
	Translated []ID `json:"translated,omitempty"`
	// Leaves call out to their hosts. An address that one has may be reachable only from there.
	Leaves []ID `json:"leaves,omitempty"`
}

// JoinMarks returns all that either has.
func JoinMarks(a, b AddressMarks) AddressMarks {
	union := func(a, b []ID) []ID {
		if len(b) == 0 {
			return a
		}
		all := slices.Concat(a, b)
		slices.Sort(all)
		return slices.Compact(all)
	}
	return AddressMarks{
		Relayed: union(a.Relayed, b.Relayed), Translated: union(a.Translated, b.Translated),
		Leaves: union(a.Leaves, b.Leaves),
	}
}

// MarksWithin returns the marks of the gateways in a range.
func (m AddressMarks) MarksWithin(r Range) AddressMarks {
	within := func(ids []ID) []ID {
		from, _ := slices.BinarySearch(ids, r.From)
		to, found := slices.BinarySearch(ids, r.To)
		if found {
			to++
		}
		if from >= to {
			return nil
		}
		return ids[from:to:to]
	}
	return AddressMarks{Relayed: within(m.Relayed), Translated: within(m.Translated), Leaves: within(m.Leaves)}
}
