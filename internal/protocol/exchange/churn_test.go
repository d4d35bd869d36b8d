package exchange_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// crowded returns a gateway of a large fleet that has so many candidates. Its neighbors have yet to be told its view.
func crowded(candidates skipplus.ID) *repairtest.Rig {
	r := repairtest.NewRig(10, repairtest.Span(100, 115, 1)...)
	for _, n := range r.Table.Neighbors {
		r.Show(n.ID, repairtest.Span(200, 220, 1)...)
		n.TellAt, n.Lag.Restarted = r.Self.Now, true // the rig reads no short header
	}
	r.Contacts.Introduce(repairtest.Peers(repairtest.Span(1000, 1000+candidates, 1)...))
	return r
}

// askedOf has a gateway send its news and probes for a while, and reports whether a neighbor was sent any, and asked for an echo.
func askedOf(r *repairtest.Rig, id skipplus.ID, period time.Duration) (told, asked bool) {
	for end := r.Self.Now + period; r.Self.Now < end; r.Self.Now += r.Self.Round {
		r.Exchange.SendProbes(pacer.SpareRepair)
		r.Exchange.SendNews(pacer.SpareRepair)
	}
	syncs := slices.DeleteFunc(repairtest.Only[*wire.Sync](r.Take()), func(s repairtest.Sent[*wire.Sync]) bool { return s.To != id })
	return len(syncs) > 0, slices.ContainsFunc(syncs, func(s repairtest.Sent[*wire.Sync]) bool { return s.Message.Nonce != 0 })
}

func TestAViewThatIsSureToChangeAgainIsConfirmedOnlyAfterASecond(t *testing.T) {
	r := crowded(20)
	if told, asked := askedOf(r, 100, time.Second/2); !told || asked {
		t.Errorf("at first, told is %t and asked %t", told, asked)
	}
	if _, asked := askedOf(r, 100, time.Second); !asked {
		t.Error("it is never confirmed")
	}
}

func TestAnyOtherNewsIsConfirmedAtOnce(t *testing.T) {
	amongDeaths := crowded(20)
	amongDeaths.Detector.ProbeNow(amongDeaths.Neighbor(115))
	for !amongDeaths.Detector.Doubting() {
		amongDeaths.Exchange.SendProbes(pacer.SpareRepair)
		amongDeaths.Self.Now += amongDeaths.Self.Round
		amongDeaths.Detector.Judge()
	}
	amongDeaths.Take()
	for name, r := range map[string]*repairtest.Rig{"with few candidates": crowded(2), "among deaths": amongDeaths} {
		if _, asked := askedOf(r, 100, time.Second/2); !asked {
			t.Errorf("%s, no echo is asked for", name)
		}
	}
}
