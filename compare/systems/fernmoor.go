package systems

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"net/netip"
	"path/filepath"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/compare/trial"
)

type fernmoorFleet struct {
	key      fernmoor.Key
	dir      string
	ids      []fernmoor.ID
	gateways []*fernmoor.Gateway
}

func newFernmoor(nodes int, dir string) (trial.System, error) {
	return &fernmoorFleet{fernmoor.NewKey(), dir, make([]fernmoor.ID, nodes), make([]*fernmoor.Gateway, nodes)}, nil
}

func (f *fernmoorFleet) Start(node int) (err error) {
	f.ids[node] = idsOf(node/trial.FeederSize).From | fernmoor.ID(rand.Uint64()>>feederBits)
	config := fernmoor.Config{
		ID:      f.ids[node],
		Keys:    []fernmoor.Key{f.key},
		Listen:  trial.Address(node).String(),
		DataDir: filepath.Join(f.dir, f.ids[node].String()),
	}
	if node > 0 {
		config.Seeds = []string{trial.Address(0).String()}
	}
	f.gateways[node], err = fernmoor.Start(config)
	return err
}

func (f *fernmoorFleet) Lookup(ctx context.Context, from, target int) (netip.AddrPort, error) {
	found, err := f.gateways[from].Lookup(ctx, f.ids[target])
	if errors.Is(err, fernmoor.ErrNotFound) {
		err = trial.ErrAbsent
	}
	return found.Gateway.Address, err
}

const feederBits = 16

func idsOf(feeder int) fernmoor.Range {
	return fernmoor.Prefix(fernmoor.ID(feeder)<<(64-feederBits), feederBits)
}

func (f *fernmoorFleet) List(ctx context.Context, from, feeder int) iter.Seq[[]netip.AddrPort] {
	return func(yield func([]netip.AddrPort) bool) {
		for line, err := range f.gateways[from].Stream(ctx, fernmoor.StreamRequest{Range: idsOf(feeder)}) {
			if err != nil || line.State == fernmoor.StateUp && !yield([]netip.AddrPort{line.Gateway.Address}) {
				return
			}
		}
	}
}

func (f *fernmoorFleet) Stop(node int) { _ = f.gateways[node].Close() }
