package contact

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// candidate is a pointer outside the stable set.
type candidate struct {
	wire.Pointer
	bits  skipplus.Bits
	duty  duty
	state state
	// alive: it has answered this gateway, or the one that handed it over.
	alive bool
	// joining: it has called, and said that it is not acknowledged.
	joining bool
	// triedListed: it has been tried while some view listed it.
	triedListed bool
	// rationed: it has been challenged in vain for minutes, so this challenge gets one bare try.
	rationed bool
	// member: it has called, and said that it is acknowledged, before this gateway knew any that is. So its silence is no sign of death.
	member bool
	// acknowledged: it said so when it echoed as a rival. shortLived: it is a lost peer that died before it was.
	acknowledged, shortLived bool
	// relayed: it called a hub, which passed it on unanswered. For a seed, the last knock was through a neighbor.
	relayed bool
	// common: it is a seed that a neighbor with a lower id has too, which returns at the same time.
	common bool
	// owed: it is due a Sync, with echo unless that is zero.
	owed bool
	echo uint32
	// name, unless zero, numbers the name that a seed was resolved from.
	name uint8
	// handoff is the nonce of the last offer.
	handoff uint32
	// via is the hub that passed it on. For a lost peer it is the other address that it last answered from, and for a twin, who told of it.
	via netip.AddrPort
	// boot is that of the run which echoed as a rival, at echoedAt. holderBoot is that of the neighbor which had its id by then, if any.
	boot, holderBoot uint64
	echoedAt         base.Time
	// If it has waited for a gateway that its id is known at, that ends at waitsUntil.
	waited     bool
	waitsUntil base.Time

	challenge base.Challenge
	// dueAt is when to try again to prove it, or to hand it off.
	dueAt base.Time
	pace
	// silentSince is when a lost peer said goodbye, or first went unanswered.
	silentSince base.Checked[base.Time]
}

// duty says what a gateway owes to a candidate, which keeps the highest that it was given.
type duty uint8

const (
	// rumor comes from the view of a neighbor that is gone, and is likely gone too.
	rumor duty = iota
	// caller is a stranger that sent a Sync. It keeps its own pointer and will call again.
	caller
	// passing is a caller that another gateway passed on.
	passing
	// hearsay comes from a neighbor's view or a referral.
	hearsay
	// held may be the only link to its gateway. It leaves only by proof, by hand-off or as a lost peer.
	held
)

// state says what is being done about a candidate.
type state uint8

const (
	// surplus is not wanted here. It is handed off if held or passing, and otherwise dropped.
	surplus state = iota
	// runnerUp is wanted, but waits for nearer candidates that would displace it.
	runnerUp
	// chosen is wanted, and is being challenged.
	chosen
	// screened is being challenged, whether wanted or not.
	screened
	// offered is in a hand-off that has yet to be confirmed.
	offered
	// rival has echoed, but a neighbor at another address has its id.
	rival
	// knocking is a seed or a lost peer, tried slowly for ever.
	knocking
	// spared is a lost peer that lives, but is a hub too busy to answer. It is tried as seldom as a seed.
	spared
	states
)

// event is what can change a candidate's state.
type event uint8

const (
	// The selection finds it unwanted, wanted if nearer ones fail, or wanted in any case.
	unwanted event = iota
	wantedLater
	wantedNow
	// unvouched: it may be junk, and should not be handed on untried.
	unvouched
	// offer: it has been sent to its heir.
	offer
	// It has echoed, and is not wanted, or its id is taken.
	echoedUnwanted
	echoedAsRival
	// contested: the neighbor with its id has gone, or has had its time to answer.
	contested
	// heardByHub: a third gateway says that this address passed this gateway on.
	heardByHub
	events
)

// transitions gives the next state. A candidate leaves these states in four ways. Its echo makes it
// a neighbor, if it is wanted. Its heir takes it. It is dropped, if it is not held. Or it is held
// and stays silent, and is then knocking until anybody answers at its address.
var transitions = [states][events]state{
	//         unwanted, wantedLater, wantedNow, unvouched, offer, echoedUnwanted, echoedAsRival, contested, heardByHub
	surplus:  {surplus, runnerUp, chosen, screened, offered, surplus, rival, surplus, surplus},
	runnerUp: {surplus, runnerUp, chosen, screened, offered, surplus, rival, runnerUp, runnerUp},
	chosen:   {surplus, runnerUp, chosen, screened, chosen, surplus, rival, chosen, chosen},
	screened: {screened, screened, screened, screened, screened, surplus, rival, screened, screened},
	offered:  {offered, runnerUp, chosen, screened, offered, offered, rival, offered, offered},
	rival:    {rival, rival, rival, rival, rival, surplus, rival, surplus, rival},
	knocking: {knocking, knocking, knocking, knocking, knocking, knocking, knocking, knocking, spared},
	spared:   {spared, spared, spared, spared, spared, spared, spared, spared, spared},
}

func (c *candidate) on(e event) { c.state = transitions[c.state%states][e] }

// challenged reports whether it is being proved from here.
func (c *candidate) challenged() bool { return c.state == chosen || c.state == screened }

// leaving reports whether it is bound for an heir, if it has the duty for that.
func (c *candidate) leaving() bool { return c.state == surplus || c.state == offered }

// overdue candidates have missed an answer, and no longer keep others waiting.
func (c *candidate) overdue() bool { return c.challenge.Tries > 1 }
