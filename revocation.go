package fernmoor

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// Revocations returns those that the gateway holds, from a number on. It must have credentials.
func (g *Gateway) Revocations(start ID) (Revocations, error) {
	table, err := (*node.Node)(g).Revocations()
	page := Revocations{Revocations: []Revocation{}}
	for e := range table.Within(Range{From: start, To: ^ID(0)}) {
		if len(page.Revocations) == MaxRevocations {
			page.Next = &e.Key
			break
		}
		page.Revocations = append(page.Revocations, Revocation{Number: e.Key, Version: e.Version, Signature: []byte(e.Note)})
	}
	return page, err
}

// Revoke checks revocations, stores them and spreads them to the fleet. It is safe to repeat.
// A gateway that is cut off does so too, and returns a [*RetryError], since the rest of the fleet has yet to hear.
func (g *Gateway) Revoke(revocations ...Revocation) error {
	entries := make([]wire.Entry, len(revocations))
	for i, r := range revocations {
		entries[i] = wire.Entry{Key: r.Number, Version: r.Version, Note: wire.Note(r.Signature)}
	}
	before := (*node.Node)(g).Status()
	if err := (*node.Node)(g).Revoke(entries...); err != nil {
		return err
	}
	if !before.Joined || slices.ContainsFunc(before.Warnings, func(w base.Warning) bool {
		return w.Code == base.WarnIsolated || w.Code == base.WarnPartitioned || w.Code == base.WarnRevoked
	}) {
		return &RetryError{Reason: "this gateway has stored the revocation, but is cut off from the fleet: repeat it through another", After: retryAfter}
	}
	return nil
}
