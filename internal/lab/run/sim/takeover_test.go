package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// end has the listed twin crash, stop or lose power.
func (s twinStory) end(n *Node) {
	[]func(){n.PowerCut, n.Stop, n.LastGasp}[s.random.IntN(3)]()
}

// watchDowns returns the downs that a watch of the twins' id is told of from now on.
func (s twinStory) watchDowns() *[]watch.Event {
	var downs []watch.Event
	s.others[0].Watch(Watch{Ranges: []skipplus.Range{skipplus.Only(s.original.ID())}, Told: func(_ time.Duration, e watch.Event) {
		if e.Kind == watch.Down {
			downs = append(downs, e)
		}
	}})
	return &downs
}

func TestTheListedTwinsEndNeverHasTheOtherDenied(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		downs := s.watchDowns()
		s.twin.Start(s.others[0].Address())
		s.RunFor(5*time.Second + s.upTo(20*time.Second))
		s.end(s.original)
		for _, call := range s.finish(s.ask(15 * time.Second)) {
			if a := call.Answer; a.Outcome == search.NotFound || a.Outcome == search.Complete && len(a.Members) == 0 {
				s.t.Fatalf("at %v, %v got %+v", call.Ended, call.Origin.ID(), a)
			}
		}
		s.mustFind(s.others[0], s.twin)
		if len(*downs) > 0 {
			s.t.Errorf("a watch was told %+v", *downs)
		}
	})
}

func TestAnIDWhoseTwinsBothEndIsDeniedInTime(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		downs := s.watchDowns()
		s.twin.Start(s.others[0].Address())
		s.RunFor(15 * time.Second)
		s.twin.PowerCut()
		s.original.Stop()
		call := LookupCall(s.original.ID())
		call.Timeout = 10 * time.Second
		s.others[0].Ask(s.Now(), call)
		s.RunFor(15 * time.Second)
		if call.Answer.Outcome != search.NotFound {
			s.t.Errorf("got %+v", call.Answer)
		}
		if len(*downs) != 1 || (*downs)[0].Reason != watch.ReasonLeft {
			s.t.Errorf("a watch was told %+v", *downs)
		}
	})
}
