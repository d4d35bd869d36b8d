package session

import "fernmoor.example/fernmoor/internal/protocol/wire"

// Bare has the datagram under way go directly, and state no address. A leaf answers to where a datagram came from, and pays for each byte.
// A sealer, if given, takes the place of the port's own.
func (p *Port) Bare(sealer *wire.Sealer) { p.bare, p.bareSealer = true, sealer }

// First returns the first message of a leaf's payload, and learns nothing from it.
func (p *Port) First(payload []byte) wire.Message {
	message, _, _ := p.work.decoder.Next(payload)
	p.unread = nil
	return message
}

// PutSealed makes the datagram under way one that has been sealed already, and goes directly.
func (p *Port) PutSealed(datagram []byte) {
	p.payload, p.sealed = append(p.payload[:0], datagram...), true
}

// Sealer returns that of the members' keys.
func (p *Port) Sealer() *wire.Sealer { return p.sealer }
