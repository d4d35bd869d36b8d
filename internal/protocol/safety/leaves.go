package safety

import "time"

// The waits that the denial of a leaf rests on.
// A call that goes unanswered proves nothing, since a NAT may have forgotten a running leaf.
const (
	// LeafFade is the longest that a running leaf's link may pass nothing.
	LeafFade = 5 * time.Second
	// WordLasts is how long a host's word that it has no lease counts, from when it was asked for.
	// A leaf may change hosts between two words, so this comes out of its grace.
	WordLasts = 5 * time.Second
	// Grace is how long a lease outlasts the keep-alive that is due.
	// It holds a fade, a round trip, and tries to spare.
	Grace = LeafFade + LongestRoundTrip + WordLasts + 2*time.Second

	// LongestKeepalive is the most that a leaf may have between two.
	LongestKeepalive = time.Hour

	// GoodbyeIsNews is for how long a site's word of a goodbye is enough. The next run joins only once it has reached
	// both sites, or has tried for the grace.
	GoodbyeIsNews = Grace - LongestRoundTrip - WordLasts

	// SlowTryEvery is the time between the tries of a leaf that has lost a site.
	SlowTryEvery = 25 * time.Second
	// SlowGrace takes the place of Grace for those. It holds eight of them.
	// A host that may have missed a leaf's tries also waits for a keep-alive and this, before it trusts its leases.
	SlowGrace = Grace + 8*SlowTryEvery

	// HostStall is the shortest stall in which a host may have missed tries.
	HostStall = 2 * time.Second
	// HostMisses is how many seconds' worth of datagrams a host's socket may drop within a Grace.
	// A leaf with 30% loss of its own then still loses under one lease in a million.
	HostMisses = 4 * time.Second
	// HostQuiet is how long a site may hear no leaf, while one is overdue, before it takes its own link for failed.
	HostQuiet = 5 * time.Second

	// ListAgrees is how long a list of leaves counts as current after a neighbor has shown the same.
	// That is two probes and a retry.
	ListAgrees = 5 * time.Second
	// ListGossip is how long a new entry of that list takes to reach the largest fleet, with a
	// fetch where gossip has missed.
	ListGossip = 10 * time.Second
	// ListSpreads is how long it may take to be in every copy that counts as current.
	ListSpreads = ListGossip + ListAgrees
)
