package pacer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestATrainThatIsShuffledBeforeANarrowLinkShowsItsRate(t *testing.T) {
	const trains = 100
	random, tooFast := rand.New(rand.NewPCG(1, 2)), 0
	for range trains {
		var sent train
		sizes, queued := make([]int, maxCars), 0
		for i := range sizes {
			sizes[i] = sent.couple(fieldTrip)
		}
		for _, i := range random.Perm(maxCars) {
			if airTime(queued+sizes[i], narrowestLink) <= queueDepth {
				queued += sizes[i]
				sent.cars[i].back, sent.cars[i].late = true, airTime(queued, narrowestLink)
			}
		}
		if rate, ok := sent.read(MaxRate, 0, false); ok && rate > overfill*narrowestLink {
			tooFast++
		}
	}
	var shown error
	if tooFast > 0 {
		shown = fmt.Errorf("%d of %d show over twice the rate", tooFast, trains)
	}
	knownbug.Always(t, "r064-shuffled-train-reads-too-fast", shown)
}
