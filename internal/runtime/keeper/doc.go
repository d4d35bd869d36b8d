// Package keeper keeps a gateway's data folder and outage list. It opens the folder, finds out whose that is, saves when
// the recorder says so, and carries each retirement and revocation from its arrival to its answer.
//
// It has no goroutine, lock, clock or file, and never sleeps: a [Driver] has those. The agent is one driver and the
// simulator another, so both run all of this.
//
// Its state has two halves. A [Keeper] is used in the gateway's turns, under the driver's mutex. A [Folder] is used in
// the disk's turn, by one job at a time. A job may wait for a turn of the gateway, but never the other way round.
package keeper
