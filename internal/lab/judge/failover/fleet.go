package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const listenPort, apiPort = 7470, 7471

// gateway is one agent process, and what has been done to it.
type gateway struct {
	instance.Spec

	// process is nil while it is off.
	process instance.Instance
	// small says that it lies on the smaller side of the cut.
	small bool
	// joined holds from its acknowledgement until it is stopped or frozen.
	joined bool
	// deaf: it has lost all UDP.
	deaf bool
}

// world is the fleet. It tells the ledger of each change before it makes things worse, and after it has made them better.
type world struct {
	spawner  instance.Spawner
	gateways []*gateway
	// agents are the client's: the first on the small side, the second on the large.
	agents [2]*gateway
	cut    bool
	ledger *ledger
}

// newWorld lays out a fleet at the addresses after first. The first fifth, in id order, is the small side.
func newWorld(s *scenario.Scenario, first netip.Addr, spawner instance.Spawner, dir string) *world {
	w, ip := &world{spawner: spawner, ledger: newLedger()}, first
	for i, g := range slices.SortedFunc(slices.Values(s.Fleet), func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) }) {
		ip = ip.Next()
		w.gateways = append(w.gateways, &gateway{small: i < len(s.Fleet)/5, Spec: instance.Spec{
			ID: g.ID, Address: netip.AddrPortFrom(ip, listenPort), API: netip.AddrPortFrom(ip, apiPort), DataDir: filepath.Join(dir, g.ID.String()),
			Budget: s.BudgetOf(g), Conditions: instance.Conditions{Link: s.Links[g.Link].Profile()}, Observe: func(node.Observation) {},
		}})
	}
	w.agents = [2]*gateway{w.gateways[0], w.gateways[len(w.gateways)-1]}
	for _, g := range w.gateways {
		g.Seeds = []netip.AddrPort{w.agents[0].Address, w.agents[1].Address, w.gateways[len(w.gateways)-2].Address}
	}
	return w
}

func newSpawner(program, dir string) (instance.Spawner, error) {
	spawner := instance.Spawner{Program: program, KeyFile: filepath.Join(dir, "fleet.key")}
	err := os.WriteFile(spawner.KeyFile, []byte(fernmoor.FormatKey(fernmoor.NewKey())+"\n"), 0o600)
	if err == nil {
		spawner.Log, err = os.Create(filepath.Join(dir, "agents.log"))
	}
	return spawner, err
}

// publish tells the ledger whom the agents now reach.
func (w *world) publish() {
	truth := map[fernmoor.ID]reach{}
	for _, g := range w.gateways {
		for _, agent := range w.agents {
			switch {
			case !agent.joined || !g.joined:
			case g == agent && g.deaf:
				truth[g.ID] = max(truth[g.ID], onlyItself)
			case !g.deaf && !agent.deaf && (!w.cut || g.small == agent.small):
				truth[g.ID] = reached
			}
		}
	}
	w.ledger.setTruth(truth)
}

func each(gateways []*gateway, do func(*gateway) error) error {
	var group errgroup.Group
	for _, g := range gateways {
		group.Go(func() error { return do(g) })
	}
	return group.Wait()
}

func (w *world) setJoined(gateways []*gateway, joined bool) {
	for _, g := range gateways {
		g.joined = joined
	}
	w.publish()
}

// start returns once all have joined.
func (w *world) start(ctx context.Context, gateways ...*gateway) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer w.setJoined(gateways, true)
	return each(gateways, func(g *gateway) (err error) {
		if g.process, err = w.spawner.Launch(ctx, g.Spec); err != nil {
			return err
		}
		return awaitJoin(ctx, g)
	})
}

func awaitJoin(ctx context.Context, g *gateway) error {
	own, err := client.New(client.Config{Address: g.API.String()})
	if err != nil {
		return err
	}
	defer own.Close()
	for {
		if status, err := own.Status(ctx); err == nil && status.Joined {
			return nil
		}
		if err := fleet.Sleep(ctx, 50*time.Millisecond); err != nil {
			return fmt.Errorf("%s did not join: %w", g.ID, err)
		}
	}
}

// cutPower stops those that run.
func (w *world) cutPower(gateways ...*gateway) error {
	w.setJoined(gateways, false)
	return each(gateways, func(g *gateway) error {
		process := g.process
		if g.process = nil; process == nil {
			return nil
		}
		return process.Stop(false)
	})
}

// rewire gives each gateway the blocks that go with the cut and with its own deafness.
func (w *world) rewire(ctx context.Context) error {
	sides := map[bool][]string{}
	for _, g := range w.gateways {
		sides[g.small] = append(sides[g.small], g.Address.Addr().String())
	}
	return each(w.gateways, func(g *gateway) (err error) {
		var far []string
		if g.deaf {
			far = slices.Concat(sides[true], sides[false])
		} else if w.cut {
			far = sides[!g.small]
		}
		if g.Conditions.Blocks, err = instance.NewBlocks(far, far); err != nil || g.process == nil {
			return err
		}
		return g.process.SetConditions(ctx, g.Conditions)
	})
}

// harm applies a change to the network for the worse, and mend one for the better.
func (w *world) harm(ctx context.Context, flag *bool) error {
	*flag = true
	w.publish()
	return w.rewire(ctx)
}

func (w *world) mend(ctx context.Context, flag *bool) error {
	*flag = false
	defer w.publish()
	return w.rewire(ctx)
}

func (w *world) freeze(g *gateway) error {
	w.setJoined([]*gateway{g}, false)
	return g.process.Pause()
}

func (w *world) thaw(g *gateway) error {
	defer w.setJoined([]*gateway{g}, true)
	return g.process.Resume()
}

func (w *world) restart(ctx context.Context, g *gateway) error {
	if err := w.cutPower(g); err != nil {
		return err
	}
	return w.start(ctx, g)
}

func (w *world) close() error { return errors.Join(w.cutPower(w.gateways...), w.spawner.Log.Close()) }
