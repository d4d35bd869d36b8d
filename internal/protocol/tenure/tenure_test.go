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
	"fernmoor.example/fernmoor/internal/protocol/tenure/tenuretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const own, moment, long = tenuretest.Own, tenuretest.Moment, tenuretest.Long

const lower = own - 10

var near, inside, edge, beyond = tenuretest.Near, tenuretest.Inside, tenuretest.Edge, tenuretest.Beyond

type rig struct {
	*tenuretest.Rig
	t *testing.T
}

// newRig returns an acknowledged gateway that has just started.
func newRig(t *testing.T, neighbors ...skipplus.ID) *rig {
	r := &rig{tenuretest.NewRig(t), t}
	r.Meet(neighbors...)
	return r
}

func tenured(t *testing.T, neighbors ...skipplus.ID) *rig {
	r := newRig(t, neighbors...)
	r.Pass(long)
	return r
}

func TestTenureTakesTimeAndCoversOnlyTheRange(t *testing.T) {
	r := newRig(t, near, edge)
	r.Pass(moment)
	r.MustJudge("at the start", inside, tenure.Outside)
	for r.Tenure.Judge(inside, tenure.Recent) != tenure.Absent {
		r.Pass(moment)
	}
	if r.Tenure.Judge(inside, tenure.Settled) != tenure.Outside {
		t.Error("a tenure that has just begun counts as settled")
	}
	r.Pass(long)
	for id, want := range map[skipplus.ID]tenure.Standing{inside: tenure.Absent, 1: tenure.Absent, near: tenure.Vetoed, beyond: tenure.Outside, own: tenure.Outside} {
		r.MustJudge("in the end", id, want)
	}
}

func TestAViewVetoesForLongerThanAFadeAfterItsLastWord(t *testing.T) {
	r := tenured(t, near, edge)
	r.Show(near, inside)
	r.Pass(long)
	r.MustJudge("while listed", inside, tenure.Vetoed)
	r.Show(near)
	r.Tenure.Unlisted(inside)
	r.Pass(1500 * time.Millisecond)
	r.MustJudge("a fade later", inside, tenure.Vetoed)
	r.Pass(long)
	r.MustJudge("in the end", inside, tenure.Absent)
}

func TestWhatOnlyALostNeighborListedIsNotDeniedAtOnce(t *testing.T) {
	for _, why := range [...]overlay.Removal{overlay.Silent, overlay.Displaced} {
		r := tenured(t, near, edge)
		r.Show(edge, inside)
		r.Lose(edge, why)
		r.MustJudge("as that goes", inside, tenure.Vetoed)
	}
}

func TestAnOldVerdictDoesNotOutrankAViewThatWentOnListing(t *testing.T) {
	r := tenured(t, near, edge)
	r.Show(near, edge)
	r.Lose(edge, overlay.Silent)
	r.Pass(long / 3)
	r.Show(near)
	r.Tenure.Unlisted(edge)
	r.MustJudge("in what may be a fade", edge, tenure.Vetoed)
}

func TestOnlyAVerdictOrGoodbyeLetsANeighborBeDeniedAtOnce(t *testing.T) {
	for why, want := range map[overlay.Removal]tenure.Standing{
		overlay.Silent: tenure.Absent, overlay.Departed: tenure.Absent,
		overlay.Abandoned: tenure.Vetoed, overlay.Moved: tenure.Vetoed, overlay.Misnamed: tenure.Vetoed, overlay.Unproved: tenure.Vetoed,
		overlay.Erased: tenure.Outside, overlay.Yielded: tenure.Outside,
	} {
		r := tenured(t, near, edge)
		r.Lose(edge, why)
		r.Pass(moment)
		r.MustJudge("at once", edge, want)
		r.MustJudge("at once", beyond, tenure.Outside)
		r.Pass(long)
		r.MustJudge("in the end", edge, tenure.Absent)
		r.MustJudge("in the end", beyond, tenure.Absent)
	}
}

func TestNearABlockGainedTenureWaitsForRelaysAndTheDeadDoNot(t *testing.T) {
	for blocked, want := range map[skipplus.ID]tenure.Standing{near: tenure.Outside, edge: tenure.Outside, 0: tenure.Absent} {
		r := tenured(t, near, edge)
		r.Says[blocked] = wire.Standing{Roster: 1, Blocked: true}
		r.Pass(moment)
		r.Lose(edge, overlay.Departed)
		r.MustJudge("at once", edge, tenure.Absent)
		r.Pass(long / 5)
		r.MustJudge("after the usual wait", beyond, want)
		r.Pass(long / 5)
		r.MustJudge("in the end", beyond, tenure.Absent)
	}
}

func TestWordThatAGatewayLivesVetoes(t *testing.T) {
	r := tenured(t, near, edge)
	if r.Tenure.Lives(near, 0) || r.Tenure.Lives(beyond, 0) || !r.Tenure.Lives(inside, 0) {
		t.Error("it is wrong about who is missing among its neighbors")
	}
	r.Pass(moment)
	r.MustJudge("after word of it", inside, tenure.Vetoed)
}

func TestSilenceEndsTenureAndItStartsAnew(t *testing.T) {
	r := tenured(t, near, edge)
	for range long / r.Self.Round {
		r.Self.Now += r.Self.Round
		r.Tenure.Review()
	}
	if r.MustJudge("while deaf", inside, tenure.Outside); !r.Probed(near) && !r.Probed(edge) {
		t.Error("it tried no neighbor")
	}
	r.Pass(moment)
	r.MustJudge("on hearing again", inside, tenure.Outside)
	r.Pass(long)
	r.MustJudge("in the end", inside, tenure.Absent)
}

func TestAnAcknowledgedStrangerWithinTheTenureDisprovesIt(t *testing.T) {
	for joining, want := range map[bool]tenure.Standing{true: tenure.Absent, false: tenure.Outside} {
		r := tenured(t, near, edge)
		r.Meet(50)
		r.Neighbor(50).Joining = joining
		r.Pass(moment)
		r.MustJudge("after a stranger", inside, want)
	}
}

func TestTooManyDeathsToRememberCostTenure(t *testing.T) {
	r := tenured(t, near)
	for _, id := range repairtest.Span(1000, 3000, 1) {
		r.Befriend(id)
		r.Lose(id, overlay.Abandoned)
	}
	if r.Tenure.Judge(1000, tenure.Recent) == tenure.Absent || !r.Tenure.Bereaved() {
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
		r := newRig(t)
		for range 12 {
			r.Meet(draw())
		}
		r.Pass(long)
		for range 30 {
			switch n := r.Table.Draw(); random.IntN(6) {
			case 0:
				r.Meet(draw())
			case 1, 2:
				if len(r.Table.Neighbors) > 1 {
					r.Lose(r.Table.Neighbors[random.IntN(len(r.Table.Neighbors))].ID, [...]overlay.Removal{overlay.Silent, overlay.Abandoned}[random.IntN(2)])
				}
			case 3:
				r.Show(n.ID, draw())
			case 4:
				r.Tenure.Lives(draw(), 0)
			default:
				r.Pass(time.Duration(random.IntN(30)) * r.Self.Round)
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
	end, next := r.Tenure.Gap(side, age)
	step := skipplus.ID(side.Step())
	for id := own + step; id != end+step && count < 50; id, count = id+step, count+1 {
		if r.Tenure.Judge(id, age) != tenure.Absent || id == next.ID {
			r.t.Fatalf("the gap up to %d, before %d, passes over %d", end, next.ID, id)
		}
	}
	if n := r.Table.Adjacent(side); n != nil && age == tenure.Recent && r.Tenure.Vouches(side) && end+step != n.ID {
		r.t.Fatalf("it vouches up to %d with a gap up to %d", n.ID, end)
	}
	return count
}

func TestACalmGatewayVouchesUpToItsNeighborOrTheEndOfTheLine(t *testing.T) {
	r := tenured(t, near, edge)
	left, _ := r.Tenure.Gap(base.Left, tenure.Settled)
	right, next := r.Tenure.Gap(base.Right, tenure.Settled)
	if left != 0 || right != near-1 || next != coretest.Peer(near) || !r.Tenure.Vouches(base.Left) || !r.Tenure.Vouches(base.Right) {
		t.Errorf("the gap is %d to %d, before %v", left, right, next)
	}
}

func TestJunkCostsOnlyTime(t *testing.T) {
	for seed := range uint64(50) {
		r := newRig(t, near, edge)
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.Tenure)
		r.Pass(long)
		if got := []tenure.Standing{r.Tenure.Judge(inside, tenure.Recent), r.Tenure.Judge(near, tenure.Recent)}; !slices.Equal(got, []tenure.Standing{tenure.Absent, tenure.Vetoed}) {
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
		r.Lose(edge, overlay.Departed)
		r.MustJudge("at once", edge, tenure.Absent)
		r.Pass(long / 7)
		r.MustJudge("after the usual wait", beyond, want)
		r.Pass(long / 7)
		r.MustJudge("in the end", beyond, tenure.Absent)
	}
}
