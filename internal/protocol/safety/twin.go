package safety

import "time"

// A gateway that has given its id up to a twin takes it back once that one has missed TwinTries, TwinEvery apart.
// Together they outlast a fade and the longest round trip.
const (
	TwinEvery = time.Second
	TwinTries = 5
)

// Takeover is how long after a gateway's end its twin may need to be held in its place.
const Takeover = (TwinTries+1)*TwinEvery + 5*UsualRoundTrip/2
