package fernmoor

import (
	"context"
	"iter"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// These come from package [directory], which describes them, so that a program with a gateway needs only one import.
//
//nolint:revive // Each is described where it is defined.
type (
	ID                      = directory.ID
	Range                   = directory.Range
	Peer                    = directory.Peer
	Record                  = directory.Record
	Profile                 = directory.Profile
	Setup                   = directory.Setup
	GatewaySetup            = directory.GatewaySetup
	Reload                  = directory.Reload
	TagCounts               = directory.TagCounts
	AddressMarks            = directory.AddressMarks
	Caveats                 = directory.Caveats
	Found                   = directory.Found
	Page                    = directory.Page
	Pager                   = directory.Pager
	RetryError              = directory.RetryError
	PageOf[M Peer | Record] = directory.PageOf[M]

	Batch         = directory.Batch
	Result        = directory.Result
	State         = directory.State
	Line          = directory.Line
	StreamRequest = directory.StreamRequest

	EventKind      = directory.EventKind
	Member         = directory.Member
	Event          = directory.Event
	HistoryRequest = directory.HistoryRequest
	StoredEvent    = directory.StoredEvent
	QuietHistory   = directory.QuietHistory

	Outage         = directory.Outage
	Span           = directory.Span
	Dark           = directory.Dark
	Retirements    = directory.Retirements
	Date           = directory.Date
	Sighting       = directory.Sighting
	Gap            = directory.Gap
	Picture        = directory.Picture
	PictureRequest = directory.PictureRequest
	Layout         = directory.Layout
	FindRequest    = directory.FindRequest
	Matches        = directory.Matches
	Match          = directory.Match
	WhyRequest     = directory.WhyRequest
	Why            = directory.Why

	Status      = directory.Status
	Neighbor    = directory.Neighbor
	Reach       = directory.Reach
	Roster      = directory.Roster
	Budget      = directory.Budget
	Traffic     = directory.Traffic
	Warning     = directory.Warning
	Condition   = directory.Condition
	Health      = directory.Health
	Group       = directory.Group
	Stretch     = directory.Stretch
	Revocation  = directory.Revocation
	Revocations = directory.Revocations
)

// The limits, defaults, states and kinds of package [directory].
const (
	DefaultTimeout   = directory.DefaultTimeout
	MaxTimeout       = directory.MaxTimeout
	DefaultLimit     = directory.DefaultLimit
	MaxLimit         = directory.MaxLimit
	MaxBatch         = directory.MaxBatch
	MaxProfileBytes  = directory.MaxProfileBytes
	MaxRevocations   = directory.MaxRevocations
	FirstOfCutoffs   = directory.FirstOfCutoffs
	MaxWatches       = directory.MaxWatches
	MaxWatchedRanges = directory.MaxWatchedRanges
	MaxDownAfter     = directory.MaxDownAfter
	HeartbeatEvery   = directory.HeartbeatEvery

	StateUp       = directory.StateUp
	StateWaiting  = directory.StateWaiting
	StateDown     = directory.StateDown
	StateUntagged = directory.StateUntagged
	StateComplete = directory.StateComplete

	EventUp        = directory.EventUp
	EventSuspect   = directory.EventSuspect
	EventDown      = directory.EventDown
	EventUntagged  = directory.EventUntagged
	EventSynced    = directory.EventSynced
	EventStale     = directory.EventStale
	EventHeartbeat = directory.EventHeartbeat
	EventRetired   = directory.EventRetired
	EventUnretired = directory.EventUnretired
	EventUnlisted  = directory.EventUnlisted
	EventGap       = directory.EventGap

	PictureLive    = directory.PictureLive
	PictureFilling = directory.PictureFilling
	PictureStale   = directory.PictureStale
)

// The errors of package [directory].
var (
	ErrNotFound   = directory.ErrNotFound
	ErrConflict   = directory.ErrConflict
	ErrInvalid    = directory.ErrInvalid
	ErrSlowReader = directory.ErrSlowReader
	ErrCursorGone = directory.ErrCursorGone
)

// ParseID is [directory.ParseID].
func ParseID(text string) (ID, error) { return directory.ParseID(text) }

// ParsePrefix is [directory.ParsePrefix].
func ParsePrefix(text string) (Range, error) { return directory.ParsePrefix(text) }

// ParseRange is [directory.ParseRange].
func ParseRange(from, to string) (Range, error) { return directory.ParseRange(from, to) }

// Prefix is [directory.Prefix].
func Prefix(id ID, bits int) Range { return directory.Prefix(id, bits) }

// CheckWatch is [directory.CheckWatch].
func CheckWatch(ranges []Range) error { return directory.CheckWatch(ranges) }

// Members is [directory.Members].
func Members(ctx context.Context, pager Pager, r Range) iter.Seq2[Peer, error] {
	return directory.Members(ctx, pager, r)
}

// Pages is [directory.Pages].
func Pages(ctx context.Context, pager Pager, r Range) iter.Seq2[Page, error] {
	return directory.Pages(ctx, pager, r)
}

// Follow is [directory.Follow].
func Follow[M Peer | Record](r Range, first func(Range) (PageOf[M], error)) iter.Seq2[PageOf[M], error] {
	return directory.Follow(r, first)
}

// DownAfter is [directory.DownAfter].
func DownAfter(delay time.Duration, events iter.Seq2[Event, error]) iter.Seq2[Event, error] {
	return directory.DownAfter(delay, events)
}

// Tagged is [directory.Tagged].
func Tagged(tags []string, events iter.Seq2[Event, error]) iter.Seq2[Event, error] {
	return directory.Tagged(tags, events)
}
