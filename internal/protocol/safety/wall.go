package safety

import "time"

// The last release's word of a wall, which is a block that has only overloaded relays across it.
const (
	// WallLasts is how long the word holds.
	WallLasts = 10 * time.Second
	// WallEvery is how often it is renewed. One renewal may be lost.
	WallEvery = 4 * time.Second
	// WallEchoes is how long word from farther off is taken for a gateway's own, come back. A renewal still fits in before it lapses.
	WallEchoes = WallLasts / 2
	// WallBefore is how long before the word the block may have begun.
	WallBefore = Patience
)

// SecondOpinion is how long an origin asks by other ways before it takes the denial of a gateway that is cut off, and marks its answer.
const SecondOpinion = 2 * time.Second
