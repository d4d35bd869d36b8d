package base

// HoldReason says why a gateway has taken a block to be possible, and so has its losses wait.
type HoldReason uint8

// The reasons.
const (
	NoHold HoldReason = iota
	// HoldSlowSuspect: a suspect is so slow that it may be the end of a pair.
	HoldSlowSuspect
	// HoldSlowWitness: a suspect has a slow neighbor, which may be the only way to it.
	HoldSlowWitness
	// HoldDistantNeighbor: this side is cut off, and a distant neighbor may be the end of its pair.
	HoldDistantNeighbor
	// HoldGrownBlock: a tie stands that does not explain a suspect.
	HoldGrownBlock
	// HoldSmallSide: this side is cut off, and its word must cross a slow link.
	HoldSmallSide
	// HoldWordAcross: another gateway that fell silent with a suspect runs.
	HoldWordAcross
	// HoldSlowCrossing: word of a lost gateway comes by a slow way.
	HoldSlowCrossing
	// HoldWall: a way hears several that several others miss.
	HoldWall
	// HoldRace: a lost gateway answers just one other, and a surer sign would come after the verdicts.
	HoldRace
	// HoldPoorWitness: a lost gateway runs, and word that it answers may be slow.
	HoldPoorWitness
	// HoldAnswer: a lost gateway answers another.
	HoldAnswer
	// HoldDetour: a neighbor behind a relay is being tried for proof of a tie.
	HoldDetour
	// HoldAsWay: this gateway seems to lie between two sides.
	HoldAsWay
	// HoldWeather: several have fallen silent in bad weather, after a calm.
	HoldWeather
	// HoldReasons is how many there are, with NoHold.
	HoldReasons
)

func (r HoldReason) String() string {
	return [HoldReasons]string{
		"none", "slow-suspect", "slow-witness", "distant-neighbor", "grown-block", "small-side", "word-across",
		"slow-crossing", "wall", "race", "poor-witness", "answer", "detour", "as-way", "weather",
	}[r]
}
