// Package contact holds every pointer outside the stable set, and sees each to its
// end: proved and made a neighbor, handed off toward its place, or knocked on for ever.
package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// parts are what the types of this package work with.
type parts struct {
	self     *base.Self
	port     *session.Port
	pacer    *pacer.Pacer
	table    *overlay.Table
	detector *detector.Detector
	contacts *Contacts
	hooks    Hooks
}

// Contacts holds the leads, and proves those that the stable set wants.
type Contacts struct {
	parts
	leads leadTable

	Knocks  Knocks
	Courier Courier
	Twin    Twin
}

// Init readies an empty set of contacts in place, since its parts point at it.
func (c *Contacts) Init(self *base.Self, port *session.Port, link *pacer.Pacer, table *overlay.Table, watch *detector.Detector, hooks Hooks) {
	shared := parts{self, port, link, table, watch, c, hooks}
	*c = Contacts{parts: shared, Knocks: Knocks{parts: shared}, Courier: Courier{shared}, Twin: Twin{parts: shared}}
}

// Hooks is what first contact needs of the layers above.
type Hooks interface {
	// Settled reports whether this gateway has been locally stable for the hold-down.
	Settled() bool
	// Yielded is called when this gateway has given its id up to a twin.
	Yielded()
}
