// Package exchange runs the Sync between neighbors: the one message that carries
// probes, echoes, views and readings of the link.
package exchange

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// Exchange sends and takes in the Syncs. All its state lies with the neighbors.
type Exchange struct {
	self     *base.Self
	port     *session.Port
	pacer    *pacer.Pacer
	table    *overlay.Table
	detector *detector.Detector
	contacts *contact.Contacts
	hooks    Hooks
	// splitAudits is how many in a row have found this gateway held at two addresses.
	splitAudits uint8
}

// New joins the layers below into an exchange.
func New(self *base.Self, port *session.Port, link *pacer.Pacer, table *overlay.Table, watch *detector.Detector, contacts *contact.Contacts, hooks Hooks) Exchange {
	return Exchange{self, port, link, table, watch, contacts, hooks, 0}
}
