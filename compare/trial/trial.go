package trial

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// The length of each step.
const (
	rampLength      = 10 * time.Second
	coldStartLimit  = 150 * time.Second
	settleLength    = 30 * time.Second
	calmLength      = 15 * time.Second
	saturatedLength = 8 * time.Second
	restLength      = 15 * time.Second
	idleLength      = 30 * time.Second
	splitLength     = 40 * time.Second
	mergeLimit      = 45 * time.Second
	killLength      = 45 * time.Second
	verdictLimit    = 3 * time.Minute
)

// Options say what to run.
type Options struct {
	Name  string
	Nodes int
	// Quick stops before the idle and fault steps.
	Quick bool
	// KillOnly goes straight from the start to the kill.
	KillOnly bool
	// Progress is called after each step, with the figures so far.
	Progress func(step string, sofar Result)
}

type trial struct {
	system System
	nodes  int
	wrong  atomic.Int64
	result Result
}

// Run starts the system's nodes and measures them. It leaves the survivors running.
func Run(system System, options Options) (Result, error) {
	t := &trial{system: system, nodes: options.Nodes}
	t.result = Result{System: options.Name, Nodes: options.Nodes, Threads: runtime.GOMAXPROCS(0)}
	steps := []struct {
		name        string
		run         func() error
		quick, kill bool
	}{
		{"cold start", t.coldStart, true, true},
		{"settle", settle, true, true},
		{"calm", t.calm, true, false},
		{"saturated", t.saturated, true, false},
		{"idle", t.idle, false, false},
		{"partition", t.partition, false, false},
		{"kill", t.kill, false, true},
	}
	for _, step := range steps {
		if options.Quick && !step.quick || options.KillOnly && !step.kill {
			continue
		}
		var stepErr error
		spent, meterErr := meter(system, func() { stepErr = step.run() })
		if err := errors.Join(stepErr, meterErr); err != nil {
			return t.result, fmt.Errorf("%s: %w", step.name, err)
		}
		t.result.Steps = append(t.result.Steps, Step{
			Name:        step.name,
			Cores:       spent.cpuSeconds / spent.seconds,
			OthersCores: max(0, spent.busySeconds-spent.cpuSeconds) / spent.seconds,
		})
		t.result.Wrong = t.wrong.Load()
		options.Progress(step.name, t.result)
	}
	return t.result, nil
}

func (t *trial) anyPair() pairs { return t.pairsWhere(func(_, _ int) bool { return true }) }

func (t *trial) coldStart() error {
	start := time.Now()
	for node := range t.nodes {
		time.Sleep(time.Until(start.Add(rampLength * time.Duration(node) / time.Duration(t.nodes))))
		if err := t.system.Start(node); err != nil {
			return fmt.Errorf("node %d: %w", node, err)
		}
	}
	t.result.ColdStartS, _ = t.secondsUntilWorking(t.anyPair(), coldStartLimit)
	return nil
}

// settle lets the work of joining drain, which goes on after lookups begin to succeed.
func settle() error {
	time.Sleep(settleLength)
	return nil
}

func (t *trial) calm() error {
	t.result.Calm = t.probe(t.anyPair(), calmLength, nil).summary()
	return nil
}

func (t *trial) saturated() error {
	var asked, found float64
	spent, err := meter(t.system, func() { asked, found = t.saturate(t.anyPair(), saturatedLength) })
	if err != nil {
		return err
	}
	if found == 0 {
		return errors.New("no lookup succeeded")
	}
	t.result.Saturated = Saturation{
		Asked:          asked,
		Found:          found,
		PerSecond:      found / spent.seconds,
		PerCPUSecond:   found / spent.cpuSeconds,
		ServerCPUShare: spent.serverCPUSeconds / spent.cpuSeconds,
		BytesEach:      spent.ipBytes / found,
		PacketsEach:    spent.packets / found,
	}
	return nil
}

func (t *trial) idle() error {
	time.Sleep(restLength)
	spent, meterErr := meter(t.system, func() { time.Sleep(idleLength) })
	debug.FreeOSMemory()
	resident, residentErr := ResidentBytes(t.system)
	nodeSeconds := float64(t.nodes) * spent.seconds
	t.result.Idle = Idle{
		BytesPerSecond: spent.ipBytes / nodeSeconds,
		CPUMSPerSecond: spent.cpuSeconds * 1000 / nodeSeconds,
		ResidentMiB:    resident / float64(t.nodes) / (1 << 20),
	}
	return errors.Join(meterErr, residentErr)
}

// partition cuts a third of the nodes off. Its probes stop early enough for
// every lookup to end before the heal.
func (t *trial) partition() error {
	if err := dropAcross(cutOffBit); err != nil {
		return err
	}
	healAt := time.Now().Add(splitLength)
	same := t.pairsWhere(func(from, target int) bool { return cutOff(from) == cutOff(target) })
	far := t.pairsWhere(func(from, target int) bool { return cutOff(from) != cutOff(target) })
	p := &t.result.Partition
	p.SameSide, p.FarSide = t.probeBoth(same, far, splitLength-lookupDeadline)
	time.Sleep(time.Until(healAt))
	if err := dropNothing(); err != nil {
		return err
	}
	mergeS, merging := t.secondsUntilWorking(far, mergeLimit)
	p.MergeS, p.Merging = mergeS, merging.summary()
	return nil
}

func (t *trial) kill() error {
	if err := dropAcross(doomedBit); err != nil {
		return err
	}
	for node := range t.nodes {
		if doomed(node) {
			go t.system.Stop(node) // may wait long for goodbyes to be acknowledged
		}
	}
	living := t.pairsWhere(func(from, target int) bool { return !doomed(from) && !doomed(target) })
	dead := t.pairsWhere(func(from, target int) bool { return !doomed(from) && doomed(target) })
	var following sync.WaitGroup
	following.Go(func() { t.result.Kill.Verdicts = t.followUntilAbsent(dead, verdictLimit) })
	if lister, lists := t.system.(Lister); lists {
		following.Go(func() { t.result.Kill.Survivors = t.followFeeders(lister, living, verdictLimit) })
	}
	t.result.Kill.Living, t.result.Kill.Dead = t.probeBoth(living, dead, killLength)
	following.Wait()
	return nil
}

func (t *trial) probeBoth(first, second pairs, length time.Duration) (a, b Lookups) {
	var running sync.WaitGroup
	running.Go(func() { a = t.probe(first, length, nil).summary() })
	running.Go(func() { b = t.probe(second, length, nil).summary() })
	running.Wait()
	return a, b
}
