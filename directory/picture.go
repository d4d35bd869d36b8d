package directory

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/ids"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// MaxListed is the most gateways that a picture lists one by one.
const MaxListed = 256

// PictureRequest asks for the picture of a range.
type PictureRequest struct {
	Range ids.Range
	// Layout is guessed from the ids where it is zero.
	Layout Layout
	// Cursor, from an earlier picture of the same range, asks only for what has changed since.
	Cursor string
}

// PictureStatus says how far a picture can be trusted.
type PictureStatus string

// The statuses. Only a live picture is of the present: the others have what was last known.
const (
	PictureLive    PictureStatus = "live"
	PictureFilling PictureStatus = "filling"
	PictureStale   PictureStatus = "stale"
)

// Picture is the state of a range, by feeder.
type Picture struct {
	Status PictureStatus `json:"status"`
	// Reason is why it is stale.
	Reason string    `json:"reason,omitempty"`
	Time   time.Time `json:"time"`
	Trust
	// KeptUntil is when the gateway stops watching, unless it is asked again. A Standing picture is watched for good.
	KeptUntil time.Time `json:"kept_until,omitzero"`
	Standing  bool      `json:"standing,omitempty"`
	Counts
	// Retired counts those that are dark on purpose, and in no other count.
	Retired int `json:"retired"`
	// Unconfirmed counts those of the living that are only remembered, while the picture fills.
	Unconfirmed int    `json:"unconfirmed"`
	Layout      Layout `json:"layout"`

	// Whole says that Feeders and Gateways replace all earlier ones. Otherwise they are the changes since the request's cursor.
	Whole   bool     `json:"whole"`
	Cursor  string   `json:"cursor"`
	Feeders []Feeder `json:"feeders"`
	// Gateways is nil if the range has over [MaxListed].
	Gateways []PictureMember `json:"gateways,omitzero"`
}

// Counts count gateways by their state.
type Counts struct {
	Up      int `json:"up"`
	Suspect int `json:"suspect"`
	Dark    int `json:"dark"`
}

// Feeder is the gateways with one prefix.
type Feeder struct {
	// ID is the prefix, filled with zeros.
	ID ids.ID `json:"id"`
	// Name is the words with which its gateways' names begin.
	Name string `json:"name,omitempty"`
	Counts
	// NeverSeen counts those of its dark that [Member.NeverSeen] is true of.
	NeverSeen int `json:"never_seen,omitempty"`
	// Twins counts those of its living whose id another gateway uses too.
	Twins int `json:"twins,omitempty"`
	// Latest is when the last of its dark gateways went.
	Latest Date `json:"latest,omitzero"`
	// First is when the last of them was first seen dark, if Latest spans a gap in the watching since then.
	First Date `json:"first,omitzero"`
}

// PictureMember is one member of a picture. Its date is when it entered its state.
type PictureMember struct {
	ID ids.ID `json:"id"`
	// Address is unknown for some that were dark before they were watched.
	Address netip.AddrPort `json:"address,omitzero"`
	Name    string         `json:"name,omitempty"`
	// Twin is where another gateway uses the same id.
	Twin  netip.AddrPort `json:"twin,omitzero"`
	State MemberState    `json:"state"`
	// NeverSeen is as in [Member].
	NeverSeen bool `json:"never_seen,omitempty"`
	// OrderUnknown is as in [Dark].
	OrderUnknown bool `json:"order_unknown,omitempty"`
	History
}

// Layout gives the lengths of a district's and a feeder's prefix, in bits.
type Layout struct {
	District int `json:"district"`
	Feeder   int `json:"feeder"`
}

// Check reports whether a layout can be asked for. A length of zero is to be guessed.
func (l Layout) Check() error {
	if min(l.District, l.Feeder) < 0 || max(l.District, l.Feeder) > 64 || l.Feeder != 0 && l.District > l.Feeder {
		return invalid.Errorf("a district's prefix of %d bits and a feeder's of %d cannot be: each has up to 64, and the district's is no longer", l.District, l.Feeder)
	}
	return nil
}

// Trust says how far what is known of some ranges can be relied on.
type Trust struct {
	// Since is when the present, unbroken watching began, and Earlier when the last before it ended.
	Since   time.Time `json:"since,omitzero"`
	Earlier time.Time `json:"earlier,omitzero"`
	// Gaps are the times before Since, or before Earlier, in which they were not watched. The first ends where the record begins. Old ones are joined.
	Gaps []Gap `json:"gaps,omitempty"`
	// Searched says that they have been searched for gateways that were dark before they were watched.
	Searched    bool `json:"searched"`
	Partitioned bool `json:"partitioned,omitempty"`
	// Lost is when some of what was remembered got lost, if that was in the last day.
	Lost time.Time `json:"lost,omitzero"`
}

// Complete reports whether the dark that are known are all there are.
func (t Trust) Complete() bool {
	return !t.Since.IsZero() && t.Searched && !t.Partitioned && t.Lost.IsZero()
}

// MemberState is what was last learned of a gateway.
type MemberState string

// The states. A retired gateway is dark on purpose, and counts for nothing unless it returns.
const (
	MemberUp      MemberState = "up"
	MemberSuspect MemberState = "suspect"
	MemberDark    MemberState = "dark"
	MemberRetired MemberState = "retired"
)

// History is what is known of how a gateway came to be in its state.
type History struct {
	// Reason is why it is dark.
	Reason string `json:"reason,omitempty"`
	Date
	// First is when it was first seen dark, if it has not been watched ever since. That may be an earlier outage.
	First     *Sighting `json:"first,omitempty"`
	RetiredAt time.Time `json:"retired_at,omitzero"`
}
