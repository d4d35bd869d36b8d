package check_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestAStealExcusesOnlyRefusalsOnItsMachines(t *testing.T) {
	for _, c := range []struct {
		name           string
		origin, target int
		reply          record.Reply
		broken         string
	}{
		{"refusal from the same machine", 1, 20, retry, ""},
		{"refusal elsewhere", 8, 20, retry, "P9"},
		{"denial", 20, 0, notFound, "P8"},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := newHistory(fleetSize)
			h.Machines, h.Groups["starved"] = scenario.Machines{Gateways: 8, Speed: 1}, []skipplus.ID{id(0)}
			h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpSteal, Group: "starved", Share: 0.9})
			h.fault(scenario.Fault{At: 90 * sec, Op: scenario.OpUnsteal, Group: "starved"})
			h.lookup(60*sec, c.origin, c.target, c.reply)
			requireBroken(t, h.check(t), c.broken)
		})
	}
}
