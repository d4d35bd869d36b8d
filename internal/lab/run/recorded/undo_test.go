package recorded_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// A retirement is confirmed once one other disk has it, which is before it has reached the far center.
func TestAnUndoingRightAfterAConfirmedRetirementIsNotLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		p := newPlay(t, seed)
		near, far, g := p.centers[0], p.centers[1], p.targets[0]
		p.Degrade(p.Nodes()[fleetSize-1:], link.Profile{DelayMs: 400})
		g.agent.Stop()
		p.RunFor(time.Minute)
		ids := skipplus.Only(g.id)
		if seed%2 == 1 {
			ids = skipplus.WholeLine
		}
		retirement := near.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		p.RunUntil(time.Minute, func() bool { return retirement.Done })
		undoing := far.Decide(recorder.Request{IDs: ids, Undo: true})
		p.RunFor(time.Minute)
		_, dark := p.has(near, ledger.Dark, g.id)
		if retirement.Err != nil || undoing.Err != nil || undoing.Count != 1 || !dark {
			t.Errorf("seed %d: it undoes %d with %v, after %v. Dark: %t", seed, undoing.Count, undoing.Err, retirement.Err, dark)
		}
	}
}

// Its agent has not heard of the retirement.
func TestAnUndoingBeyondACutEndsAnEarlierRetirementAndNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, undoesLast := range []bool{true, false} {
		p := newPlay(t, 0)
		g := p.targets[0]
		g.agent.Stop()
		p.RunFor(time.Minute)
		p.cutOff(4)
		for _, undo := range []bool{!undoesLast, undoesLast} {
			p.RunFor(time.Minute)
			center := p.centers[0]
			if undo {
				center = p.centers[1]
			}
			q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: undo})
			if p.RunUntil(time.Minute, func() bool { return q.Done }); !q.Done || q.Err != nil {
				t.Fatalf("the request ends with %+v", q)
			}
		}
		p.cutOrHeal()
		if _, dark := p.has(p.centers[0], ledger.Dark, g.id); dark != undoesLast {
			t.Errorf("the undoing was the last: %t, and it is dark: %t", undoesLast, dark)
		}
	}
}

// A site gets new disks, and starts before its backhaul. It holds a seed, so its gateways meet.
func TestNewDisksDoNotVouchForEachOthersRetirements(t *testing.T) {
	t.Parallel()
	const site = 4
	p := newPlay(t, 0)
	g, far := p.targets[0], p.centers[1]
	g.agent.Stop()
	p.RunFor(time.Minute)
	p.centers[0].Decide(recorder.Request{IDs: skipplus.Only(g.id)})
	p.RunFor(time.Minute)
	p.cutOff(site)
	for _, a := range p.far {
		a.PowerCut()
		a.ReplaceDisk()
	}
	p.start(p.far...)
	p.RunFor(settles)
	q := far.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: true})
	p.RunFor(apart)
	if fetched := far.Keeper().Fetched(); fetched.ThisRun || fetched.Ever || !errors.Is(q.Err, recorder.ErrUnfetched) {
		t.Errorf("it has fetched %+v, and an undoing ends with %v", fetched, q.Err)
	}
	p.cutOrHeal()
	if _, retired := p.has(far, ledger.Retired, g.id); !retired || !far.Keeper().Fetched().ThisRun {
		t.Errorf("after the heal it has fetched %+v, and the retirement: %t", far.Keeper().Fetched(), retired)
	}
}

// Its center's disk hangs from before the return until after the next retirement, which is made beyond a cut.
func TestAReturnThatAHungDiskHeldUpKeepsItsTime(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	slow, far, g := p.centers[0], p.centers[1], p.targets[0]
	decide := func(undo bool) func() {
		return func() { far.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: undo}) }
	}
	hang, thaw := func() { slow.DiskWait = hung }, func() { slow.DiskWait = 0 }
	for _, step := range []func(){
		g.agent.Stop, decide(false), func() { p.cutOff(4) }, hang, g.agent.Start, g.agent.Stop, decide(true), decide(false), thaw,
	} {
		step()
		p.RunFor(time.Minute)
	}
	p.settle()
	if _, retired := p.has(slow, ledger.Retired, g.id); !retired {
		t.Error("the second retirement is lost")
	}
}

// It has long been compared with its neighbors. Then a large decision is made elsewhere, which its link takes long to fetch.
func TestAnAgentThatIsFetchingDoesNotVouchForItsRetirements(t *testing.T) {
	t.Parallel()
	const many = 20_000
	p := newPlay(t, 0)
	near, far := p.centers[0], p.centers[1]
	near.Stop()
	for id := range skipplus.ID(many) {
		near.Inventory = append(near.Inventory, 1<<40+id<<20)
	}
	p.start(near)
	p.Degrade(p.Nodes()[fleetSize-1:], link.Profile{DelayMs: 400})
	p.RunFor(time.Minute)
	near.Decide(recorder.Request{IDs: skipplus.WholeLine})
	var partFor time.Duration
	for range 60 {
		p.RunFor(time.Second)
		count := far.Retirements().Summary().Len
		if count > 0 && count < many && far.Keeper().Fetched().Level {
			partFor += time.Second
		}
	}
	if partFor > 0 || !far.Keeper().Fetched().Level {
		t.Errorf("it vouches for a part for %v, and in the end has %+v", partFor, far.Keeper().Fetched())
	}
}
