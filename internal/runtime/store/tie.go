package store

import (
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// The tie file is one sealed line, with an id and a turn. It exists only in a site that has yet to meet its fleet.
const (
	tieName   = "tie"
	tieFormat = "fernmoor tie 1 %016x %d\n"
)

// loadTie returns nothing for a file that is missing or damaged. The neighbors then have the word.
func (f *Folder) loadTie() (tie base.Tie) {
	stored, _ := f.read(tieName)
	content, sound := unseal(stored)
	if _, err := fmt.Sscanf(content, tieFormat, (*uint64)(&tie.ID), &tie.Turn); err != nil || !sound {
		return base.Tie{}
	}
	tie.Known = true
	return tie
}

func (f *Folder) saveTie(tie base.Tie) error {
	if tie.Known {
		return f.replace(tieName, seal(fmt.Sprintf(tieFormat, uint64(tie.ID), tie.Turn)))
	}
	return f.remove(tieName)
}
