// Package recorder decides what a gateway stores and when, what its outage list is told, and when a decision is confirmed to a client.
//
// Like the protocol's core, it has no goroutine, lock, clock or file. A driver tells it what has happened with Step,
// and learns from Ready what to do and when to ask again. The agent is one such driver, and the simulator another.
//
// A [Recorder] lasts for a run. Each retirement or undoing has a [Decision] of its own, each revocation a [Confirmation], and a folder in doubt a [FolderCheck].
package recorder
