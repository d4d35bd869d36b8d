package wire

import (
	"net/netip"
	"slices"
)

// Detail is what a member of a range adds to its word when it is asked to. It stays with that word, whoever passes it on.
type Detail struct {
	// Given is false if the member was not asked.
	Given   bool
	Profile []byte
	// Marks come unasked.
	Marks AddressMarks
}

// AddressMarks say why a gateway's address may not work for whoever is given it.
type AddressMarks struct {
	// Relayed: it reaches some neighbor only through a relay. Translated: the address is neither its machine's nor advertised.
	Relayed, Translated bool
}

// Matters reports whether a Detail says anything.
func (d Detail) Matters() bool { return d.Given || d.Marks != AddressMarks{} }

func (d *Detail) fields(c *codec) {
	c.flags(&d.Given, &d.Marks.Relayed, &d.Marks.Translated)
	c.profile(&d.Profile)
}

// Bytes returns the room that a Detail takes.
func (d Detail) Bytes() int { return 3 + len(d.Profile) }

// Clone returns a copy that shares nothing.
func (d Detail) Clone() Detail {
	d.Profile = slices.Clone(d.Profile)
	return d
}

// Word is all that a report says of one living gateway.
type Word struct {
	Pointer
	Detail
	// Twin, if valid, is where another gateway runs with its id.
	Twin netip.AddrPort
}

// Word returns the word of one in Living.
func (m *Report) Word(i int) Word {
	word := Word{Pointer: m.Living[i]}
	if i < len(m.Details) {
		word.Detail = m.Details[i]
	}
	if i == len(m.Living)-1 {
		word.Twin = m.Twin
	}
	return word
}

// Fill gives a report as many of the first words as fit in room bytes, and returns the rest.
func (m *Report) Fill(words []Word, room int) (rest []Word) {
	m.Living, m.Details, m.Twin = make([]Pointer, 0, len(words)), nil, netip.AddrPort{}
	detailed := slices.ContainsFunc(words, Word.Matters)
	for i, word := range words {
		if room -= word.BytesAfter(m.Living); detailed {
			room -= word.Bytes()
		}
		if room < 0 || m.Twin.IsValid() {
			return words[i:]
		}
		if m.Living, m.Twin = append(m.Living, word.Pointer), word.Twin; detailed {
			m.Details = append(m.Details, word.Detail)
		}
	}
	return nil
}
