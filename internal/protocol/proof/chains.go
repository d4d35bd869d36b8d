package proof

import (
	"bytes"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const pieceBytes = credential.MaxChainBytes / wire.MaxPieces

// IsLong reports whether a chain takes several datagrams.
func IsLong(chain []byte) bool { return len(chain) > pieceBytes }

// PiecesOf returns a chain as messages.
func PiecesOf(id skipplus.ID, chain []byte) (pieces []wire.Message) {
	last := uint8((len(chain) - 1) / pieceBytes)
	for piece := range slices.Chunk(chain, pieceBytes) {
		pieces = append(pieces, &wire.Certificate{ID: id, Piece: uint8(len(pieces)), Last: last, Bytes: piece})
	}
	return pieces
}

// Chains has the pieces that have lately come, by the holder's id and the sender's address. Its zero value is empty.
type Chains struct{ Cache[wire.Pointer, [][]byte] }

// Take takes in a piece.
func (c *Chains) Take(from netip.AddrPort, m *wire.Certificate) {
	if m.Piece > m.Last || len(m.Bytes) > pieceBytes {
		return
	}
	key := wire.Pointer{ID: m.ID, Address: from}
	pieces, _ := c.Get(key, aFew)
	if len(pieces) != int(m.Last)+1 {
		pieces = make([][]byte, m.Last+1)
	}
	pieces[m.Piece] = slices.Clone(m.Bytes)
	c.Put(key, pieces, aFew)
}

// Whole returns the chain of an id that has come from an address, or nil if a piece is lacking.
func (c *Chains) Whole(of wire.Pointer) []byte {
	pieces, _ := c.Get(of, aFew)
	switch {
	case len(pieces) == 0 || slices.ContainsFunc(pieces, func(piece []byte) bool { return len(piece) == 0 }):
		return nil
	case len(pieces) == 1:
		return pieces[0]
	}
	return bytes.Join(pieces, nil)
}

// Held has a bit for each piece that has come.
func (c *Chains) Held(of wire.Pointer) (held uint16) {
	pieces, _ := c.Get(of, aFew)
	for i, piece := range pieces {
		if len(piece) > 0 {
			held |= 1 << i
		}
	}
	return held
}

// Forget drops those pieces, which may be of several chains.
func (c *Chains) Forget(of wire.Pointer) { c.Put(of, nil, aFew) }
