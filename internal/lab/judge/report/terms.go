package report

// These fail a run as a broken promise does, and stand in a Violation's Promise.
const (
	// MissedTarget is a scenario's own deadline for repair, earlier than P2's.
	MissedTarget = "target"
	// Crashed is a gateway that ended without being told to.
	Crashed = "crash"
)

// promises are in the order of the page. Those of leaves show only for a fleet that has some. The last two are no promises, and show only if they failed.
var promises = []struct{ id, name string }{
	{"P1", "Never a wrong gateway, and every request ends"},
	{"P2", "Any connected state repairs into exact SKIP+"},
	{"P3", "Few hops and few neighbors"},
	{"P4", "An acknowledged gateway is found, and a calm fleet answers"},
	{"P5", "A gateway never floods"},
	{"P6", "Mass rejoins, stale pointers and overload are survived"},
	{"P7", "A partition heals by itself"},
	{"P8", "Not-found is earned"},
	{"P9", "Trouble stays local"},
	{"L1", "A found leaf has run lately enough"},
	{"L2", "A running leaf is never denied without the mark"},
	{"L3", "A dead leaf is denied in time"},
	{"L4", "Leaves outlast the loss of a host or a site, with no mark"},
	{"L5", "A leaf keeps to its data"},
	{MissedTarget, "Repair by the scenario's own deadline"},
	{Crashed, "No gateway ends by itself"},
}

// Kind says what sort of thing a violation is, whichever promise it falls under.
type Kind string

// The kinds of violation.
const (
	Wrong      Kind = "wrong"
	Denial     Kind = "denial"
	Refusal    Kind = "refusal"
	Late       Kind = "late"
	Detour     Kind = "detour"
	Mark       Kind = "mark"
	Flood      Kind = "flood"
	Unrepaired Kind = "unrepaired"
	Crash      Kind = "crash"
)

// Excuse is a reason why something was no violation.
type Excuse string

// The excuses. Meaning words each.
const (
	DeniedAfterOwnOutage    Excuse = "denied_after_own_outage"
	DeniedOnBadLink         Excuse = "denied_on_bad_link"
	DeniedBehindBlock       Excuse = "denied_behind_block"
	DeniedWhileCutOff       Excuse = "denied_while_cut_off"
	DeniedInUpheaval        Excuse = "denied_in_upheaval"
	RefusedAfterOwnFault    Excuse = "refused_after_own_fault"
	RefusedAfterMemberFault Excuse = "refused_after_member_fault"
	RefusedAlone            Excuse = "refused_alone"
	RefusedInUpheaval       Excuse = "refused_in_upheaval"
	RefusedOverBudget       Excuse = "refused_over_budget"
	LeafOutOfReach          Excuse = "leaf_out_of_reach"
	LeafOnOneSite           Excuse = "leaf_on_one_site"
	LeafMarked              Excuse = "leaf_marked"
	RefusedForLeaf          Excuse = "refused_for_leaf"
	RepairBesideTrouble     Excuse = "repair_beside_trouble"
)

// Meaning completes a count of the excuse's uses.
func (e Excuse) Meaning() string {
	return map[Excuse]string{
		DeniedAfterOwnOutage:    "denials within 30 s of the target's own pause or move",
		DeniedOnBadLink:         "denials with the origin or target on a link worse than P8 covers",
		DeniedBehindBlock:       "denials of a target that blocks kept from its neighbors and from two thirds of the fleet",
		DeniedWhileCutOff:       "denials with no stable pointer left between the origin or target and the rest",
		DeniedInUpheaval:        "denials while an overlay rebuilt after a heal, planted garbage or a cold start",
		RefusedAfterOwnFault:    "refusals within 30 s of a fault that named the origin or target",
		RefusedAfterMemberFault: "refusals of a range within 30 s of a member's crash, return or the like",
		RefusedAlone:            "refusals at an origin with no other gateway to ask",
		RefusedInUpheaval:       "refusals while an overlay rebuilt after a heal, planted garbage or a cold start",
		RefusedOverBudget:       "refusals at an origin that asked more than its budget or link carries",
		LeafOutOfReach:          "denials of a running leaf that had lately been unable to reach either site",
		LeafOnOneSite:           "denials of a running leaf that lost one site while the other could not say so",
		LeafMarked:              "marked denials of a running leaf while no site was in order",
		RefusedForLeaf:          "refusals while a leaf's lease had yet to lapse, or the leaf could not be called",
		RepairBesideTrouble:     "repairs left unfinished only next to a standing block or bad link",
	}[e]
}
