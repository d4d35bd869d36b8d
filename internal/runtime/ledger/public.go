package ledger

import "fernmoor.example/fernmoor/directory"

// What a ledger tells is in the types that clients read.
//
//nolint:revive // Each is described where it is defined.
type (
	Counts   = directory.Counts
	Date     = directory.Date
	Feeder   = directory.Feeder
	Gap      = directory.Gap
	Gateway  = directory.PictureMember
	History  = directory.History
	Layout   = directory.Layout
	Picture  = directory.Picture
	Request  = directory.PictureRequest
	Sighting = directory.Sighting
	State    = directory.MemberState
	Status   = directory.PictureStatus
	Trust    = directory.Trust
)

// Their values and limits.
const (
	Live         = directory.PictureLive
	Filling      = directory.PictureFilling
	Stale        = directory.PictureStale
	Up           = directory.MemberUp
	Suspect      = directory.MemberSuspect
	Dark         = directory.MemberDark
	Retired      = directory.MemberRetired
	MaxListed    = directory.MaxListed
	NoticeWithin = directory.NoticeWithin
)
