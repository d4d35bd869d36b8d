package why

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Facts are all that has been gathered about a gateway that a lookup has not found.
type Facts struct {
	ID  skipplus.ID
	Now time.Time
	// Undecided is the reason of that lookup's retry. It is empty after a denial.
	Undecided   string
	Partitioned bool
	// HostsHeard says that it is a leaf, that all its hosts have answered, and that the asker is not cut off. A mark then hides no later run.
	HostsHeard bool
	// Unheard says that the fleet's lists of ids are at hand, and lack this one.
	Unheard bool
	// Certificates says that the fleet has them. RevokedBefore, unless zero, ends all that were issued for the id earlier.
	Certificates  bool
	RevokedBefore time.Time
	// Outage is what the outage list has, if anything. Watched says that a return would have shown there by now.
	Outage           *directory.Dark
	Watched, Retired bool
	Testimonies      []Testimony
	// PortClosed says that a datagram to [Facts.LastAddress] was turned back.
	PortClosed bool
	Feeder     Feeder
}

// Testimony is one gateway's recollection.
type Testimony struct {
	wire.Recollection
	// At is when it came.
	At time.Time
	// Near says that the witness is among [Witnesses], or is a host of the leaf, and so would have met any later run.
	Near bool
}

// sign is one with its witness.
type sign struct {
	wire.Sign
	from *Testimony
	at   time.Time
}

func (s *sign) since() time.Time { return s.at.Add(-millis(s.ForMs)) }

func (s *sign) warns(code base.WarningCode) bool { return slices.Contains(s.Warnings, string(code)) }

// The tests for a sign.
func isWord(s *sign) bool     { return s.Kind <= wire.SignLastGasp }
func isFarewell(s *sign) bool { return s.Kind == wire.SignGoodbye || s.Kind == wire.SignLastGasp }
func isProved(s *sign) bool   { return !s.Kind.Claim() }
func isRefusal(s *sign) bool  { return s.Kind >= wire.SignWrongKey }
func isGreeting(s *sign) bool { return s.Kind == wire.SignGreeting }
func isCall(s *sign) bool     { return s.Kind == wire.SignCall }

// millis keeps junk from overflowing.
func millis(count uint64) time.Duration {
	const longest = 10 * 365 * 24 * time.Hour / time.Millisecond
	return time.Duration(min(count, uint64(longest))) * time.Millisecond
}

// signs are those of all witnesses, the newest first.
type signs []*sign

func (f *Facts) signs() (all signs) {
	for i := range f.Testimonies {
		from := &f.Testimonies[i]
		for _, s := range from.Signs {
			if s.Kind <= wire.SignRevoked { // A later release may have others.
				all = append(all, &sign{s, from, from.At.Add(-millis(s.AgeMs))})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *sign) int { return b.at.Compare(a.at) })
	return all
}

// newest returns nil if none passes the test.
func (all signs) newest(test func(*sign) bool) *sign {
	if i := slices.IndexFunc(all, test); i >= 0 {
		return all[i]
	}
	return nil
}

func (all signs) those(test func(*sign) bool) signs {
	return slices.DeleteFunc(slices.Clone(all), func(s *sign) bool { return !test(s) })
}

// ofRun returns the signs of the run that one is of. It takes nil for none.
func (all signs) ofRun(one *sign) signs {
	return all.those(func(s *sign) bool { return one != nil && isProved(s) && s.Boot == one.Boot })
}

// LastAddress is where the gateway was last proved to be. It is not valid if that is unknown.
func (f *Facts) LastAddress() netip.AddrPort {
	if word := f.signs().newest(isWord); word != nil && !f.listShowsRunAfter(word.at, lateWord) {
		return word.Address
	}
	if f.Outage != nil {
		return f.Outage.Gateway.Address
	}
	return netip.AddrPort{}
}
