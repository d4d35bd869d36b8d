package door

import "math"

const (
	// leastAllowance keeps lookups, small batches and a few watches going, whatever the gateway holds.
	leastAllowance = 6 << 20
	// Watches last, so they get only one part in watchShare of a reduced allowance. So do connections.
	watchShare, connectionShare = 3, 3
)

// Held returns the memory that the clients of this Server, and of those beside it, are charged with.
func (s *Server) Held() int64 { return s.requestsHold() + s.connectionsHold() }

// Allow lowers the memory for those clients, or raises it again as far as the usual. It returns how many watches fit.
func (s *Server) Allow(bytes int64) (watches int) {
	bytes = max(bytes, leastAllowance)
	if s.withheld.Store(max(s.usualBytes-bytes, 0)); bytes >= s.usualBytes {
		return math.MaxInt
	}
	s.shedIdle()
	return int(bytes / watchShare / exchangeBytes)
}

func (l *ledger) requestsHold() int64 {
	held := l.usualBytes - l.spareBytes
	for class := range l.accounts {
		held -= l.accounts[class].free.Load()
	}
	return held
}

func (l *ledger) watchesHold() int64 { return classBytes[Watch] - l.accounts[Watch].free.Load() }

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
	return ok && class != Local && (l.requestsHold() > bytes || class == Watch && l.watchesHold() > bytes/watchShare)
}

// overcrowded is like overdrawn, for a connection.
func (l *ledger) overcrowded() bool {
	bytes, ok := l.reduced()
	return ok && l.connectionsHold() > bytes/connectionShare+keptIdle*sealedBytes
}
