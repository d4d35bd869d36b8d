package fernmoor

import (
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// Revocations returns those that the gateway holds, from a number on. It must have credentials.
// The list ends before [FirstOfCutoffs], unless it starts there or later.
func (g *Gateway) Revocations(start ID) (Revocations, error) {
	table, err := (*node.Node)(g).Revocations()
	page := Revocations{Revocations: []Revocation{}}
	numbers := Range{From: start, To: FirstOfCutoffs - 1}
	if start >= FirstOfCutoffs {
		numbers.To = ^ID(0)
	}
	for e := range table.Within(numbers) {
		if len(page.Revocations) == MaxRevocations {
			page.Next = &e.Key
			break
		}
		page.Revocations = append(page.Revocations, Revocation{Number: e.Key, Version: e.Version, Signature: []byte(e.Note)})
	}
	return page, err
}

// Revoke checks revocations, stores them and spreads them to the fleet. It is safe to repeat.
// It returns nil once the gateway has reached its fleet, and its neighbors have stored them too, which takes a second or two.
// After [ErrInvalid] nothing has changed. A [*RetryError] says that they may yet take effect, as when the gateway is cut off or among the revoked.
func (g *Gateway) Revoke(revocations ...Revocation) error {
	entries := make([]wire.Entry, len(revocations))
	for i, r := range revocations {
		entries[i] = wire.Entry{Key: r.Number, Version: r.Version, Note: wire.Note(r.Signature)}
	}
	return (*node.Node)(g).Revoke(entries...)
}
