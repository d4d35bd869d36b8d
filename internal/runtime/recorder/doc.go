// Package recorder decides what a gateway stores, and when it confirms that to a client.
//
// Like the protocol's core, it has no goroutine, lock, clock or file. Each of its parts is a state machine:
// a driver tells it what has happened with Step, and learns from Ready what to do and when to step it again.
// The agent is one such driver, and the simulator another.
package recorder
