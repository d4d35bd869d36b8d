package session

import "fernmoor.example/fernmoor/internal/protocol/wire"

// Bare has the datagram under way go directly, and state no address. A leaf answers to where a datagram came from, and pays for each byte.
func (p *Port) Bare() { p.bare = true }

// NextBare returns the first message of a datagram that is open, and learns nothing from it.
func (p *Port) NextBare() (wire.Message, error) {
	message, _, err := p.work.decoder.Next(p.unread)
	p.unread = nil
	return message, err
}
