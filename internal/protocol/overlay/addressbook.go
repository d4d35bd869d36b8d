package overlay

import (
	"encoding/binary"
	"net/netip"
)

// The bytes that an address and its port take in an addressBook.
const (
	narrowAddressBytes = 4 + 2
	wideAddressBytes   = 16 + 2
)

// addressBook packs the addresses of hints. It only grows: its owner drops
// the unused ones by copying the rest to a new book.
type addressBook struct {
	packed []byte
	// wide is needed as soon as one address is IPv6.
	wide bool
}

// addressLine is the number of an address in its book.
type addressLine uint16

func newAddressBook(lines int, wide bool) addressBook {
	b := addressBook{wide: wide}
	b.packed = make([]byte, 0, lines*b.width())
	return b
}

func (b *addressBook) width() int {
	if b.wide {
		return wideAddressBytes
	}
	return narrowAddressBytes
}

func (b *addressBook) room() int { return (cap(b.packed) - len(b.packed)) / b.width() }

func (b *addressBook) add(address netip.AddrPort) addressLine {
	line, ip := len(b.packed)/b.width(), address.Addr().As16()
	b.packed = append(b.packed[:line*b.width()], ip[wideAddressBytes-b.width():]...)
	b.packed = binary.BigEndian.AppendUint16(b.packed, address.Port())
	return addressLine(line)
}

// at returns an unusable address for a line that is not in the book.
func (b *addressBook) at(line addressLine) netip.AddrPort {
	if (int(line)+1)*b.width() > len(b.packed) {
		return netip.AddrPort{}
	}
	packed := b.packed[int(line)*b.width():]
	if b.wide {
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(packed)).Unmap(), binary.BigEndian.Uint16(packed[16:]))
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(packed)), binary.BigEndian.Uint16(packed[4:]))
}
