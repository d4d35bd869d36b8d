package verdict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// declared is a line of an operator's file of faults that were applied to whole machines, from outside the lab.
type declared struct {
	// At is a string or a number, for ParseTime. The fault took effect within UncertaintyMS of it, either way.
	At            json.RawMessage `json:"at"`
	UncertaintyMS *float64        `json:"uncertainty_ms"`
	Op            scenario.Op     `json:"op"`
	Hosts         []string        `json:"hosts"`
	// To is for a block.
	To []string `json:"to"`
	// These are for a degrade.
	DelayMS  float64 `json:"delay_ms"`
	JitterMS float64 `json:"jitter_ms"`
	Loss     float64 `json:"loss"`
}

// outsideFault is a declared fault in the run's terms.
type outsideFault struct {
	op              scenario.Op
	at, uncertainty time.Duration
	machines, to    []int
	extra           scenario.Link
}

func (f outsideFault) earliest() time.Duration { return f.at - f.uncertainty }
func (f outsideFault) latest() time.Duration   { return f.at + f.uncertainty }

// readOutside returns the file's faults in time order.
func readOutside(path string, plan Plan, length time.Duration) (faults []outsideFault, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	for number, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		fault, err := parseOutside(line, plan, length)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number+1, err)
		}
		faults = append(faults, fault)
	}
	slices.SortStableFunc(faults, func(a, b outsideFault) int { return cmp.Compare(a.at, b.at) })
	return faults, nil
}

func parseOutside(line string, plan Plan, length time.Duration) (f outsideFault, err error) {
	var d declared
	decoder := json.NewDecoder(strings.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&d); err != nil {
		return f, err
	}
	if err := d.check(); err != nil {
		return f, err
	}
	at, err := ParseTime(string(bytes.Trim(d.At, `"`)))
	if err != nil {
		return f, err
	}
	f = outsideFault{
		op: d.Op, at: at.Sub(plan.Start), uncertainty: millis(*d.UncertaintyMS),
		extra: scenario.Link{Delay: millis(d.DelayMS), Jitter: millis(d.JitterMS), Loss: d.Loss},
	}
	if f.at < 0 || f.at > length {
		return f, fmt.Errorf("it is at t=%v, and the run lasted from t=0 to %v", f.at, length)
	}
	if f.machines, err = plan.machines(d.Hosts); err == nil {
		f.to, err = plan.machines(d.To)
	}
	return f, err
}

func (d declared) check() error {
	onGateways := d.Op == scenario.OpStop || d.Op == scenario.OpPause || d.Op == scenario.OpResume
	oneWay := d.Op == scenario.OpBlock || d.Op == scenario.OpUnblock
	switch {
	case d.Op == scenario.OpStart:
		return errors.New("a start needs no line: a machine that plays again records when it did")
	case !onGateways && !d.Op.OnGroup(), d.Op == scenario.OpSteal, d.Op == scenario.OpUnsteal:
		return fmt.Errorf("op %q is none of stop, pause, resume, partition, heal, block, unblock, degrade and undegrade", d.Op)
	case len(d.Hosts) == 0:
		return errors.New(`"hosts" is missing`)
	case oneWay != (len(d.To) > 0):
		return errors.New(`"to" goes with block and unblock, and with nothing else`)
	case d.UncertaintyMS == nil || *d.UncertaintyMS < 0:
		return errors.New(`"uncertainty_ms" must say how far from "at" the fault may have taken effect`)
	}
	return nil
}

func (p Plan) machines(hosts []string) ([]int, error) {
	machines := make([]int, len(hosts))
	for i, host := range hosts {
		var err error
		if machines[i], err = p.Machine(host); err != nil {
			return nil, err
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(machines))), nil
}

func millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
