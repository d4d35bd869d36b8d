package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// News is a kind of Watched event.
type News uint8

// The kinds. Begun starts a watch with an empty list. Left and Silent are the two reasons for down.
const (
	Begun News = iota
	Up
	Suspect
	Left
	Silent
	Synced
	Stale
)

func (n News) String() string {
	return [...]string{"begun", "up", "suspect", "down (left)", "down (silent)", "synced", "stale", "unknown"}[min(n, Stale+1)]
}

// Watched is what the client of a gateway's watch was told.
type Watched struct {
	At      time.Duration
	Gateway skipplus.ID
	News    News
	// Peer comes with Up, Suspect, Left and Silent.
	Peer scenario.Pointer
	// Partitioned is as in a Reply.
	Partitioned bool
}

func (w Watched) encode(e *encoder) {
	e.begin(kindWatched, w.At, w.Gateway)
	e.ints(WithMark(w.News, w.Partitioned))
	e.pointer(w.Peer, w.Gateway)
}
