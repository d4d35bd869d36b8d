package detector_test

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestOnlyALossyGatewayThatHearsNothingSaysThatItRuns(t *testing.T) {
	const silence, leastWords = 4 * time.Second, 12
	word, _, _ := strings.Cut(coretest.Describe(&wire.Seek{Answering: true}), "}")
	for lossy, want := range map[time.Duration]bool{0: false, 4 * time.Second: true} {
		o := newObserver(t)
		o.Self.Joined = true
		o.runLosingFirstTries(lossy)
		o.Detector.HeardFrom(o.sender(o.Table.Neighbors[0].Pointer), true)
		o.sent = nil
		o.run(silence)
		words := 0
		for _, s := range o.sent {
			if strings.HasPrefix(s.message, word) {
				words++
			}
		}
		if want && words < leastWords || !want && words > 0 {
			t.Errorf("after %v of loss, it says %q %d times", lossy, word, words)
		}
	}
}
