package node

import (
	"runtime"
	"slices"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/proof"
)

const (
	// A worker takes leastChecks at a time, or one in checksShare of those that wait. Each return has the core look through all that wait.
	leastChecks, checksShare = 8, 16
	// behindChecks take a core about a round.
	behindChecks = proof.MaxChecks / 4
)

// checker is a [proof.Checker] on all cores but one.
type checker struct {
	node *Node

	mu          sync.Mutex
	waiting     []*proof.Check
	idleWorkers int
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
	if len(c.waiting) >= proof.MaxChecks {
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
	return len(c.waiting) >= behindChecks
}

func (c *checker) work() {
	n := c.node
	for checks := c.next(); len(checks) > 0; checks = c.next() {
		for _, check := range checks {
			check.Run()
		}
		n.call(func() {
			if !n.paused {
				n.core.Conclude(n.now, checks)
			}
		})
	}
}

// next ends the worker if it returns none.
func (c *checker) next() []*proof.Check {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := min(max(leastChecks, len(c.waiting)/checksShare), len(c.waiting))
	if count == 0 {
		c.idleWorkers++
	}
	checks := slices.Clone(c.waiting[:count])
	c.waiting = slices.Delete(c.waiting, 0, count)
	return checks
}
