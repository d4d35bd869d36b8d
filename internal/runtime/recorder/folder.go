package recorder

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A folder that was kept under none of the present keys and authorities may be a bench's, or may only have missed a rotation. A check asks others which.

const (
	// A check looks every checkPause whether the gateway is ready. After referees have left it open, it waits for OpenCheckPause.
	checkPause = 500 * time.Millisecond
	// OpenCheckPause is that longer wait.
	OpenCheckPause = 5 * time.Second
	// A finding must come so often in a row, since spares may meet one another a moment before their fleet.
	findingRounds = 3
	// checkLasts is how long silent seeds and a cut put the finding off, as they also mark answers for a day.
	checkLasts = 24 * time.Hour
)

// Owner is whose a folder is.
type Owner int

// It is not known yet, or is this fleet's, or another's.
const (
	UnknownOwner Owner = iota
	OwnFleet
	OtherFleet
)

// DoubtedFolder is what a folder in doubt says of its fleet.
type DoubtedFolder struct {
	// Tags name the keys and authorities that that has had.
	Tags []uint32
	// Size is zero if it was never counted. Stayed says that it was, with the seeds that the gateway still has.
	Size   int
	Stayed bool
}

// Survey is an input: what one round of a check has found.
type Survey struct {
	// Present are the tags of the gateway's own keys and authorities.
	Present []uint32
	// Joined says that the gateway has the fleet's roster. Without it, the rest is zero.
	Joined bool
	// That roster has Listed ids, and the folder's has Shared of those.
	Listed, Shared int
	// CutOff and LacksFleet say that this gateway may not be seeing the fleet: by its count, and by its seeds.
	CutOff, LacksFleet bool
	Referees           []Referee
	Unanswered         int
}

// Referee is another gateway's word. A companion is one that the folder lists.
type Referee struct {
	wire.Heritage
	Companion bool
}

// FolderReady is what a driver must do for a [FolderCheck].
type FolderReady struct {
	// Owner, once it is known, has the folder accepted or set aside.
	Owner Owner
	// FleetTags name the keys and authorities that the referees have had.
	FleetTags []uint32
	// WakeAt is when to make the next survey.
	WakeAt base.Time
}

// FolderCheck finds out whose a folder is.
type FolderCheck struct {
	folder DoubtedFolder
	began  base.Time
	// last is what so many rounds in a row have found.
	last   Owner
	rounds int
	ready  FolderReady
}

// NewFolderCheck begins one.
func NewFolderCheck(now base.Time, folder DoubtedFolder) *FolderCheck {
	return &FolderCheck{folder: folder, began: now}
}

// Step takes in a survey.
func (c *FolderCheck) Step(now base.Time, s Survey) {
	c.ready = FolderReady{WakeAt: now + checkPause}
	found := UnknownOwner
	if s.Joined {
		found = c.folder.owner(s, now-c.began > checkLasts)
	}
	if s.Joined && found == UnknownOwner {
		c.ready.WakeAt = now + OpenCheckPause
	}
	if found != c.last {
		c.last, c.rounds = found, 0
	}
	c.rounds++
	if c.folder.has(s.Present) {
		c.ready.Owner = OwnFleet
	} else if c.rounds >= findingRounds {
		c.ready.Owner = found
	}
	for _, r := range s.Referees {
		c.ready.FleetTags = append(c.ready.FleetTags, r.Tags...)
	}
}

// Ready returns what follows from the last survey.
func (c *FolderCheck) Ready() FolderReady { return c.ready }

func (f DoubtedFolder) has(tags []uint32) bool {
	return slices.ContainsFunc(tags, func(tag uint32) bool { return slices.Contains(f.Tags, tag) })
}

// owner accepts a folder wherever nobody can tell, since a false dark gateway can be retired, and a lost one is never seen.
// Once the check is overdue, neither a cut nor silent seeds count.
func (f DoubtedFolder) owner(s Survey, overdue bool) Owner {
	some := func(is func(Referee) bool) bool { return slices.ContainsFunc(s.Referees, is) }
	switch {
	case some(func(r Referee) bool { return f.has(r.Tags) }):
		return OwnFleet
	case s.CutOff && !overdue, 4*s.Unanswered > len(s.Referees):
		return UnknownOwner
	case 2*s.Shared > s.Listed, // All have been given a new key at once.
		some(func(r Referee) bool { return r.Companion && len(r.Tags) == 0 }),
		!some(func(r Referee) bool { return len(r.Tags) > 0 }):
		// A few that visit a bench may outnumber it, though it is far smaller than their fleet.
		largeEnough := f.Stayed || 2*s.Listed >= f.Size
		seesFleet := largeEnough && !s.LacksFleet && !some(func(r Referee) bool { return r.Unsure })
		if overdue || seesFleet {
			return OwnFleet
		}
	case some(func(r Referee) bool { return !r.Companion && !r.Unsure && len(r.Tags) > 0 }):
		return OtherFleet
	}
	return UnknownOwner
}
