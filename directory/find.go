package directory

// MaxFindBytes is the longest text that can be searched for.
const MaxFindBytes = 512

// FindRequest asks for the gateways whose name, address or one of whose tags holds a text.
type FindRequest struct {
	// Text is taken as it is, with no wildcards. Case, accents, runs of spaces and the forms of quotes and dashes do not count.
	Text string
	// Range, unless nil, narrows the search.
	Range *Range
	// Limit is the most gateways in the answer, up to [MaxLimit]. Zero stands for [DefaultLimit].
	Limit int
}

// Matches is what a search has found in the ranges that a gateway watches.
type Matches struct {
	// Gateways are in id order. The dark and the retired have what was last known of them.
	Gateways []Match `json:"gateways"`
	// Next is where the following page starts, if there are more.
	Next *ID `json:"next,omitempty"`
	// Complete says that all of the range is watched, and that its picture is complete. Otherwise Reason says why not.
	Complete bool   `json:"complete"`
	Reason   string `json:"reason,omitempty"`
	// Searched are the parts of the range that are watched.
	Searched []Span `json:"searched"`
	// NeverSeen counts the dark gateways before Next whose names are not known, as in [Member].
	NeverSeen int `json:"never_seen,omitempty"`
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
}

// Match is one gateway that a search has found.
type Match struct {
	PictureMember
	Tags []string `json:"tags,omitempty"`
}
