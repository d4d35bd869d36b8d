package wire

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// In a list, each pointer is written as its difference from the one before, since
// gateways that are near in id tend to be near in address. A shape byte says how
// many trailing bytes of the id and of the 16-byte IP address follow, and whether a port does.
const (
	// MaxPointerBytes is the most that a pointer takes in a list.
	MaxPointerBytes = 1 + 8 + 16 + 2
	// minPointerBytes is what BytesAfter charges at least, so that a datagram's worth fits a list's count.
	minPointerBytes = 5
	// wholeIP in a shape's four bits stands for all 16 bytes.
	wholeIP = 15
)

// flatPointer is a pointer as numbers. The 16-byte IP address is high and low.
type flatPointer struct{ id, high, low, port uint64 }

// beforeFirst is what a list's first pointer is compared with: id 0 at IPv4 address 0.0.0.0, port 0.
var beforeFirst = flatPointer{low: mappedIPv4 << 32}

// mappedIPv4 is what precedes an IPv4 address in its 16-byte form.
const mappedIPv4 = 0xffff

func flatten(p *Pointer) flatPointer {
	flat := flatPointer{id: uint64(p.ID), low: beforeFirst.low, port: uint64(p.Address.Port())}
	if ip := p.Address.Addr(); ip.Is4() {
		four := ip.As4()
		flat.low |= uint64(binary.BigEndian.Uint32(four[:]))
	} else if ip.IsValid() {
		sixteen := ip.As16()
		flat.high, flat.low = binary.BigEndian.Uint64(sixteen[:]), binary.BigEndian.Uint64(sixteen[8:])
	}
	return flat
}

func (f *flatPointer) address() netip.AddrPort {
	if f.high == 0 && f.low>>32 == mappedIPv4 {
		var four [4]byte
		binary.BigEndian.PutUint32(four[:], uint32(f.low))
		return netip.AddrPortFrom(netip.AddrFrom4(four), uint16(f.port))
	}
	var sixteen [16]byte
	binary.BigEndian.PutUint64(sixteen[:], f.high)
	binary.BigEndian.PutUint64(sixteen[8:], f.low)
	return netip.AddrPortFrom(netip.AddrFrom16(sixteen), uint16(f.port))
}

// shape is: id bytes less one (3 bits), port follows (1 bit), IP bytes (4 bits).
type shape uint8

func (f *flatPointer) shapeAfter(previous *flatPointer) (s shape) {
	differing := func(a, b uint64) shape { return shape(bits.Len64(a^b)+7) / 8 }
	if s = differing(f.low, previous.low); f.high != previous.high {
		s = min(8+differing(f.high, previous.high), wholeIP)
	}
	if f.port != previous.port {
		s |= 1 << 4
	}
	return s | (max(differing(f.id, previous.id), 1)-1)<<5
}

// sizes returns how many trailing bytes of each part follow.
func (s shape) sizes() (id, ip, port int) {
	if ip = int(s & wholeIP); ip == wholeIP {
		ip = 16
	}
	return int(s>>5) + 1, ip, int(s>>4&1) * 2
}

// BytesAfter returns the room that a pointer needs at the end of a list.
func (p Pointer) BytesAfter(list []Pointer) int {
	flat, previous := flatten(&p), beforeFirst
	if len(list) > 0 {
		previous = flatten(&list[len(list)-1])
	}
	id, ip, port := flat.shapeAfter(&previous).sizes()
	return max(1+id+ip+port, minPointerBytes)
}

// Fitting returns as many of the first pointers as a list can hold in room bytes, its count apart.
func Fitting(pointers []Pointer, room int) []Pointer {
	for i, pointer := range pointers {
		if room -= pointer.BytesAfter(pointers[:i]); room < 0 {
			return pointers[:i]
		}
	}
	return pointers
}

func (c *codec) pointers(pointers *[]Pointer) { c.pointerList(pointers, beforeFirst) }

// pointerList moves a list whose first pointer follows last, and returns its own last.
func (c *codec) pointerList(pointers *[]Pointer, last flatPointer) flatPointer {
	for i := range count(c, pointers) {
		c.pointerAfter(&(*pointers)[i], &last)
	}
	return last
}

// pointerAfter moves a pointer as its difference from flat, which then stands for it.
func (c *codec) pointerAfter(p *Pointer, flat *flatPointer) {
	s := shape(0)
	if !c.reading {
		previous := *flat
		*flat = flatten(p)
		s = flat.shapeAfter(&previous)
	}
	id, ip, port := shape(c.tail(uint64(s), 1)).sizes()
	flat.id = c.tail(flat.id, id)
	flat.high = c.tail(flat.high, max(ip-8, 0))
	flat.low = c.tail(flat.low, min(ip, 8))
	flat.port = c.tail(flat.port, port)
	if c.reading {
		p.ID, p.Address = skipplus.ID(flat.id), flat.address()
	}
}
