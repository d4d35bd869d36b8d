package detector_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestOneThatIsPresumedDeadIsNamedOnlyToItsWitnesses(t *testing.T) {
	o := newObserver(t)
	dead, witness, other := o.silence(o.Table.Neighbors[3])[0], o.Table.Neighbors[4], o.Table.Neighbors[5]
	if o.run(700 * ms); dead.PresumedDead() || len(o.Detector.Suspicions(other).IDs) != 1 {
		t.Fatal("a fresh suspect is not named to all")
	}
	o.run(1000 * ms)
	o.sync(witness, wire.Sync{Added: []wire.Pointer{dead.Pointer}})
	if !dead.PresumedDead() || len(o.Detector.Suspicions(witness).IDs) != 1 || len(o.Detector.Suspicions(other).IDs) > 0 {
		t.Errorf("state %d: it names %v and %v", dead.State(), o.Detector.Suspicions(witness).IDs, o.Detector.Suspicions(other).IDs)
	}
}

func TestALoneSuspectThatAnotherReportedIsNotToldToAll(t *testing.T) {
	for _, reported := range []bool{false, true} {
		o := newObserver(t)
		dead := o.silence(o.Table.Neighbors[3])[0]
		if reported {
			dead.Report()
		}
		o.run(700 * ms)
		if told := o.receivers(with("Sync")); (len(told) == len(o.Table.Neighbors)) == reported {
			t.Errorf("reported: %v, and %d of %d were told", reported, len(told), len(o.Table.Neighbors))
		}
	}
}

func TestAVerdictGoesToEachNeighborWhoseViewStillListsTheDead(t *testing.T) {
	o := newObserver(t)
	dead, witness := o.silence(o.Table.Neighbors[3])[0], o.Table.Neighbors[4]
	o.run(1700 * ms)
	o.sync(witness, wire.Sync{Added: []wire.Pointer{dead.Pointer}})
	o.Detector.OnVerdict(&wire.Verdict{ID: dead.ID, Boot: dead.Boot})
	if o.run(10 * ms); !slices.Contains(o.receivers(with("Verdict")), witness.Address) {
		t.Errorf("state %d, and it went to %v", dead.State(), o.receivers(with("Verdict")))
	}
}
