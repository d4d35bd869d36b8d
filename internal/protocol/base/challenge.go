package base

// TryMask covers the bits of a nonce that number its tries, so that an echo
// says which try got through.
const TryMask = 31

// Challenge is a question that only a gateway which receives at an address,
// now, can answer. Any try's echo will do, however late.
type Challenge struct {
	Nonce           uint32
	Tries           uint8
	FirstAt, LastAt Time
}

// Open reports whether an echo is awaited.
func (c Challenge) Open() bool { return c.Nonce != 0 }

// Matches reports whether an echo answers this challenge.
func (c Challenge) Matches(echo uint32) bool { return c.Open() && echo&^TryMask == c.Nonce }

// Try returns the nonce for one more try, opening the challenge if need be.
func (s *Self) Try(c *Challenge) uint32 {
	if !c.Open() {
		*c = Challenge{Nonce: s.Nonce(), FirstAt: s.Now}
	}
	number := min(c.Tries, TryMask)
	c.Tries, c.LastAt = number+1, s.Now
	return c.Nonce | uint32(number)
}

// Audit makes a challenge one that could have been sent.
func (c *Challenge) Audit(now Time) {
	if c.Nonce &^= TryMask; !c.Open() {
		*c = Challenge{}
	}
	c.FirstAt, c.LastAt = min(c.FirstAt, now), min(c.LastAt, now)
}
