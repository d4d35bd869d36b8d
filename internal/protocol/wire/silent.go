package wire

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// LastHeard returns where one of the silent, or a flank, was last heard. That is not valid if it is not known.
func (m *Report) LastHeard(id skipplus.ID) netip.AddrPort {
	for _, list := range [...][]Pointer{m.Unproved, m.Silent, m.Flanks()} {
		i := indexOf(list, id)
		if i >= 0 && list[i].Address.Port() != 0 {
			return list[i].Address
		}
		if i >= 0 {
			break
		}
	}
	return netip.AddrPort{}
}

// Flanks returns those of Near that lie next to the speaker of an OwnWord.
func (m *Report) Flanks() (flanks []Pointer) {
	if m.Finding != OwnWord || len(m.Living) == 0 {
		return nil
	}
	var below, above *Pointer
	for i, p := range m.Near {
		switch speaker := m.Living[0].ID; {
		case p.ID < speaker && (below == nil || p.ID > below.ID):
			below = &m.Near[i]
		case p.ID > speaker && (above == nil || p.ID < above.ID):
			above = &m.Near[i]
		}
	}
	for _, flank := range [...]*Pointer{below, above} {
		if flank != nil {
			flanks = append(flanks, *flank)
		}
	}
	return flanks
}

// MarkFlanks enters those that were not heard at their addresses as unproved. It follows FillSilent.
func (m *Report) MarkFlanks(lastHeard func(skipplus.ID) netip.AddrPort) {
	for _, flank := range m.Flanks() {
		if indexOf(m.Silent, flank.ID) < 0 && lastHeard(flank.ID) != flank.Address {
			m.Unproved = append(m.Unproved, Pointer{ID: flank.ID})
		}
	}
}

// SetSilent enters a gateway at the address at which to try it, and with that at which it was last heard, if any.
func (m *Report) SetSilent(gateway Pointer, heard netip.AddrPort) {
	if i := indexOf(m.Silent, gateway.ID); i >= 0 {
		m.Silent[i] = gateway
	} else {
		m.Silent = append(m.Silent, gateway)
	}
	m.Unproved = slices.DeleteFunc(m.Unproved, func(p Pointer) bool { return p.ID == gateway.ID })
	if heard != gateway.Address {
		m.Unproved = append(m.Unproved, Pointer{ID: gateway.ID, Address: heard})
	}
}

// FillSilent replaces the silent by as many of the first gateways as both lists can hold in room bytes.
func (m *Report) FillSilent(gateways []Pointer, lastHeard func(skipplus.ID) netip.AddrPort, room int) {
	m.Silent, m.Unproved = nil, nil
	for _, gateway := range gateways {
		heard := Pointer{ID: gateway.ID, Address: lastHeard(gateway.ID)}
		room -= gateway.BytesAfter(m.Silent)
		if heard != gateway {
			room -= heard.BytesAfter(m.Unproved)
		}
		if room < 0 && len(m.Silent) > 0 {
			return
		}
		m.SetSilent(gateway, heard.Address)
	}
}

func indexOf(list []Pointer, id skipplus.ID) int {
	return slices.IndexFunc(list, func(p Pointer) bool { return p.ID == id })
}
