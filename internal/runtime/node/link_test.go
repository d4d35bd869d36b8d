package node_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestTheLinksRateIsMeasuredAndOutlastsAPowerCutUnlessOneIsStated(t *testing.T) {
	t.Parallel()
	const kbit, bytesPerKbit = 96, 125
	const usedShare = 0.9 // the status gives that much of the saved rate
	fleet, dir := nodetest.Fleet(t, 12, node.Config{}), t.TempDir()
	config := node.Config{ID: 0x65, DataDir: dir, Seeds: nodetest.Seeds(fleet[0])}
	config.Faults.Link.KbitS = kbit
	reader, err := store.OpenUnlocked(dir)
	must(t, err)
	near := func(rate, kbit float64) bool { return rate > 0.6*kbit*bytesPerKbit && rate < 1.3*kbit*bytesPerKbit }

	n := nodetest.Start(t, config)
	nodetest.Eventually(t, "the rate is saved unasked", func() bool { return near(usedShare*float64(reader.LoadRate()), kbit) })
	must(t, n.Kill())

	config.Faults.Link.Loss = 1
	for stated, want := range map[int]float64{0: kbit, 500: 500} {
		config.LinkKbit = stated
		n = nodetest.Start(t, config)
		if rate := n.Status().Link.Rate; !near(rate, want) {
			t.Errorf("with %d kbit/s stated, it starts with %.0f bytes a second", stated, rate)
		}
		must(t, n.Kill())
	}
}
