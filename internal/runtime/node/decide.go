package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// The errors of a gateway that stops, and of a change that nobody waits for.
var (
	ErrStopping  = keeper.ErrStopping
	ErrAbandoned = keeper.ErrAbandoned
)

// Retire is [keeper.Keeper.Decide], for the dark gateways of a range.
func (n *Node) Retire(r skipplus.Range) (int, error) { return n.RetireUnless(r, nil) }

// RetireUnless is Retire, but for [ErrAbandoned] if abandoned is true after all waits. That may be nil.
func (n *Node) RetireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	return n.decide(recorder.Request{IDs: r}, abandoned)
}

// Unretire undoes Retire, and is like it.
func (n *Node) Unretire(r skipplus.Range) (int, error) { return n.UnretireUnless(r, nil) }

// UnretireUnless is like RetireUnless.
func (n *Node) UnretireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	return n.decide(recorder.Request{IDs: r, Undo: true}, abandoned)
}

func (n *Node) decide(request recorder.Request, abandoned func() bool) (count int, _ error) {
	ended := make(chan error, 1)
	done := func(changed int, err error) {
		count = changed
		ended <- err
	}
	if !n.turn(func() { n.keeper.Decide(request, abandoned, done) }) {
		return 0, ErrStopping
	}
	err := <-ended
	return count, err
}

// AwaitRetirements reports whether this run has heard the fleet's retirements. Just after the start it waits for them.
func (n *Node) AwaitRetirements() bool {
	for {
		n.mu.Lock()
		fetched, stopped := n.keeper.Fetched(), n.stopped
		n.mu.Unlock()
		if fetched.Level || !fetched.Soon || stopped {
			return fetched.Level
		}
		time.Sleep(recorder.LookEvery)
	}
}

// Revocations returns those that the gateway holds.
func (n *Node) Revocations() (register.Table, error) {
	held, err := n.keeper.Keyring()
	return held.All(), err
}

// Revoke is [keeper.Keeper.Revoke].
func (n *Node) Revoke(entries ...register.Entry) error {
	ended := make(chan error, 1)
	n.keeper.Revoke(entries, func(err error) { ended <- err })
	return <-ended
}

// Save writes the peers and the roster to the data folder now, if they have changed.
func (n *Node) Save() error { return <-n.disk.begin(n.keeper.Folder.SavePeers) }

// Recalling reports whether the stored record has yet to be read.
func (n *Node) Recalling() (loading bool) {
	n.hold(func() { loading = n.keeper.Loading() })
	return loading
}

// Remembers reports whether the gateway's data folder shows, or may show, that it has been in a fleet.
func (n *Node) Remembers() (remembers bool) {
	n.hold(func() { remembers = n.keeper.Remembers() })
	return remembers
}
