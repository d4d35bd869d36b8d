package tenure_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	own = 100
	// moment is less than any wait, and long more than all.
	moment, long = 300 * time.Millisecond, 30 * time.Second
	// spread is what the rosters are said to need.
	spread = 10 * time.Second
)

type rig struct {
	*repairtest.Rig
	tenure tenure.Tenure
	fleet  fleet
	t      *testing.T
	// says is each neighbor's standing, if it is not that of a calm one.
	says map[skipplus.ID]wire.Standing
}

// newRig returns a gateway that has just started, and whose neighbors have their true bits.
func newRig(t *testing.T, joined bool, neighbors ...skipplus.ID) *rig {
	r := &rig{Rig: repairtest.NewRig(own), t: t, says: map[skipplus.ID]wire.Standing{}}
	r.Self.Joined = joined
	r.tenure = tenure.New(tenure.Parts{Self: &r.Self, Port: &r.Port, Pacer: &r.Pacer, Table: &r.Table, Detector: &r.Detector, Contacts: &r.Contacts, Fleet: &r.fleet})
	for _, id := range neighbors {
		r.meet(id)
	}
	return r
}

func tenured(t *testing.T, neighbors ...skipplus.ID) *rig {
	r := newRig(t, true, neighbors...)
	r.pass(long)
	return r
}

func (r *rig) meet(id skipplus.ID) {
	if r.Neighbor(id) == nil && r.Table.Rule().Wants(id, r.Self.BitsOf(id)) {
		n := r.Table.Add(coretest.Peer(id), r.Self.BitsOf(id))
		n.Echoed(r.Self.Now, 0)
		r.tenure.Added(n)
		r.Show(id)
	}
}

// lose removes a neighbor, and passes that on as the gateway's hooks do.
func (r *rig) lose(id skipplus.ID, why overlay.Removal) {
	n := r.Neighbor(id)
	view := r.Table.ViewOf(n)
	if r.Table.Remove(n, why); n.PresumedDead() {
		r.tenure.PresumedDead(n)
	}
	r.tenure.Forgot(view)
	r.tenure.Removed(n, why)
}

// pass lets time go by, in which all neighbors are heard.
func (r *rig) pass(period time.Duration) {
	for range period / r.Self.Round {
		r.Self.Now += r.Self.Round
		for _, n := range r.Table.Neighbors {
			standing, special := r.says[n.ID]
			if !special {
				standing.Roster = 1
			}
			r.tenure.OnStanding(n, &standing)
		}
		r.tenure.Review(spread)
		r.tenure.Audit()
	}
}

// after returns the first id beyond another whose first bit is that of this gateway, or is not.
func after(id skipplus.ID, same bool) skipplus.ID {
	bit := func(id skipplus.ID) skipplus.Bits { return skipplus.BitsOf(skipplus.DefaultNetwork, id) >> 63 }
	for id += 5; (bit(id) == bit(own)) != same; {
		id++
	}
	return id
}

// The range to the right ends at edge, for the ids that do not share this gateway's first bit.
var (
	near   = after(own, true)
	inside = after(near, false)
	edge   = after(inside, false)
	beyond = after(edge, false)
)

func (r *rig) mustJudge(when string, id skipplus.ID, want tenure.Standing) {
	r.t.Helper()
	if got := r.tenure.Judge(id, tenure.Recent); got != want {
		names := [...]string{tenure.Outside: "outside", tenure.Vetoed: "vetoed", tenure.Absent: "absent"}
		r.t.Errorf("%s, %d is %s, want %s", when, id, names[got], names[want])
	}
}

func TestTenureTakesTimeAndCoversOnlyTheRange(t *testing.T) {
	r := newRig(t, true, near, edge)
	r.pass(moment)
	r.mustJudge("at the start", inside, tenure.Outside)
	for r.tenure.Judge(inside, tenure.Recent) != tenure.Absent {
		r.pass(moment)
	}
	if r.tenure.Judge(inside, tenure.Settled) != tenure.Outside {
		t.Error("a tenure that has just begun counts as settled")
	}
	r.pass(long)
	for id, want := range map[skipplus.ID]tenure.Standing{inside: tenure.Absent, 1: tenure.Absent, near: tenure.Vetoed, beyond: tenure.Outside, own: tenure.Outside} {
		r.mustJudge("in the end", id, want)
	}
}

func TestAViewVetoesForLongerThanAFadeAfterItsLastWord(t *testing.T) {
	r := tenured(t, near, edge)
	r.Show(near, inside)
	r.pass(long)
	r.mustJudge("while listed", inside, tenure.Vetoed)
	r.Show(near)
	r.tenure.Unlisted(inside)
	r.pass(1500 * time.Millisecond)
	r.mustJudge("a fade later", inside, tenure.Vetoed)
	r.pass(long)
	r.mustJudge("in the end", inside, tenure.Absent)
}

func TestWhatOnlyALostNeighborListedIsNotDeniedAtOnce(t *testing.T) {
	for _, why := range [...]overlay.Removal{overlay.Silent, overlay.Displaced} {
		r := tenured(t, near, edge)
		r.Show(edge, inside)
		r.lose(edge, why)
		r.mustJudge("as that goes", inside, tenure.Vetoed)
	}
}

func TestAnOldVerdictDoesNotOutrankAViewThatWentOnListing(t *testing.T) {
	r := tenured(t, near, edge)
	r.Show(near, edge)
	r.lose(edge, overlay.Silent)
	r.pass(long / 3)
	r.Show(near)
	r.tenure.Unlisted(edge)
	r.mustJudge("in what may be a fade", edge, tenure.Vetoed)
}

func TestOnlyAVerdictOrGoodbyeLetsANeighborBeDeniedAtOnce(t *testing.T) {
	for why, want := range map[overlay.Removal]tenure.Standing{
		overlay.Silent: tenure.Absent, overlay.Departed: tenure.Absent,
		overlay.Abandoned: tenure.Vetoed, overlay.Moved: tenure.Vetoed, overlay.Misnamed: tenure.Vetoed, overlay.Unproved: tenure.Vetoed,
		overlay.Erased: tenure.Outside, overlay.Yielded: tenure.Outside,
	} {
		r := tenured(t, near, edge)
		r.lose(edge, why)
		r.pass(moment)
		r.mustJudge("at once", edge, want)
		r.mustJudge("at once", beyond, tenure.Outside)
		r.pass(long)
		r.mustJudge("in the end", edge, tenure.Absent)
		r.mustJudge("in the end", beyond, tenure.Absent)
	}
}

func TestNearABlockGainedTenureWaitsForRelaysAndTheDeadDoNot(t *testing.T) {
	for blocked, want := range map[skipplus.ID]tenure.Standing{near: tenure.Outside, edge: tenure.Outside, 0: tenure.Absent} {
		r := tenured(t, near, edge)
		r.says[blocked] = wire.Standing{Roster: 1, Blocked: true}
		r.pass(moment)
		r.lose(edge, overlay.Departed)
		r.mustJudge("at once", edge, tenure.Absent)
		r.pass(long / 5)
		r.mustJudge("after the usual wait", beyond, want)
		r.pass(long / 5)
		r.mustJudge("in the end", beyond, tenure.Absent)
	}
}

func TestWordThatAGatewayLivesVetoes(t *testing.T) {
	r := tenured(t, near, edge)
	if r.tenure.Lives(near, 0) || r.tenure.Lives(beyond, 0) || !r.tenure.Lives(inside, 0) {
		t.Error("it is wrong about who is missing among its neighbors")
	}
	r.pass(moment)
	r.mustJudge("after word of it", inside, tenure.Vetoed)
}

func TestSilenceEndsTenureAndItStartsAnew(t *testing.T) {
	r := tenured(t, near, edge)
	for range long / r.Self.Round {
		r.Self.Now += r.Self.Round
		r.tenure.Review(spread)
	}
	if r.mustJudge("while deaf", inside, tenure.Outside); !r.Probed(near) && !r.Probed(edge) {
		t.Error("it tried no neighbor")
	}
	r.pass(moment)
	r.mustJudge("on hearing again", inside, tenure.Outside)
	r.pass(long)
	r.mustJudge("in the end", inside, tenure.Absent)
}

func TestAnAcknowledgedStrangerWithinTheTenureDisprovesIt(t *testing.T) {
	for joining, want := range map[bool]tenure.Standing{true: tenure.Absent, false: tenure.Outside} {
		r := tenured(t, near, edge)
		r.meet(50)
		r.Neighbor(50).Joining = joining
		r.pass(moment)
		r.mustJudge("after a stranger", inside, want)
	}
}

func TestTooManyDeathsToRememberCostTenure(t *testing.T) {
	r := tenured(t, near)
	for _, id := range repairtest.Span(1000, 3000, 1) {
		r.Befriend(id)
		r.lose(id, overlay.Abandoned)
	}
	if r.tenure.Judge(1000, tenure.Recent) == tenure.Absent || !r.tenure.Bereaved() {
		t.Error("it has forgotten the first, and would deny it")
	}
}

// A gap is to ranges what Judge is to lookups, so it may pass over nothing that Judge would not deny.
func TestAGapHoldsOnlyWhatIsAbsent(t *testing.T) {
	random, passedOver := rand.New(rand.NewPCG(1, 2)), 0
	draw := func() skipplus.ID {
		return own + skipplus.ID(1+random.IntN(40))*[...]skipplus.ID{1, skipplus.MaxID}[random.IntN(2)]
	}
	for range 100 {
		r := newRig(t, true)
		for range 12 {
			r.meet(draw())
		}
		r.pass(long)
		for range 30 {
			switch n := r.Table.Draw(); random.IntN(6) {
			case 0:
				r.meet(draw())
			case 1, 2:
				if len(r.Table.Neighbors) > 1 {
					r.lose(r.Table.Neighbors[random.IntN(len(r.Table.Neighbors))].ID, [...]overlay.Removal{overlay.Silent, overlay.Abandoned}[random.IntN(2)])
				}
			case 3:
				r.Show(n.ID, draw())
			case 4:
				r.tenure.Lives(draw(), 0)
			default:
				r.pass(time.Duration(random.IntN(30)) * r.Self.Round)
			}
			for _, side := range base.BothSides {
				passedOver += r.checkGap(side, tenure.Recent) + r.checkGap(side, tenure.Settled)
			}
		}
	}
	if passedOver == 0 {
		t.Error("every gap was empty")
	}
}

// checkGap returns how many ids it has compared.
func (r *rig) checkGap(side base.Side, age tenure.Age) (count int) {
	end, next := r.tenure.Gap(side, age)
	step := skipplus.ID(side.Step())
	for id := own + step; id != end+step && count < 50; id, count = id+step, count+1 {
		if r.tenure.Judge(id, age) != tenure.Absent || id == next.ID {
			r.t.Fatalf("the gap up to %d, before %d, passes over %d", end, next.ID, id)
		}
	}
	if n := r.Table.Adjacent(side); n != nil && age == tenure.Recent && r.tenure.Vouches(side) && end+step != n.ID {
		r.t.Fatalf("it vouches up to %d with a gap up to %d", n.ID, end)
	}
	return count
}

func TestACalmGatewayVouchesUpToItsNeighborOrTheEndOfTheLine(t *testing.T) {
	r := tenured(t, near, edge)
	left, _ := r.tenure.Gap(base.Left, tenure.Settled)
	right, next := r.tenure.Gap(base.Right, tenure.Settled)
	if left != 0 || right != near-1 || next != coretest.Peer(near) || !r.tenure.Vouches(base.Left) || !r.tenure.Vouches(base.Right) {
		t.Errorf("the gap is %d to %d, before %v", left, right, next)
	}
}

func TestJunkCostsOnlyTime(t *testing.T) {
	for seed := range uint64(50) {
		r := newRig(t, seed%2 == 0, near, edge)
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.tenure)
		r.pass(long)
		if got := []tenure.Standing{r.tenure.Judge(inside, tenure.Recent), r.tenure.Judge(near, tenure.Recent)}; !slices.Equal(got, []tenure.Standing{tenure.Absent, tenure.Vetoed}) {
			t.Errorf("seed %d: it judges %v, and joined is %v", seed, got, r.Self.Joined)
		}
	}
}

func TestGainedTenureWaitsLongerWhereMostNeighborsHaveGone(t *testing.T) {
	for silent, want := range map[bool]tenure.Standing{true: tenure.Outside, false: tenure.Absent} {
		r := tenured(t, append(repairtest.Span(1, 99, 1), near, edge)...)
		for _, n := range r.Table.Neighbors {
			if silent {
				n.Shun(r.Self.Now)
				r.Detector.Try(n, &wire.Sync{})
			}
		}
		r.lose(edge, overlay.Departed)
		r.mustJudge("at once", edge, tenure.Absent)
		r.pass(long / 7)
		r.mustJudge("after the usual wait", beyond, want)
		r.pass(long / 7)
		r.mustJudge("in the end", beyond, tenure.Absent)
	}
}
