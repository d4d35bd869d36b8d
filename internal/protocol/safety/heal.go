package safety

import "time"

// LongestHeal is how long a gateway that was cut off marks its denials after the heal, if repair never comes to rest around it.
// By then even those on the slowest links have met the rest, and given up their tenures.
func (l Link) LongestHeal() time.Duration { return l.Repair() + Settling }
