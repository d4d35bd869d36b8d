package cost

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// centerBudget is for a build that has no --center.
	centerBudget = 4096
	tlsPort      = 7472
	// centerRest lets a center finish with one load before the next.
	centerRest = time.Second
)

// CenterPlan says how to load a control center. The programs take turns at being the center of one fleet, on one data folder.
type CenterPlan struct {
	Programs     []string
	Gateways     int
	Seed         uint64
	Certificates bool
	// Link is that of the other gateways. Its zero value is bare loopback.
	Link scenario.Link
	// Cores are the center's own. The fleet and the clients have the rest.
	Cores int
	// Loads are names from [CenterLoads]. Each lasts for Window, and a steady one is played at each of the Rates.
	Loads  []string
	Rates  []int
	Window time.Duration
	// Connections, unless zero, is how many the clients may open.
	Connections int
	Repeats     int
	// Told is given each result as it comes.
	Told func(CenterResult)
}

// CenterResult is how a center has borne one load.
type CenterResult struct {
	Program, Load string
	// Rate is zero for clients that ask as fast as they are answered.
	Rate int
	Window
	// Median and P99 are the waits for definite answers. In a steady load they count from when a request was due.
	Median, P99 time.Duration
	// Troubled is how far into the load a request was last refused, or waited for over half a second.
	Troubled time.Duration
}

// center is an agent that is kept busy, and the fleet around it.
type center struct {
	*agents
	*tally

	plan CenterPlan
	id   skipplus.ID
	// rate is that of the present load, and until is when its clients stop.
	rate   int
	until  time.Time
	demand *demand
	// certificate is the API's, as PEM.
	certificate []byte
	cores       cores
}

// MeasureCenters checks every answer. Those that are wrong end it with [ErrWrong].
func MeasureCenters(ctx context.Context, plan CenterPlan) (err error) {
	for _, name := range plan.Loads {
		if _, known := loadNamed(name); !known {
			return invalid.Errorf("load %.40q is none of %v", name, CenterLoads())
		}
	}
	if plan.Window <= 0 || plan.Cores < 1 || plan.Connections < 0 || slices.ContainsFunc(plan.Rates, func(rate int) bool { return rate < 1 }) {
		return invalid.Errorf("the window, the cores and the rates must be above 0")
	}
	s, err := generate.New("faultless", plan.Gateways, plan.Seed)
	if err != nil {
		return invalid.Mark(err)
	}
	c := &center{plan: plan, demand: newDemand(s, plan.Seed)}
	c.id = c.demand.ids[len(c.demand.ids)/2]
	// A send on loopback also pays for waking its receiver. Gateways that share the lab's loops are mostly awake.
	c.agents = &agents{servesDNS: true, onlyProcess: &c.id, certificates: plan.Certificates}
	defer func() { err = c.stop(err) }()
	if err := c.startFleet(ctx, s); err != nil {
		return err
	}
	// Go would shrink its threads to the cores that are left, and the fleet's loops would keep them all from the clients.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1))
	if c.cores, err = divideCores(plan.Cores); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.cores.restore()) }()
	for range max(plan.Repeats, 1) {
		for _, program := range plan.Programs {
			if err := c.measure(ctx, program); err != nil {
				return (&Figures{Program: program}).blame(err)
			}
		}
	}
	return nil
}

func (c *center) startFleet(ctx context.Context, s *scenario.Scenario) error {
	if _, err := c.start(ctx, c.plan.Programs[0], s); err != nil {
		return err
	}
	if err := c.setLinks(ctx, c.plan.Link); err != nil {
		return err
	}
	certificate, key, err := instance.SelfSigned(c.addresses[c.id].Addr())
	c.certificate = certificate
	return errors.Join(err, os.WriteFile(c.file("api.crt"), certificate, 0o600), os.WriteFile(c.file("api.key"), key, 0o600),
		fleet.Sleep(ctx, min(settle, c.plan.Window)))
}

func (c *center) file(name string) string { return filepath.Join(c.dir, name) }

func (c *center) tlsAddress() netip.AddrPort {
	return netip.AddrPortFrom(c.addresses[c.id].Addr(), tlsPort)
}

// measure has one program bear all the loads.
func (c *center) measure(ctx context.Context, program string) error {
	help, err := exec.CommandContext(ctx, program, "agent", "--help").Output()
	if err != nil {
		return err
	}
	role := []string{"--center"}
	if !bytes.Contains(help, []byte(role[0])) {
		role = []string{"--budget", strconv.Itoa(centerBudget), "--picture", "0/0"}
	}
	c.spawner.Program, c.spawner.Threads = program, c.plan.Cores
	c.spawner.Flags = slices.Concat(role, []string{"--api", "https://" + c.tlsAddress().String(), "--tls-cert", c.file("api.crt"), "--tls-key", c.file("api.key")})
	if err := cmp.Or(c.running[c.id].Stop(true), c.launchCenter(ctx)); err != nil {
		return err
	}
	if err := c.warmUp(ctx); err != nil {
		return err
	}
	for _, name := range c.plan.Loads {
		l, _ := loadNamed(name)
		rates := []int{0}
		if l.steady {
			rates = c.plan.Rates
		}
		for _, c.rate = range rates {
			result, err := c.bear(ctx, l)
			if err != nil {
				return err
			}
			result.Program = program
			c.plan.Told(result)
		}
	}
	return nil
}

// launchCenter leaves the budget to the program.
func (c *center) launchCenter(ctx context.Context) error {
	spec := c.specOf(c.id, c.demand.ids[0])
	spec.Budget.Datagrams = 0
	delete(c.running, c.id)
	started, err := c.spawner.Launch(ctx, spec)
	if err != nil {
		return err
	}
	c.running[c.id] = started
	return c.cores.give(started.PID())
}

// warmUp has the center look up every gateway once.
func (c *center) warmUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	if err := c.awaitJoin(ctx, c.id); err != nil {
		return err
	}
	c.tally = newTally(c.demand.ids, c.addresses)
	return c.askInBatch(ctx)
}

func (c *center) bear(ctx context.Context, l centerLoad) (result CenterResult, err error) {
	if err := fleet.Sleep(ctx, min(centerRest, c.plan.Window)); err != nil {
		return result, err
	}
	work := func(w *Window) error {
		c.tally = newTally(c.demand.ids, c.addresses)
		c.until = c.began.Add(c.plan.Window)
		err := l.play(c, ctx)
		if w.AgentSeconds = time.Since(c.began).Seconds(); l.steady {
			w.AgentSeconds = c.plan.Window.Seconds() // The wait for the last answers is no part of its rate.
		}
		return err
	}
	if l.restarts {
		result.Window, err = c.fromStop(ctx, work)
	} else {
		result.Window, err = c.alone().window(ctx, work)
	}
	result.Load, result.Rate = l.name, c.rate
	if err == nil {
		err = c.report(&result)
	}
	return result, err
}

// fromStop is like window, for work that starts the center.
func (c *center) fromStop(ctx context.Context, work func(*Window) error) (w Window, err error) {
	if err := c.running[c.id].Stop(true); err != nil {
		return w, err
	}
	if err := work(&w); err != nil {
		return w, err
	}
	if w.Usage, err = c.alone().usage(); err == nil {
		w.Datagrams, err = c.alone().datagrams(ctx)
	}
	return w, err
}

// alone leaves out the fleet.
func (c *center) alone() *agents {
	return &agents{running: map[skipplus.ID]instance.Instance{c.id: c.running[c.id]}}
}

func (c *center) goesOn(ctx context.Context) bool {
	return ctx.Err() == nil && time.Now().Before(c.until)
}
