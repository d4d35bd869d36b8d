package recorder

import (
	"math/rand/v2"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// Host is the running gateway. The recorder only reads it.
type Host interface {
	// Core returns nil while the first is being made.
	Core() *gateway.Gateway
	Situation() Situation
}

// Situation is what only the driver knows.
type Situation struct {
	// Paused says that the process plays frozen. Leaving says that it has said goodbye, or is saying it, which Gasping narrows to the latter.
	Paused, Leaving, Gasping bool
	// Starved says that it is short of processor.
	Starved bool
	// Loading says that the data folder has yet to be read. Remembers says that it shows, or may show, that the gateway has been in a fleet.
	Loading, Remembers bool
	// Inventoried says that an inventory stands in for the roster.
	Inventoried bool
	// Doubted is nil unless it is in doubt whether the data folder is of this fleet.
	Doubted *Doubted
}

// Doubted is what a folder in doubt holds. The gateway's own lists go by that.
type Doubted struct {
	Roster      gateway.Roster
	Retirements register.Table
}

// Config makes a recorder.
type Config struct {
	Host   Host
	Random *rand.Rand
	// HasFolder says that there is a data folder. Shared says that others may change it, as by a late mount or a restore.
	HasFolder, Shared bool
}

// Recorder plans the saves of one gateway, and feeds its outage list.
type Recorder struct {
	Config
	now base.Time

	peers     peerSaves
	sightings sightingSaves
	record    recordSaves
	feed      feedState
}

// Input is something that has happened. All are in input.go.
type Input interface{ step(*Recorder) }

// Ready is what a driver must do. It must answer each piece of work with the input that is named.
type Ready struct {
	// SavePeers asks for a save of the peers, the roster and the rest of what a gateway rejoins by, and then for [PeersSaved].
	SavePeers bool
	// Sightings, unless nil, are to be saved. A failure is answered with [SightingsFailed].
	Sightings *register.Witnessed
	// Tick, unless nil, is to be given to the outage list, and answered with [Ticked].
	Tick *Tick
	// SaveRecord, unless nil, is a save of the outage list, its history and the retirements. It is answered with [RecordSaved].
	SaveRecord *RecordSave
}

// New returns one that has nothing planned.
func New(config Config) *Recorder {
	return &Recorder{Config: config, peers: newPeerSaves(), sightings: newSightingSaves(), record: newRecordSaves()}
}

// Step takes in an input. The core may be in the middle of a call.
func (r *Recorder) Step(now base.Time, in Input) {
	r.now = now
	in.step(r)
}

// WakeAt returns when Ready must next be called. Any Step may change that.
func (r *Recorder) WakeAt() base.Time {
	return min(r.peers.wakeAt(), r.sightings.wakeAt(), r.record.wakeAt())
}

// Ready returns what is due, and takes it that the driver does that.
func (r *Recorder) Ready(now base.Time) Ready {
	r.now = now
	s := r.Host.Situation()
	return Ready{SavePeers: r.peersDue(s), Sightings: r.sightingsDue(s), Tick: r.tickDue(), SaveRecord: r.recordDue()}
}

// jitter returns a random time below a limit.
func (r *Recorder) jitter(limit base.Time) base.Time { return base.Time(r.Random.Int64N(int64(limit))) }
