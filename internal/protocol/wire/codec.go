package wire

import (
	"encoding/binary"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Message is one of the message types of this package.
type Message interface {
	// fields visits each field in wire order. The one method serves both
	// directions, so that encoding and decoding cannot disagree.
	fields(*codec)
}

// codec either appends to bytes or consumes them. Past their end it reads zeros.
type codec struct {
	bytes           []byte
	reading, failed bool
}

// raw moves a field of fixed size.
func (c *codec) raw(field []byte) {
	if !c.reading {
		c.bytes = append(c.bytes, field...)
		return
	}
	read := copy(field, c.bytes)
	clear(field[read:])
	c.bytes = c.bytes[read:]
}

// tail moves the last size bytes of a word. It returns the word, with those bytes replaced if they were read.
func (c *codec) tail(word uint64, size int) uint64 {
	switch bytes := c.bytes; {
	case size == 0:
	case !c.reading:
		for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
			bytes = append(bytes, byte(word>>shift))
		}
		c.bytes = bytes
	case len(bytes) >= 8:
		word, c.bytes = word>>(8*size)<<(8*size)|binary.BigEndian.Uint64(bytes)>>(64-8*size), bytes[size:]
	default:
		read := min(size, len(bytes))
		word >>= 8 * size
		for _, next := range bytes[:read] {
			word = word<<8 | uint64(next)
		}
		word <<= 8 * (size - read)
		c.bytes = bytes[read:]
	}
	return word
}

// integer moves an unsigned field as size bytes.
func integer[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *codec, value *T, size int) {
	if c.reading {
		*value = T(c.tail(0, size))
	} else {
		c.tail(uint64(*value), size)
	}
}

// optional moves an integer as size bytes if a flag says that it is present.
func optional[T ~uint8 | ~uint16 | ~uint32](c *codec, present bool, value *T, size int, otherwise T) {
	if present {
		integer(c, value, size)
	} else {
		*value = otherwise
	}
}

func (c *codec) id(id *skipplus.ID) { integer(c, id, 8) }

// flags moves up to eight booleans as one byte, the first in the lowest bit.
func (c *codec) flags(flags ...*bool) { c.flagsBelow(new(uint8), flags...) }

// flagsBelow is like flags, with a number in the bits that they leave free.
func (c *codec) flagsBelow(number *uint8, flags ...*bool) {
	packed := *number << len(flags)
	for i, flag := range flags {
		if *flag {
			packed |= 1 << i
		}
	}
	integer(c, &packed, 1)
	*number = packed >> len(flags)
	for i, flag := range flags {
		*flag = packed>>i&1 != 0
	}
}

// address moves the length of the IP address (0, 4 or 16), the address and the port.
func (c *codec) address(address *netip.AddrPort) {
	ip, port := address.Addr().As16(), address.Port()
	length := uint8(address.Addr().Unmap().BitLen() / 8)
	integer(c, &length, 1)
	switch length {
	case 0:
		*address = netip.AddrPort{}
		return
	case 4:
		ip[10], ip[11] = 0xff, 0xff
		clear(ip[:10])
		c.raw(ip[12:])
	case 16:
		c.raw(ip[:])
	default:
		c.failed = true
	}
	integer(c, &port, 2)
	*address = netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), port)
}

func (c *codec) pointer(p *Pointer) {
	c.id(&p.ID)
	c.address(&p.Address)
}

// count moves the one-byte length of a list, and makes room for a list being read.
func count[T any](c *codec, items *[]T) int {
	length := uint8(len(*items))
	integer(c, &length, 1)
	if c.reading {
		resize(items, int(length))
	}
	return int(length)
}

// resize does without slices.Grow, which would move the lists of every message sent to the heap.
func resize[T any](items *[]T, length int) {
	if cap(*items) < length {
		*items = make([]T, length, 2*length)
	}
	*items = (*items)[:length]
}

func (c *codec) ids(ids *[]skipplus.ID) {
	for i := range count(c, ids) {
		c.id(&(*ids)[i])
	}
}

func (c *codec) profile(profile *[]byte) { c.blob(profile, MaxProfileBytes) }

func (c *codec) blob(bytes *[]byte, most uint16) {
	length := uint16(len(*bytes))
	integer(c, &length, 2)
	if length > most {
		c.failed = true
		return
	}
	if c.reading {
		resize(bytes, int(length))
	}
	c.raw(*bytes)
}
