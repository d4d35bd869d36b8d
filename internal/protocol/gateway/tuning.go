package gateway

import "time"

const (
	// minSleep keeps a driver from spinning on deadlines that lie close together.
	minSleep = time.Millisecond
	// auditEvery is how often derived state is derived again.
	// Junk may last that long, and must be repaired within the 30 s after which lookups have to be right.
	auditEvery = 8 * time.Second
	// After behindAfter with work always due, the steps of repair take turns to go first.
	behindAfter = time.Second
	// One pass in so many then begins with the mending, and one with any step. With the usual budget
	// that is rare: such a gateway is behind only beside the dead, and catches up by its verdicts.
	frequentTurn, rareTurn = 3, 24
	// A budget is tiny if the usual one is over tinyBudget times as large. Once it is behind, one pass in doubtsTurn begins with the doubts.
	tinyBudget, doubtsTurn = 4, 4
)
