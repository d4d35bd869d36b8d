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

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const (
	joinLimit = 90 * time.Second
	joinPoll  = 100 * time.Millisecond
	dnsPort   = 7453
)

// agents is a fleet of processes, with nothing recorded.
type agents struct {
	running   map[skipplus.ID]instance.Instance
	addresses map[skipplus.ID]netip.AddrPort
	places    *layout.Layout
	spawner   instance.Spawner
	embedder  instance.Embedder
	// These may be set before the start. With onlyProcess, all the others run inside the lab.
	servesDNS, certificates bool
	onlyProcess             *skipplus.ID

	budget scenario.Budget
	// conditions are for those that start inside the lab.
	conditions   instance.Conditions
	joinedInside sync.Map
	dir          string
	resources    []io.Closer
}

// start returns once all have joined, with the mean CPU time that one took to begin serving.
func (a *agents) start(ctx context.Context, program string, s *scenario.Scenario) (time.Duration, error) {
	if err := a.prepare(program, s); err != nil {
		return 0, err
	}
	var starting Usage
	for i, g := range s.Fleet {
		a.addresses[g.ID] = a.places.Endpoint(g.Slot)
		if err := a.launch(ctx, g.ID, s.Fleet[i/2].ID); err != nil {
			return 0, err
		}
		if !a.isProcess(g.ID) {
			continue
		}
		if err := starting.add(a.running[g.ID].PID()); err != nil {
			return 0, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	for count, g := range s.Fleet {
		if err := a.awaitJoin(ctx, g.ID); err != nil {
			return 0, fmt.Errorf("only the first %d of %d agents have joined: %w", count, len(s.Fleet), err)
		}
	}
	return starting.CPU / time.Duration(len(s.Fleet)), nil
}

func (a *agents) specOf(id, seed skipplus.ID) instance.Spec {
	return instance.Spec{
		ID: id, Address: a.addresses[id], API: a.places.API(id), Seeds: []netip.AddrPort{a.addresses[seed]},
		DataDir: filepath.Join(a.dir, id.String()), Budget: a.budget, DNS: a.dns(id),
	}
}

// launch follows no process's events, since a stream of them would add to its cost.
func (a *agents) launch(ctx context.Context, id, seed skipplus.ID) error {
	spec := a.specOf(id, seed)
	var launcher instance.Launcher = a.spawner
	if !a.isProcess(id) {
		launcher, spec.Conditions = a.embedder, a.conditions
		spec.Observe = func(o node.Observation) {
			if o.Kind == node.Joined {
				a.joinedInside.Store(id, true)
			}
		}
	}
	started, err := launcher.Launch(ctx, spec)
	if err == nil {
		a.running[id] = started
	}
	return err
}

func (a *agents) isProcess(id skipplus.ID) bool { return a.onlyProcess == nil || *a.onlyProcess == id }

func (a *agents) awaitJoin(ctx context.Context, id skipplus.ID) error {
	for {
		if joined, err := a.hasJoined(ctx, id); err != nil || joined {
			return err
		}
		if err := fleet.Sleep(ctx, joinPoll); err != nil {
			return err
		}
	}
}

func (a *agents) hasJoined(ctx context.Context, id skipplus.ID) (bool, error) {
	if !a.isProcess(id) {
		_, joined := a.joinedInside.Load(id)
		return joined, nil
	}
	agent, err := a.client(id)
	if err != nil {
		return false, err
	}
	defer agent.Close()
	status, err := agent.Status(ctx)
	return status.Joined, err
}

func (a *agents) client(id skipplus.ID) (*client.Client, error) {
	return client.New(client.Config{Address: a.places.API(id).String()})
}

func (a *agents) dns(id skipplus.ID) netip.AddrPort {
	if !a.servesDNS {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(a.addresses[id].Addr(), dnsPort)
}

func (a *agents) setLinks(ctx context.Context, link scenario.Link) (err error) {
	a.conditions = instance.Conditions{Link: link.Profile()}
	for _, agent := range a.running {
		err = errors.Join(err, agent.SetConditions(ctx, a.conditions))
	}
	return err
}

func (a *agents) prepare(program string, s *scenario.Scenario) error {
	a.running, a.addresses = map[skipplus.ID]instance.Instance{}, map[skipplus.ID]netip.AddrPort{}
	a.budget = s.Budget()
	site, claim, err := layout.ClaimLoopback()
	if err != nil {
		return err
	}
	a.resources = append(a.resources, claim)
	if a.dir, err = os.MkdirTemp("", "fernlab-cost"); err != nil {
		return err
	}
	a.spawner = instance.Spawner{Program: program, KeyFile: filepath.Join(a.dir, "key")}
	if a.spawner.Log, err = os.Create(filepath.Join(a.dir, "agents.log")); err != nil {
		return err
	}
	a.resources = append(a.resources, a.spawner.Log)
	a.places, err = layout.New(s, site)
	if a.embedder.Key = fernmoor.NewKey(); a.certificates {
		return errors.Join(err, a.enroll(s))
	}
	return errors.Join(err, os.WriteFile(a.spawner.KeyFile, []byte(fernmoor.FormatKey(a.embedder.Key)), 0o600))
}

func (a *agents) enroll(s *scenario.Scenario) error {
	a.spawner.Credentials = filepath.Join(a.dir, "credentials")
	a.embedder.Credentials = a.spawner.Credentials
	return fleet.Enroll(s, filepath.Join(a.dir, "authority"), a.spawner.Credentials)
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
