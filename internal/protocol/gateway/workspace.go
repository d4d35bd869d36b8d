package gateway

import "fernmoor.example/fernmoor/internal/protocol/wire"

// Workspace is the scratch memory that a gateway needs only during a call.
// Gateways that are never called at the same time may share one, which keeps it in the processor's cache.
type Workspace struct {
	encoder wire.Encoder
	decoder wire.Decoder
	// outgoing holds the datagram being put together.
	outgoing [wire.MaxPayloadBytes]byte
	// scratch holds an opened datagram in Receive, and a sealed one in Advance.
	scratch [wire.MaxDatagramBytes]byte
	// change lends its lists to the Sync being sent, and sightings are those of the Sync being applied.
	change    wire.Sync
	sightings []sighting
	referrals [maxReferrals]wire.Pointer
}

// Use replaces Config.Workspace.
func (g *Gateway) Use(workspace *Workspace) { g.port.Workspace = workspace }
