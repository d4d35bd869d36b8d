package node

import (
	"runtime"
	"slices"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/proof"
)

const (
	// A worker takes checksAtOnce, and the core gets up to concludedAtOnce back in one turn.
	checksAtOnce, concludedAtOnce = 8, 256
	// behindChecks take a core about a round.
	behindChecks = proof.MaxChecks / 4
)

// checker is a [proof.Checker] on all cores but one.
type checker struct {
	node *Node

	mu            sync.Mutex
	waiting, done []*proof.Check
	idleWorkers   int
	// concluding: a goroutine hands the done ones back. If each worker did, the socket would get only one turn in so many.
	concluding bool
}

// newChecker returns nil where the core is better off checking by itself.
func (n *Node) newChecker() proof.Checker { //nolint:ireturn // The core asks whether it is nil.
	if spare := runtime.GOMAXPROCS(0) - 1; spare > 0 && n.IsCenter() {
		return &checker{node: n, idleWorkers: spare}
	}
	return nil
}

func (c *checker) Take(check *proof.Check) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting)+len(c.done) >= proof.MaxChecks {
		return false
	}
	if c.waiting = append(c.waiting, check); c.idleWorkers > 0 {
		c.idleWorkers--
		go c.work()
	}
	return true
}

func (c *checker) Behind() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting)+len(c.done) >= behindChecks
}

func (c *checker) work() {
	for checks := c.exchange(nil); len(checks) > 0; checks = c.exchange(checks) {
		for _, check := range checks {
			check.Run()
		}
	}
}

// exchange takes a worker's checks that are done. It ends the worker if it returns none.
func (c *checker) exchange(done []*proof.Check) []*proof.Check {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done = append(c.done, done...); len(c.done) > 0 && !c.concluding {
		c.concluding = true
		go c.conclude()
	}
	if len(c.waiting) == 0 {
		c.idleWorkers++
	}
	return takeFirst(&c.waiting, checksAtOnce)
}

func (c *checker) conclude() {
	n := c.node
	for more := true; more; {
		running := n.call(func() {
			var checks []*proof.Check
			if checks, more = c.takeDone(); !n.paused {
				n.core.Conclude(n.now, checks)
			}
		})
		more = more && running
	}
}

// takeDone ends the concluding unless there are more.
func (c *checker) takeDone() (checks []*proof.Check, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	checks = takeFirst(&c.done, concludedAtOnce)
	c.concluding = len(c.done) > 0
	return checks, c.concluding
}

func takeFirst(checks *[]*proof.Check, most int) []*proof.Check {
	first := slices.Clone((*checks)[:min(most, len(*checks))])
	*checks = slices.Delete(*checks, 0, len(first))
	return first
}
