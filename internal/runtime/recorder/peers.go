package recorder

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Peers and the roster are saved soon after the first change, which is when a gateway has most to lose. Then the pause grows, to spare the flash.
const (
	FirstSavePause  = time.Second
	savePauseGrowth = 8
	LastSavePause   = time.Hour
	// FailedSavePause is how far the pause grows while saves fail, which spares a full disk and the log.
	FailedSavePause = time.Minute
	// maxPutOffs of 1 to 3 s each let a gateway that is always starved save all the same.
	maxPutOffs = 10
)

// A blackout of the whole fleet loses every id that is on no disk. So a new gateway's neighbors save it soon, and the rest in their own time.
const (
	// newcomerPause lets one save begin before the next is planned. A gateway meets few new ids in its life, so the flash needs no more.
	newcomerPause = FirstSavePause
	// maxNewcomers is more than a gateway has neighbors.
	maxNewcomers = 64
)

// SavePlan is that growing pause.
type SavePlan struct {
	// DueAt is never unless a save is planned. Pause comes before the one after that.
	DueAt, Pause base.Time
}

// NewSavePlan returns that of a run that has just begun.
func NewSavePlan() SavePlan { return SavePlan{DueAt: base.Never, Pause: FirstSavePause} }

// NoteChange plans a save, unless one is planned.
func (p *SavePlan) NoteChange(now base.Time, random *rand.Rand) {
	if p.DueAt == base.Never {
		p.DueAt = now + p.Pause + base.Time(random.Int64N(int64(p.Pause/4)))
		p.Pause = min(p.Pause*savePauseGrowth, LastSavePause)
	}
}

type peerSaves struct {
	SavePlan
	// retryPause is zero unless the last save failed.
	retryPause base.Time
	putOff     int
	// pressing: the planned save has a new size or neighbor, which no other disk may have.
	pressing    bool
	rateNoticed bool

	// stored is the roster as it was last read, or handed to a save.
	stored gateway.Roster
	// unlisted are neighbors that it lacks, and that the core's roster has yet to take in.
	unlisted []skipplus.ID
	// newcomerAt is when to plan a save for one that it has taken in. That is not before restsUntil.
	newcomerAt, restsUntil base.Time
}

func newPeerSaves() peerSaves {
	return peerSaves{SavePlan: NewSavePlan(), newcomerAt: base.Never}
}

func (p *peerSaves) wakeAt() base.Time { return min(p.DueAt, p.newcomerAt) }

// planPeers notes that the peers or the roster may have changed.
func (r *Recorder) planPeers() {
	if r.HasFolder {
		r.peers.NoteChange(r.now, r.Random)
	}
}

func (r *Recorder) savePeersSoon() {
	if r.HasFolder {
		r.planPeers()
		r.peers.DueAt = min(r.peers.DueAt, r.now+r.jitter(FirstSavePause))
	}
}

func (r *Recorder) retryPeers() {
	p := &r.peers
	p.retryPause = min(max(2*p.retryPause, FirstSavePause), FailedSavePause)
	r.planPeers()
	p.DueAt = r.now + p.retryPause
}

// noticeRate saves a run's first news of the link's rate soon. The rest waits with the peers, as it may never end.
func (r *Recorder) noticeRate() {
	if !r.peers.rateNoticed {
		r.peers.rateNoticed = true
		r.savePeersSoon()
	}
}

func (r *Recorder) noticeNeighbor(id skipplus.ID) {
	p := &r.peers
	if r.HasFolder && !p.stored.Known.Has(id) {
		p.unlisted = append(p.unlisted[max(len(p.unlisted)-maxNewcomers, 0):], id)
		r.findNewcomers()
	}
}

// findNewcomers follows any change of the roster.
func (r *Recorder) findNewcomers() {
	p, core := &r.peers, r.Host.Core()
	if core == nil {
		return
	}
	before := len(p.unlisted)
	p.unlisted = slices.DeleteFunc(p.unlisted, core.Roster().Known.Has)
	if len(p.unlisted) < before {
		p.newcomerAt = max(r.now, p.restsUntil)
	}
}

func (r *Recorder) peersDue(s Situation) bool {
	p := &r.peers
	if p.newcomerAt <= r.now {
		p.newcomerAt, p.restsUntil, p.pressing = base.Never, r.now+newcomerPause, true
		r.savePeersSoon()
	}
	if p.DueAt > r.now {
		return false
	}
	// A starved processor, or the last of the power, is left to the protocol for a while.
	yields := s.Starved && !p.pressing
	if p.putOff < maxPutOffs && (yields || s.Gasping) {
		p.putOff++
		p.DueAt = r.now + FirstSavePause + r.jitter(2*FirstSavePause)
		return false
	}
	p.DueAt, p.putOff, p.pressing = base.Never, 0, false
	if s.Paused {
		r.retryPeers()
		return false
	}
	p.stored, p.newcomerAt = r.Host.Core().Roster(), base.Never
	return true
}
