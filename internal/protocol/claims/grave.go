package claims

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// ObituaryLife is long enough to carry a dead district's lookups until most of it is back.
const ObituaryLife = 10 * time.Minute

// grave is a gateway of which others hold obituaries. This gateway's will ends there:
// a joiner amends the nearest obituaries, and would miss one that passed over those from afar.
type grave struct {
	id    skipplus.ID
	until base.Time
}

// Grave returns the nearest of the lately dead on one side, as far as this gateway has heard.
func (c *Claims) Grave(side base.Side) (skipplus.ID, bool) {
	g := c.gaps[side].grave
	return g.id, g.until != 0 && c.self.Now < g.until && g.until <= c.self.Now+ObituaryLife && base.SideOf(c.self.ID, g.id) == side
}

// HeardGone notes a gateway beside this one that has died or left.
func (c *Claims) HeardGone(id skipplus.ID) {
	side := base.SideOf(c.self.ID, id)
	if old, kept := c.Grave(side); !kept || !skipplus.Between(c.self.ID, old, id) {
		if c.gaps[side].grave = (grave{id, c.self.Now + ObituaryLife}); c.Covers(id) && (!kept || old != id) {
			c.publish()
		}
	}
}
