package door

// localDesks is how many local requests are worked out at once. They wait for nothing but the processor,
// so a crowd of them would only use up their memory, and stand before all else in the scheduler's queue.
const localDesks = 8

// awaitDesk has a local request wait for its turn while it holds no memory. A connection has one such under way at most.
func (c *caller) awaitDesk(h head) {
	if c.server.config.Classify(c.unread[:h.length]) != Local {
		return
	}
	c.settleRefusals()
	c.guest.SetIdle(false)
	c.server.desks <- struct{}{}
	c.guest.SetIdle(c.lastUnderWay() == nil)
	c.atDesk.Store(true)
}

// leaveDesk is called when the request ends, and before it waits for its client or for an earlier answer.
func (c *caller) leaveDesk() {
	if c.atDesk.Swap(false) {
		<-c.server.desks
	}
}
