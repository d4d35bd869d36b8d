package hosts_test

import (
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/measure/hosts"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

func play(t *testing.T, speed float64) (o *hosts.Outcome, text string) {
	t.Helper()
	s, err := generate.New("storm", 120, 1)
	if err != nil {
		t.Fatal(err)
	}
	rig := hosts.Usual
	rig.Gateways, rig.Cores, rig.Speed = 30, 1, speed
	if o, err = rig.Play(t.Context(), s, sim.Options{Settings: sim.Settings{Seed: 1}}); err != nil {
		t.Fatal(err)
	}
	var all strings.Builder
	o.Write(&all, true)
	return o, o.Line() + all.String()
}

func TestOnlySlowMachinesShowCoresThatAreBehind(t *testing.T) {
	const behind = "the cores that were behind"
	if o, text := play(t, 10); !o.Report.OK || strings.Contains(text, behind) {
		t.Errorf("on quick machines:\n%s", text)
	}
	_, text := play(t, 0.05)
	if _, again := play(t, 0.05); !strings.Contains(text, behind) || again != text {
		t.Errorf("on slow machines:\n%s\nand then:\n%s", text, again)
	}
}
