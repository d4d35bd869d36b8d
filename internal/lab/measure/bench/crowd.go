package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/loops"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const joinLimit = 90 * time.Second

// crowd is a fleet in this process with nothing around it: no record, no disks and no observers.
type crowd struct {
	// pointers and nodes are in id order.
	pointers []wire.Pointer
	nodes    []*node.Node
	claim    io.Closer
}

// startCrowd starts the gateways of s, and introduces each to its true neighbors.
func startCrowd(s *scenario.Scenario, profile link.Profile, certified bool) (*crowd, error) {
	site, claim, err := layout.ClaimLoopback()
	if err != nil {
		return nil, err
	}
	c := &crowd{claim: claim}
	if err := c.start(s, site, profile, certified); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *crowd) start(s *scenario.Scenario, site layout.Site, profile link.Profile, certified bool) error {
	l, err := layout.New(s, site)
	if err != nil {
		return err
	}
	ids, keys := slices.Sorted(slices.Values(s.Members(scenario.GroupAll))), []wire.Key{fernmoor.NewKey()}
	authority := issuer.New("bench")
	for i, id := range ids {
		address := l.Endpoint(scenario.Slot(i))
		config := node.Config{ID: id, Keys: keys, Listen: address.String(), Faults: node.Faults{Link: profile}, TakeSeat: loops.TakeSeat}
		if certified {
			config.Keys, config.Credentials = nil, authority.Enroll(id)
		}
		started, err := node.Start(config)
		if err != nil {
			return err
		}
		c.pointers, c.nodes = append(c.pointers, wire.Pointer{ID: id, Address: address}), append(c.nodes, started)
	}
	for i, places := range oracle.Fleet(skipplus.DefaultNetwork, ids) {
		neighbors := make([]wire.Pointer, len(places))
		for j, place := range places {
			neighbors[j] = c.pointers[place]
		}
		c.nodes[i].Introduce(neighbors)
	}
	return nil
}

func (c *crowd) awaitJoins(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	for i, n := range c.nodes {
		select {
		case <-n.Ready():
		case <-ctx.Done():
			return fmt.Errorf("waiting for gateway %s to join: %w", c.pointers[i].ID, ctx.Err())
		}
	}
	return nil
}

func (c *crowd) close() (err error) {
	for _, n := range c.nodes {
		err = errors.Join(err, n.Kill())
	}
	return errors.Join(err, c.claim.Close())
}
