package roofline

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// job is what some traffic is charged to.
type job uint8

const (
	// repair is shared out among deaths, joins and upkeep, by when it is sent.
	repair job = iota
	lookups
	ranges
	watches
	jobs
)

// purpose is what a message is for.
type purpose uint8

const (
	probe purpose = iota
	probeAgain
	echo
	wholeView
	viewChange
	notice
	challenge
	challengeAgain
	strangerEcho
	query
	queryCopy
	queryInDoubt
	queryHop
	queryHopInDoubt
	call
	callAgain
	opening
	handOver
	rosterQuery
	introduction
	word
	wordWithAddresses
	denial
	list
	pending
	rosterList
	protest
	// byKind plus a message's kind is the purpose of all others, so a new kind needs no change here.
	byKind
	wireKinds = 64
	purposes  = byKind + wireKinds
)

var purposeNames = [byKind]string{
	probe: "probe", probeAgain: "probe again", echo: "echo", wholeView: "whole view", viewChange: "change of view", notice: "notice",
	challenge: "challenge", challengeAgain: "challenge again", strangerEcho: "echo to a stranger",
	query: "query", queryCopy: "copy of a query", queryInDoubt: "query in doubt", queryHop: "query passed on", queryHopInDoubt: "query in doubt passed on",
	call: "call", callAgain: "call again", opening: "opening", handOver: "hand-over", rosterQuery: "query of a roster", introduction: "introduction",
	word: "own word", wordWithAddresses: "own word with addresses", denial: "denial", list: "collector's list", pending: "pending",
	rosterList: "roster's list", protest: "protest",
}

func either(when bool, then, otherwise purpose) purpose {
	if when {
		return then
	}
	return otherwise
}

// purposeOf takes a message and its kind on the wire.
func purposeOf(message wire.Message, kind byte) purpose {
	switch m := message.(type) {
	case *wire.Sync:
		return purposeOfSync(m)
	case *wire.Query:
		return purposeOfQuery(m)
	case *wire.Report:
		return purposeOfReport(m)
	default:
		return byKind + purpose(kind%wireKinds)
	}
}

func purposeOfSync(m *wire.Sync) purpose {
	again := m.Nonce&base.TryMask > 0
	switch {
	case !m.Neighbor && m.Echo != 0:
		return strangerEcho
	case !m.Neighbor:
		return either(again, challengeAgain, challenge)
	case m.Reset:
		return wholeView
	case len(m.Added)+len(m.Removed) > 0:
		return viewChange
	case m.Nonce != 0:
		return either(again, probeAgain, probe)
	default:
		return either(m.Echo != 0, echo, notice)
	}
}

func purposeOfQuery(m *wire.Query) purpose {
	switch {
	case m.Purpose == wire.List || m.Way == wire.Help:
		return handOver
	case m.Purpose == wire.Expect:
		return rosterQuery
	case m.Purpose == wire.Introduce:
		return introduction
	case m.Purpose == wire.Open:
		return opening
	case m.Origin.IsValid():
		return either(m.Doubt, queryHopInDoubt, queryHop)
	case m.To.ID == m.Subject:
		return either(m.Copy > 0, callAgain, call)
	case m.Doubt:
		return queryInDoubt
	default:
		return either(m.Copy > 0, queryCopy, query)
	}
}

func purposeOfReport(m *wire.Report) purpose {
	const flanks = 2
	switch m.Finding {
	case wire.OwnWord:
		return either(len(m.Near) > flanks, wordWithAddresses, word)
	case wire.Result:
		return either(m.Range.From == m.Range.To, denial, list)
	case wire.Expected:
		return rosterList
	default:
		return pending
	}
}

func jobOf(p wire.Purpose) job {
	switch p {
	case wire.Locate:
		return lookups
	case wire.Introduce:
		return repair
	default:
		return ranges
	}
}
