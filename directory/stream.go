package directory

import "iter"

// State says what a [Line] tells.
type State string

// The states. A later line about a gateway replaces an earlier one.
const (
	// StateUp is as sure as a lookup: the gateway itself has answered.
	StateUp State = "up"
	// StateWaiting says that an expected gateway has not answered yet. It is no denial.
	StateWaiting State = "waiting"
	// StateDown is as sure as [ErrNotFound].
	StateDown State = "down"
	// StateUntagged says that a gateway which was named before has answered, and lacks a tag that was asked for.
	StateUntagged State = "untagged"
	// StateComplete is the verdict: no gateway is missing, and none is left waiting.
	StateComplete State = "complete"
)

// Line is one step of a stream.
type Line struct {
	State State
	// Gateway is whom it is about. One that is not up has only its id, and its last address if that is known.
	Gateway Record
	// Next comes with an error. All before that id is complete, so ask again from there.
	Next ID
	// Caveats are those of this line, and with the verdict those of the whole stream. Silent is always empty, as are the verdict's AddressMarks.
	Caveats
}

// StreamRequest asks for the gateways of a range as they answer.
type StreamRequest struct {
	Range Range
	// Profiles asks for each gateway's profile. So do Tags, which leave out the living that lack any of them.
	Profiles bool
	Tags     []string
}

// Check reports whether the request can be asked.
func (r StreamRequest) Check() error { return CheckRange(r.Range) }

// Filter applies the request's tags to a stream with profiles.
func (r StreamRequest) Filter(lines iter.Seq2[Line, error]) iter.Seq2[Line, error] {
	if len(r.Tags) == 0 {
		return lines
	}
	return func(yield func(Line, error) bool) {
		// Those that are up are named again only within about a page, so older ones are forgotten.
		named, up, upBefore := map[ID]bool{}, map[ID]bool{}, map[ID]bool{}
		for line, err := range lines {
			id := line.Gateway.ID
			wasNamed := named[id] || up[id] || upBefore[id]
			if delete(named, id); line.State == StateWaiting || line.State == StateDown {
				named[id] = true
			}
			if line.State == StateUp && !line.Gateway.HasTags(r.Tags...) {
				line = Line{State: StateUntagged, Gateway: Record{Peer: line.Gateway.Peer}, Caveats: line.Caveats}
			} else if up[id] = true; len(up) > MaxLimit {
				up, upBefore = map[ID]bool{}, up
			}
			if (line.State != StateUntagged || wasNamed) && !yield(line, err) {
				return
			}
		}
	}
}
