package fleet

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// watch follows one life of a gateway. It keeps a copy of the gateway's state
// and, between begin and end, records each change.
type watch struct {
	id     skipplus.ID
	round  time.Duration
	layout *layout.Layout

	mu sync.Mutex
	// neighbors are in id order.
	neighbors         []scenario.Pointer
	joined            bool
	stable, temporary int
	// peaks are the highest so far, and risen says that they are not on record yet.
	peaks transport.Peaks
	risen bool

	recorder *recorder
	sizes    *record.Meter
	// bornAt is set for a life that began on record.
	bornAt *time.Duration
	// beganAt is the time of the state that the record begins with. A change that was still on its way then goes after it.
	beganAt time.Duration
}

// newWatch takes a nil recorder for a life that begins before the record does.
func newWatch(id skipplus.ID, round time.Duration, l *layout.Layout, r *recorder) *watch {
	w := &watch{id: id, round: round, layout: l}
	if r != nil {
		w.recorder, w.sizes, w.bornAt = r, record.NewMeter(id, w.round, r.Write), new(r.now())
	}
	return w
}

func (w *watch) born() (at time.Duration, onRecord bool) {
	if w.bornAt == nil {
		return 0, false
	}
	return *w.bornAt, true
}

// begin records the present state. presumedJoined is what a reader assumes without a Join.
func (w *watch) begin(r *recorder, presumedJoined bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recorder, w.sizes = r, record.NewMeter(w.id, w.round, r.Write)
	now := r.now()
	w.beganAt = now
	r.Write(record.Table{At: now, Gateway: w.id, Neighbors: w.neighbors})
	w.sizes.Sizes(now, w.stable, w.temporary)
	if w.joined != presumedJoined {
		r.Write(record.Join{At: now, Gateway: w.id, Withdrawn: !w.joined})
	}
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recorder != nil && w.risen {
		now := w.recorder.now()
		w.writeTraffic(record.Traffic{From: now - w.round, To: now})
	}
	w.recorder = nil
}

func (w *watch) traffic(from, to time.Duration, datagrams, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recorder != nil {
		w.writeTraffic(record.Traffic{From: from, To: to, Datagrams: datagrams, Bytes: bytes})
	}
}

// writeTraffic knows a stretch's peaks only if they were new highs. Otherwise it
// gives the means, which are a lower bound and still show a gateway that was busy.
func (w *watch) writeTraffic(t record.Traffic) {
	t.Gateway = w.id
	t.PeakDatagrams, t.PeakBytes = w.peaks.DatagramsPerRound, w.peaks.BytesPerRound
	if w.risen {
		t.LargestBytes, w.risen = w.peaks.DatagramBytes, false
	} else {
		rounds := int((t.To-t.From)/w.round) + 1
		t.PeakDatagrams, t.PeakBytes = min(t.PeakDatagrams, t.Datagrams/rounds), min(t.PeakBytes, t.Bytes/rounds)
	}
	w.recorder.Write(t)
}

var changes = map[node.Kind]record.Change{
	node.NeighborAdded: record.Added, node.NeighborRemoved: record.Removed, node.PeerLost: record.Evicted,
}

func (w *watch) observe(o node.Observation) {
	peer := scenario.Pointer{ID: o.ID, Slot: w.layout.Slot(o.Address)}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.copyChange(o, peer)
	if w.recorder == nil {
		return
	}
	switch at := max(w.recorder.at(o.UnixNs), w.beganAt); o.Kind {
	case node.Joined, node.Unjoined:
		w.recorder.Write(record.Join{At: at, Gateway: w.id, Withdrawn: !w.joined})
	case node.NeighborAdded, node.NeighborRemoved, node.PeerLost:
		w.recorder.Write(record.Neighbor{At: at, Gateway: w.id, Change: changes[o.Kind], Peer: peer})
	case node.Table:
		w.sizes.Sizes(at, o.Stable, o.Temporary)
	default:
	}
}

func (w *watch) copyChange(o node.Observation, peer scenario.Pointer) {
	place, held := slices.BinarySearchFunc(w.neighbors, peer.ID, func(p scenario.Pointer, id skipplus.ID) int {
		return cmp.Compare(p.ID, id)
	})
	switch o.Kind {
	case node.Joined, node.Unjoined:
		w.joined = o.Kind == node.Joined
	case node.NeighborAdded:
		if held {
			w.neighbors[place] = peer
		} else {
			w.neighbors = slices.Insert(w.neighbors, place, peer)
		}
	case node.NeighborRemoved:
		if held && w.neighbors[place] == peer {
			w.neighbors = slices.Delete(w.neighbors, place, place+1)
		}
	case node.Table:
		w.stable, w.temporary = o.Stable, o.Temporary
	case node.Peak:
		w.peaks, w.risen = o.Peaks, true
	default:
	}
}

// state compares the gateway with what SKIP+ gives it.
func (w *watch) state(expected []scenario.Pointer) (joined, exact bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.joined, w.temporary == 0 && slices.Equal(w.neighbors, expected)
}
