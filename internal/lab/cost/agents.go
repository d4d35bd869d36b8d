package cost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/lab/instance"
	"fernmoor.example/fernmoor/internal/lab/layout"
	"fernmoor.example/fernmoor/internal/lab/record"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const (
	joinLimit = 90 * time.Second
	dnsPort   = 7453
)

// agents is a fleet of processes, with nothing recorded.
type agents struct {
	running   map[skipplus.ID]instance.Instance
	addresses map[skipplus.ID]netip.AddrPort
	places    *layout.Layout
	// servesDNS is set before the start.
	servesDNS bool
	dir       string
	resources []io.Closer
}

// start returns once all have joined, with the mean CPU time that one took to begin serving.
func (a *agents) start(ctx context.Context, program string, s *scenario.Scenario) (time.Duration, error) {
	spawner, places, err := a.prepare(program, s)
	if err != nil {
		return 0, err
	}
	a.places = places
	var starting Usage
	joins := make(chan struct{}, len(s.Fleet))
	for i, g := range s.Fleet {
		joined := sync.OnceFunc(func() { joins <- struct{}{} })
		a.addresses[g.ID] = places.Endpoint(g.Slot)
		started, err := spawner.Launch(ctx, instance.Spec{
			ID: g.ID, Address: a.addresses[g.ID], API: places.API(g.ID), Seeds: []netip.AddrPort{a.addresses[s.Fleet[i/2].ID]},
			DataDir: filepath.Join(a.dir, g.ID.String()), Budget: s.Budget(), DNS: a.dns(g.ID),
			Observe: func(o node.Observation) {
				if o.Kind == node.Joined {
					joined()
				}
			},
		})
		if err != nil {
			return 0, err
		}
		a.running[g.ID] = started
		if err := starting.add(started.PID()); err != nil {
			return 0, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	for count := range s.Fleet {
		select {
		case <-joins:
		case <-ctx.Done():
			return 0, fmt.Errorf("only %d of %d agents have joined: %w", count, len(s.Fleet), ctx.Err())
		}
	}
	return starting.CPU / time.Duration(len(s.Fleet)), nil
}

func (a *agents) dns(id skipplus.ID) netip.AddrPort {
	if !a.servesDNS {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(a.addresses[id].Addr(), dnsPort)
}

func (a *agents) setLinks(ctx context.Context, link scenario.Link) (err error) {
	for _, agent := range a.running {
		err = errors.Join(err, agent.SetConditions(ctx, instance.Conditions{Link: link.Profile()}))
	}
	return err
}

func (a *agents) prepare(program string, s *scenario.Scenario) (spawner instance.Spawner, places *layout.Layout, err error) {
	a.running, a.addresses = map[skipplus.ID]instance.Instance{}, map[skipplus.ID]netip.AddrPort{}
	site, claim, err := layout.ClaimLoopback()
	if err != nil {
		return spawner, nil, err
	}
	a.resources = append(a.resources, claim)
	if a.dir, err = os.MkdirTemp("", "fernlab-cost"); err != nil {
		return spawner, nil, err
	}
	spawner = instance.Spawner{Program: program, KeyFile: filepath.Join(a.dir, "key")}
	if spawner.Log, err = os.Create(filepath.Join(a.dir, "agents.log")); err != nil {
		return spawner, nil, err
	}
	a.resources = append(a.resources, spawner.Log)
	places, err = layout.New(s, site)
	return spawner, places, errors.Join(err, os.WriteFile(spawner.KeyFile, []byte(fernmoor.FormatKey(fernmoor.NewKey())), 0o600))
}

// stop keeps the agents' folder if one has crashed, since the error names their log.
func (a *agents) stop(err error) error {
	for _, agent := range a.running {
		err = errors.Join(err, agent.Stop(false))
	}
	for _, resource := range a.resources {
		err = errors.Join(err, resource.Close())
	}
	if errors.Is(err, instance.ErrCrashed) {
		return err
	}
	return errors.Join(err, os.RemoveAll(a.dir))
}

// play sets the links, pauses, and measures the requests, each sent once and on schedule. A wrong answer to a lookup is an error.
func (a *agents) play(ctx context.Context, link scenario.Link, pause time.Duration, requests []scenario.Request) (w Window, err error) {
	if err := errors.Join(a.setLinks(ctx, link), fleet.Sleep(ctx, pause)); err != nil {
		return w, err
	}
	datagramsBefore, sentErr := a.datagrams(ctx)
	before, usageErr := a.usage()
	if err := errors.Join(sentErr, usageErr); err != nil {
		return w, err
	}
	var pending sync.WaitGroup
	var counting sync.Mutex
	began := time.Now()
	for _, r := range requests {
		if fleet.Sleep(ctx, r.At-time.Since(began)) != nil {
			break
		}
		pending.Add(1)
		a.running[r.Origin].Ask(instance.Attempt{
			Ask: record.Ask{Range: r.Range, Timeout: gateway.DefaultTimeout}, IsRange: r.IsRange, Due: time.Now().Add(gateway.DefaultTimeout),
			Done: func(answer gateway.Answer, failure error) {
				defer pending.Done()
				counting.Lock()
				defer counting.Unlock()
				switch {
				case failure != nil || answer.Outcome == gateway.Retry:
					w.Refused++
				case !r.IsRange && answer.Gateway.Address != a.addresses[r.Range.From]:
					err = fmt.Errorf("a lookup of %s in a calm fleet got %s at %s", r.Range.From, answer.Outcome, answer.Gateway.Address)
				default:
					w.Answered++
				}
			},
		})
	}
	pending.Wait()
	w.AgentSeconds = time.Since(began).Seconds() * float64(len(a.running))
	w.Usage, usageErr = a.usage()
	w.Datagrams, sentErr = a.datagrams(ctx)
	w.CPU, w.Wakeups, w.Datagrams = w.CPU-before.CPU, w.Wakeups-before.Wakeups, w.Datagrams-datagramsBefore
	return w, errors.Join(err, usageErr, sentErr)
}

func (a *agents) datagrams(ctx context.Context) (total uint64, err error) {
	for _, agent := range a.running {
		sent, err := agent.Sent(ctx)
		if err != nil {
			return 0, err
		}
		total += sent.Datagrams
	}
	return total, nil
}

// Usage is what some processes have taken of their machine.
type Usage struct {
	CPU time.Duration
	// Wakeups counts the times that any thread was given a processor.
	Wakeups           uint64
	MostResidentBytes uint64
}

func (a *agents) usage() (u Usage, err error) {
	for _, agent := range a.running {
		err = errors.Join(err, u.add(agent.PID()))
	}
	return u, err
}

// add reads the scheduler's own accounts, since a calm agent uses only a few of the 10 ms ticks that other sources count.
func (u *Usage) add(pid int) error {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		spent, err := thread.Schedstat()
		if err != nil {
			return err
		}
		u.CPU, u.Wakeups = u.CPU+time.Duration(spent.RunningNanoseconds), u.Wakeups+spent.RunTimeslices
	}
	status, err := threads[0].NewStatus()
	u.MostResidentBytes = max(u.MostResidentBytes, status.VmHWM)
	return err
}
