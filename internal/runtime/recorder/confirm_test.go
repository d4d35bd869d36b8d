package recorder_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

var (
	held, older = wire.Copy{Sum: 1, Weight: 2}, wire.Copy{Sum: 1, Weight: 1}
	retirements = recorder.Subject{Retirements: skipplus.WholeLine}
	revocations = recorder.Subject{Revocations: true}
)

// other is a witness, and how it answers.
type other struct {
	gateway.Witness
	silent, diskless bool
	// storesAt is when its disk has the change, or zero for never.
	storesAt time.Duration
}

func neighbors(count int, like other) (all []other) {
	like.Neighbor, like.TellsOfRetirements = true, true
	for range count {
		all = append(all, like)
	}
	return all
}

// confirm returns how long it took, and how many were asked.
func confirm(subject recorder.Subject, around recorder.Surroundings, others ...other) (took time.Duration, asked int, _ error) {
	for i, o := range others {
		o.ID = skipplus.ID(i)
		around.Witnesses = append(around.Witnesses, o.Witness)
	}
	around.Held = held
	c, all := recorder.NewConfirmation(0, subject), map[wire.Pointer]bool{}
	for now := time.Duration(0); ; now += time.Millisecond {
		c.Step(now, around)
		ready := c.Ready()
		if ready.Done {
			return now, len(all), ready.Err
		}
		for _, w := range ready.Ask {
			all[w] = true
			o, condition := others[w.ID], wire.Condition{Stored: older, Retirements: older}
			if !o.diskless {
				condition.Heritage.Tags = []uint32{1}
			}
			if o.storesAt > 0 && now >= o.storesAt {
				condition.Stored, condition.Retirements = held, held
			}
			if !o.silent {
				c.Step(now, recorder.Answered{Witness: w, Condition: &condition})
			}
		}
	}
}

func TestAChangeIsConfirmedOnlyByOtherMachinesDisks(t *testing.T) {
	const soon = 20 * time.Millisecond
	storing, silent := other{storesAt: soon}, other{silent: true}
	housemates := neighbors(3, other{Witness: gateway.Witness{Housemate: true}, storesAt: soon})
	stranger := other{Witness: gateway.Witness{TellsOfRetirements: true}, storesAt: soon}
	old := other{Witness: gateway.Witness{Neighbor: true}, storesAt: soon}
	cut := recorder.Surroundings{CutOff: true}
	for name, c := range map[string]struct {
		around                   recorder.Surroundings
		others                   []other
		retirements, revocations bool
	}{
		"all store it":                 {others: neighbors(30, storing), retirements: true, revocations: true},
		"all have it only in memory":   {others: neighbors(30, other{})},
		"all are silent":               {others: neighbors(30, silent)},
		"the last stores it":           {others: append(neighbors(29, silent), neighbors(1, storing)...), retirements: true},
		"one is silent":                {others: append(neighbors(1, silent), neighbors(29, storing)...), retirements: true, revocations: true},
		"the small side of a cut":      {around: cut, others: neighbors(3, storing), retirements: true},
		"cut off alone":                {around: cut},
		"rows of its own process":      {others: housemates},
		"rows, and another machine":    {others: append(housemates, stranger), retirements: true, revocations: true},
		"a fleet of one process":       {around: recorder.Surroundings{OneProcess: true}, others: housemates, retirements: true, revocations: true},
		"amid release 0.6.1":           {others: []other{old, old}, revocations: true},
		"amid it, with one of its own": {others: []other{old, old, stranger}, retirements: true, revocations: true},
	} {
		for subject, want := range map[recorder.Subject]bool{retirements: c.retirements, revocations: c.revocations} {
			_, _, err := confirm(subject, c.around, c.others...)
			if (err == nil) != want {
				t.Errorf("%s: %+v ends with %v", name, subject, err)
			}
		}
	}
}

func TestARetirementIsConfirmedSoonAndHasFewWriteTheirFlash(t *testing.T) {
	const saveTakes = 100 * time.Millisecond
	took, asked, err := confirm(retirements, recorder.Surroundings{}, neighbors(30, other{storesAt: saveTakes})...)
	if err != nil || asked > 2 || took > saveTakes*3/2 {
		t.Errorf("it asked %d, and ended after %v with %v", asked, took, err)
	}
}

func TestGatewaysWithNoDataFolderAreNotAwaited(t *testing.T) {
	took, _, err := confirm(retirements, recorder.Surroundings{}, neighbors(30, other{diskless: true})...)
	if err == nil || took > time.Second {
		t.Errorf("it ended after %v with %v", took, err)
	}
}

// On such links a site confirmed a revocation 7 s after it was cut off.
func TestSilentWitnessesAreAwaitedLongerOnSlowLinks(t *testing.T) {
	slow := gateway.Witness{RoundTrip: time.Second}
	storing := neighbors(2, other{Witness: slow, storesAt: time.Second})
	withSilent, _, _ := confirm(revocations, recorder.Surroundings{}, append(storing, neighbors(1, other{Witness: slow, silent: true})...)...)
	withSlowDisk, _, _ := confirm(revocations, recorder.Surroundings{}, append(storing, neighbors(1, other{Witness: slow})...)...)
	if withSilent < withSlowDisk+15*time.Second || withSlowDisk > 7*time.Second {
		t.Errorf("it waits %v for one that is silent, and %v for one that answers", withSilent, withSlowDisk)
	}
}
