package gateway

import "time"

// These constants tune one gateway. Gateways that differ in them still work
// together, but the hold-down must stay long against everyone's detection time.
const (
	// minSleep keeps a driver from spinning on deadlines that lie close together.
	minSleep = time.Millisecond
	// auditEvery is how often derived state is derived again.
	// Junk may last that long, and must be repaired within the 30 s after which lookups have to be right.
	auditEvery = 8 * time.Second

	// adjacentEvery and sweepEvery are the probe periods for the two id-adjacent
	// neighbors and for the rest. They make up nearly all idle traffic.
	adjacentEvery = 2 * time.Second
	sweepEvery    = 60 * time.Second
	// minSilence is the least silence that ends in a verdict.
	minSilence = 2 * time.Second
	// maxPatience bounds how long a full link, at either end, can put a verdict off.
	maxPatience = 15 * time.Second
	// floodedPatience times that is granted to a neighbor that keeps saying that its link is full.
	floodedPatience = 4
	// maxTryGap bounds the time between tries, so that slow links lengthen a verdict only by their round trip.
	maxTryGap = 500 * time.Millisecond
	// alarmEvery is the least time between two probes of the whole stable set.
	alarmEvery = 2 * time.Second
	// stormSuspects at once are a sign that a whole area has failed.
	stormSuspects = 3
	// maxReach is how many hops an alarm travels on the word of one gateway.
	maxReach = 2
	// shunFor is how long a suspected hint is left unused. Its holder reaches a verdict sooner.
	shunFor = 4 * time.Second
	// A wake-up later than lateWake spoils measurements, and one later than stall voids all claims.
	lateWake = 300 * time.Millisecond
	stall    = 2 * time.Second

	// holdDown is how long both ends of a gap must be locally stable before they
	// may vouch for it without having inherited it. It must outlast the time that
	// a survivor inside the gap needs to notice its loss and reach one of them.
	holdDown = 4 * time.Second
	// lazyView is how long a changed view may wait for a neighbor that it is no news to.
	lazyView = 700 * time.Millisecond

	// firstKnock grows by half each time, up to isolatedKnock while a gateway has no neighbor.
	firstKnock    = 400 * time.Millisecond
	isolatedKnock = 3 * time.Second
	// lostKnock is the time between knocks on lost peers, over all of them;
	// minKnock and maxKnock bound the time between two on the same address.
	lostKnock = 2500 * time.Millisecond
	minKnock  = 10 * time.Second
	maxKnock  = 80 * time.Second
	// seedKnock is the time between knocks that one seed gets from the whole fleet.
	seedKnock = 200 * time.Millisecond

	// warnFor is how long a warning outlives its last cause.
	warnFor = 30 * time.Second
)

// Caps, all applied on insertion.
const (
	// With maxHeld pointers, stable and temporary, a table takes no more hand-offs, and with
	// maxHeld+maxUnheld no more hearsay. The rest of MaxPointers is for knocks that are answered.
	maxHeld   = 1664
	maxUnheld = 256
	// maxScreened is how many doubtful leads are challenged at a time. With over hubLeads, a gateway is a hub.
	maxScreened   = 128
	hubLeads      = 256
	maxLost       = 48
	maxRemembered = 128
	maxSeeds      = 64
	maxHints      = 1 << 15
	maxSuspects   = 24
	maxReferrals  = 32
	// maxAnsweredCallers is the backlog of strangers above which they are passed on, not answered.
	maxAnsweredCallers = 48
)
