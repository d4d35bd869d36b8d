package statuspage_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestIDsThatOnlyADiskHasNamedAreShownApartAndStillCountAsDark(t *testing.T) {
	p, a := openPage(t)
	fleet := a.script(namedFleet("Mill"))
	bench := []fernmoor.ID{0x0701<<48 | 1, 0x0701<<48 | 2}
	fleet.notes.Search(func(fernmoor.Range) iter.Seq[fernmoor.ID] { return slices.Values(bench) }, time.Now())
	fleet.tell(watch.Down, fleet.Members[:2]...)
	p.find("watch 0/0", "4 gateways dark")
	for _, want := range []string{"Dark feeders (1)", "Feeders never seen (1)", "Dark or not answering (2)", "Never seen (2)", "Already dark when first watched here"} {
		p.sees("never-seen", "result", want)
	}
}
