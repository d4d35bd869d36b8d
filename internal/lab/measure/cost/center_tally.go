package cost

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// longWait is beyond any calm answer on field links.
const longWait = 500 * time.Millisecond

// tally checks and counts a center's answers. Its methods are safe for concurrent use.
type tally struct {
	began time.Time
	// fleet is in id order.
	fleet []fernmoor.Peer

	mu       sync.Mutex
	storm    storm
	waits    []time.Duration
	refused  int
	troubled time.Duration
	wrong    error
}

// storm is a district that may be missing from answers. All of it is off from one time, and until another unless that is zero.
type storm struct {
	district    skipplus.Range
	from, until time.Time
}

func newTally(ids []skipplus.ID, addresses map[skipplus.ID]netip.AddrPort) *tally {
	t := &tally{began: time.Now()}
	for _, id := range ids {
		t.fleet = append(t.fleet, fernmoor.Peer{ID: id, Address: addresses[id]})
	}
	return t
}

func (t *tally) within(ids skipplus.Range) []fernmoor.Peer {
	byID := func(p fernmoor.Peer, id skipplus.ID) int { return cmp.Compare(p.ID, id) }
	from, _ := slices.BinarySearchFunc(t.fleet, ids.From, byID)
	to, found := slices.BinarySearchFunc(t.fleet, ids.To, byID)
	if found {
		to++
	}
	return t.fleet[from:to]
}

func (t *tally) setStorm(s storm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.storm = s
}

// refuse notes a request that has had no definite answer.
func (t *tally) refuse(a ask) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refused, t.troubled = t.refused+1, max(t.troubled, a.due.Sub(t.began))
}

// answer notes a definite answer, which lists some gateways in id order.
func (t *tally) answer(a ask, listed []fernmoor.Peer) {
	wait := time.Since(a.due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waits = append(t.waits, wait); wait > longWait {
		t.troubled = max(t.troubled, a.due.Sub(t.began))
	}
	if !t.truthful(a, listed) {
		t.wrong = fmt.Errorf("%w about %s to %s: %v", ErrWrong, a.ids.From, a.ids.To, listed)
	}
}

func (t *tally) truthful(a ask, listed []fernmoor.Peer) bool {
	s := t.storm
	offThroughout := !s.from.IsZero() && a.due.After(s.from) && s.until.IsZero()
	for _, gateway := range t.within(a.ids) {
		struck := s.district != (skipplus.Range{}) && s.district.Contains(gateway.ID)
		switch isListed := len(listed) > 0 && listed[0] == gateway; {
		case isListed && struck && offThroughout, !isListed && !struck:
			return false
		case isListed:
			listed = listed[1:]
		}
	}
	return len(listed) == 0
}

// report comes after the last answer.
func (t *tally) report(r *CenterResult) error {
	r.Answered, r.Refused, r.Troubled = len(t.waits), t.refused, t.troubled
	if slices.Sort(t.waits); len(t.waits) > 0 {
		r.Median, r.P99 = t.waits[len(t.waits)/2], t.waits[len(t.waits)*99/100]
	}
	return t.wrong
}
