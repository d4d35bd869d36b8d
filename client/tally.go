package client

import (
	"errors"
	"slices"

	"fernmoor.example/fernmoor/directory"
)

// worth ranks what an agent has said.
type worth uint8

const (
	// failed is no word at all.
	failed worth = iota
	// unsure is a retry, which may hold part of the answer.
	unsure
	// cutOff and whole leave out what their agent does not reach. The first is from the small side of a partition.
	cutOff
	whole
	// final is a reply that no other could better.
	final
)

func worthOf(err error, partitioned bool) worth {
	switch {
	case err == nil:
		return final
	case isRetry(err):
		return unsure
	case errors.Is(err, directory.ErrNotFound):
		return denial(partitioned)
	}
	return failed
}

func denial(partitioned bool) worth {
	if partitioned {
		return cutOff
	}
	return whole
}

// tally has each agent's word on one gateway or range. Lookups, ranges, streams, batches and watches all go by its one rule:
// that a gateway is there stands on any agent's word, and that it is not stands once each agent has said so too, or is not needed.
// Such a denial is marked only if all that gave it are cut off.
type tally []worth

// need reports whether a denial must wait for an agent's word. CutOff says that it would be marked.
type need func(agent int, cutOff bool) bool

func (t tally) best() worth { return slices.Max(t) }

// holdouts returns the agents that have given no sure word, and are needed. Each is looked at, so that the waits for several silent ones overlap.
func (t tally) holdouts(needed need) (agents []int) {
	for i, word := range t {
		if word < cutOff && needed(i, t.marked()) {
			agents = append(agents, i)
		}
	}
	return agents
}

// denies reports whether a denial stands.
func (t tally) denies(needed need) bool {
	return (t.best() == cutOff || t.best() == whole) && len(t.holdouts(needed)) == 0
}

func (t tally) marked() bool { return t.best() == cutOff }
