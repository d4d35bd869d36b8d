package door

import "math"

const (
	// leastAllowance has room for a full batch, or for lookups and a few watches, whatever the gateway holds.
	leastAllowance = 6 << 20
	// slack is what any gateway may hold, for which the usual limits leave room.
	slack = 11 << 20
	// idleBurst connections with no request are let in although memory is short.
	idleBurst = 128
	// Watches last, so they get only one part in watchShare of a reduced allowance. So do connections.
	watchShare, connectionShare = 3, 3
)

// Held returns the memory that the clients of this Server, and of those beside it, are charged with.
func (s *Server) Held() int64 { return s.requestsHold() - s.elsewhere.Load() + s.connectionsHold() }

// Allow lowers the memory for those clients, or raises it again as far as the usual. It returns how many watches fit, or [math.MaxInt].
func (s *Server) Allow(bytes int64) (watches int) {
	bytes = max(bytes, leastAllowance+s.elsewhere.Load())
	if bytes >= s.usualBytes-slack {
		s.withheld.Store(0)
		return math.MaxInt
	}
	s.withheld.Store(s.usualBytes - bytes)
	s.shedIdle()
	return int(bytes / watchShare / exchangeBytes)
}

// requestsHold counts half of what bulk requests are charged. The rest is for the garbage of decoding, which a collector that is short of room does not keep.
func (l *ledger) requestsHold() int64 { return l.charged() - l.classHolds(Bulk)/2 }

func (l *ledger) charged() int64 {
	held := l.usualBytes - l.spareBytes + l.elsewhere.Load()
	for class := range l.accounts {
		held -= l.accounts[class].free.Load()
	}
	return held
}

func (l *ledger) classHolds(class Class) int64 {
	return class.bytesAt(l.scale) - l.accounts[class].free.Load()
}

func (l *ledger) connectionsHold() int64 {
	return plainBytes*int64(len(l.plain.places.taken)) + sealedBytes*int64(len(l.sealed.places.taken))
}

// reduced returns the allowance, if it is under the usual.
func (l *ledger) reduced() (bytes int64, ok bool) {
	withheld := l.withheld.Load()
	return l.usualBytes - withheld, withheld > 0
}

// overdrawn reports whether a request of a class that has just been charged is too much for a reduced allowance.
func (l *ledger) overdrawn(class Class) bool {
	bytes, ok := l.reduced()
	if !ok || class == Local {
		return false
	}
	return l.requestsHold()+min(l.connectionsHold(), bytes/connectionShare) > bytes || class == Watch && l.classHolds(Watch) > bytes/watchShare
}

// roomForConnections is what the requests leave them.
func (l *ledger) roomForConnections() (bytes int64, reduced bool) {
	allowed, reduced := l.reduced()
	if !reduced {
		return allowed - l.charged(), false
	}
	return min(allowed-l.requestsHold(), allowed/connectionShare), true
}

// overcrowded is like overdrawn, for a connection. The last few idle ones are never closed, and must not keep others out.
func (l *ledger) overcrowded() bool {
	bytes, reduced := l.roomForConnections()
	if reduced {
		return l.connectionsHold() > max(bytes, 0)+keptIdle*(plainBytes+sealedBytes+plainBytes)
	}
	// A burst of connections is too new to give way. The next wait until it can, which is within evictAfter.
	l.shedIdle()
	return l.connectionsHold() > bytes && l.plain.places.idleCount() >= idleBurst
}
