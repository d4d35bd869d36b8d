package store

import (
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/base/permit"
)

// Probe finds out whether a folder's disk takes writes, and writes nothing. However many ask, one thread waits for the disk.
type Probe struct {
	mu sync.Mutex
	// done is closed when the latest try has ended.
	done chan struct{}
}

// Answers reports false if the disk hangs. Nothing can end a process that waits for such a disk, so a client must not try a permit there.
func (p *Probe) Answers(dir string, within time.Duration) bool {
	// Even the removal of a file that does not exist waits for a frozen file system.
	return p.ends(func() { permit.Use(dir, "none", "") }, within)
}

func (p *Probe) ends(try func(), within time.Duration) bool {
	p.mu.Lock()
	done := p.done
	if done == nil {
		done = make(chan struct{})
		p.done = done
		go func() {
			try()
			p.mu.Lock()
			p.done = nil
			p.mu.Unlock()
			close(done)
		}()
	}
	p.mu.Unlock()
	select {
	case <-done:
		return true
	case <-time.After(within):
		return false
	}
}
