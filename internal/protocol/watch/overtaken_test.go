package watch

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestAMemberThatSpeaksDuringASearchOutranksItsDenial(t *testing.T) {
	for _, speaks := range []bool{true, false} {
		r := synced(t)
		r.stop(30)
		r.news(20)
		for waited := time.Duration(0); len(r.asked) == 0; waited += tick {
			if r.run(tick); waited > time.Minute {
				t.Fatal("it never searches")
			}
		}
		if r.Self.Now += tick; speaks {
			r.news(30)
		}
		r.events = nil
		r.watcher.OnAnswer(search.Answer{Tag: r.asked[0].Tag, Outcome: search.NotFound})
		if down := len(r.events) > 0 && r.events[0] == "down 30.1 silent"; down == speaks {
			t.Errorf("speaks is %v, and the events are %q", speaks, r.events)
		}
	}
}
