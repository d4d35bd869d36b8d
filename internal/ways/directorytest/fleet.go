package directorytest

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
)

// Fleet is real gateways on loopback, in id order.
type Fleet []*fernmoor.Gateway

// StartFleet starts gateways with the ids of NewFake, and waits until all have
// joined. A budget of zero is the default.
func StartFleet(feeders, gatewaysEach, budget int) (fleet Fleet, err error) {
	config := fernmoor.Config{Keys: []fernmoor.Key{fernmoor.NewKey()}, Listen: "127.0.0.1:0", Budget: budget}
	for _, member := range NewFake(feeders, gatewaysEach).Members {
		config.ID = member.ID
		gateway, err := fernmoor.Start(config)
		if err != nil {
			return nil, errors.Join(err, fleet.Close())
		}
		fleet = append(fleet, gateway)
		config.Seeds = []string{gateway.ListenAddress().String()}
	}
	patience := time.After(time.Minute)
	for _, gateway := range fleet {
		select {
		case <-gateway.Ready():
		case <-patience:
			return nil, errors.Join(fmt.Errorf("gateway %s did not join", gateway.Status().ID), fleet.Close())
		}
	}
	return fleet, nil
}

// Close stops all the gateways at once.
func (f Fleet) Close() error {
	var group errgroup.Group
	for _, gateway := range f {
		group.Go(gateway.Close)
	}
	return group.Wait()
}
