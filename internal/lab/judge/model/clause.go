package model

// Clause is a part of the design, or something that it assumes.
type Clause uint32

// The clauses of the rule, of the join and of the roster, and then the assumptions.
const (
	// VetoByViews: an id that a neighbor's view lists is not denied.
	VetoByViews Clause = 1 << iota
	// VetoOutlastsViews: nor is it for a while after the last view has dropped it.
	VetoOutlastsViews
	// VetoOutlastsListers: or after that view itself has been dropped.
	VetoOutlastsListers
	// VetoOutlastsVerdicts: that holds even just after the judge's own verdict on it, where there are few ways, as in these fleets.
	VetoOutlastsVerdicts
	// VetoOfWitnesses: with many ways it still does, if that view's holder reached it during the trial.
	// VetoOfNewViews: or if a view has gained it since.
	VetoOfNewViews
	VetoOfWitnesses
	// FormerNeighbors go on ending ranges for a while.
	FormerNeighbors
	// RestartAfterDeafness: a gateway that has heard nobody for long gives up its tenure.
	RestartAfterDeafness

	// WaitForPlace: a joiner waits until all that it knows of in its range hold it.
	WaitForPlace
	// WaitForReferrals: that includes those whom a neighbor named before it made room for the joiner.
	WaitForReferrals
	// WaitAfterSilence: if it gives one of those up, it waits as long as a tenure needs.
	WaitAfterSilence
	// ConsentLapses: so it does if a holder has been silent for long enough to have reached a verdict on it.
	ConsentLapses
	// HeldThroughout: a wait counts only if a gateway that reaches the joiner holds it to the end.
	HeldThroughout
	// WaitAmongJoiners: it also waits if a neighbor is joining too.
	WaitAmongJoiners
	// WaitAfterLoss: or if a neighbor has lately lost one of its own.
	WaitAfterLoss
	// WaitAfterOwnLoss: or if it has itself.
	WaitAfterOwnLoss

	// WaitForSpread: a joiner that is new to a trusted roster waits for the news to spread.
	WaitForSpread
	// WaitWithoutRoster: so does one whose neighbors have no trusted roster.
	WaitWithoutRoster
	// WaitAfterPull: and one whose neighbor's roster has only just caught up, for that may have more than the others.
	WaitAfterPull
	// WaitAgainAfterLoss: the news may have died with a neighbor, so what the rosters have said counts no longer.
	WaitAgainAfterLoss
	// DistrustDisk: a roster from disk is not trusted until it has caught up.
	DistrustDisk

	// StrangerIsASign: an acknowledged neighbor that a trusted roster lacks silences all that lack it.
	StrangerIsASign
	// NameJoiners: so do the joiners that a crowd names to the first trusted roster that it meets.
	NameJoiners
	// SignsWhilePulling: and so does an id of each page that is pulled in bulk.
	SignsWhilePulling
	// SeekWhileShort: a roster that has had a sign pulls from neighbors that show no digest.
	SeekWhileShort

	// RepairInTime assumes that repair is done at some moment of each wait, and before each verdict on a gateway that runs.
	RepairInTime
	// FadesEndInTime assumes that a fade ends before any verdict on it, and before a wait that began in it.
	FadesEndInTime
	// PullsGoOn assumes that a roster that has a neighbor to pull from gets a page in each wait.
	PullsGoOn
	// SpreadInTime assumes that by the end of a wait, what one running roster had, all have.
	SpreadInTime
)

// design is the whole, less some clauses.
type design struct{ without Clause }

func (d design) with(c Clause) bool { return d.without&c == 0 }
