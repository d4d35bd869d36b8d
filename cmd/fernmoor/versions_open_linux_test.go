package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// stillWrong returns what a check last said, unless it passes within a time.
func stillWrong(limit time.Duration, check func() error) error {
	for began := time.Now(); ; time.Sleep(time.Second) {
		if err := check(); err == nil || time.Since(began) > limit {
			return err
		}
	}
}

func TestASiteThatIsMostOfItsFleetLeavesADeadIPVersion(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	const first, size = 64, 4
	key := fernmoor.NewKey()
	router, others := routedFleet(t, key, 3, firstAsSeed...)
	pass := func(rules string) {
		router.sh("nft 'flush ruleset; table inet f { chain f { type filter hook forward priority 0; %s; }; }'", rules)
	}
	pass("meta nfproto ipv6 drop")
	var site machines
	for i := range size {
		m := newMachine(t)
		m.uplink(router, first+i)
		m.start(fernmoor.ID(0x280+i), key, "--seed", "10.1.0.2:7470", "--seed", "[fd00:1::2]:7470", "--seed", "[fd00:2::2]:7470")
		site = append(site, m)
	}
	slices.Concat(others, site).awaitJoins()
	pass("ip saddr 10.64.0.0/11 ip daddr 10.64.0.0/11 accept; ip saddr 10.64.0.0/11 drop; ip daddr 10.64.0.0/11 drop")
	knownbug.Sometimes(t, "s-site-of-half-the-fleet-keeps-a-dead-ip-version", stillWrong(40*time.Second, func() error {
		for _, m := range site {
			if at := others[len(others)-1].find(m.id); !strings.HasPrefix(at, "[") {
				return fmt.Errorf("%v is still at %s", m.id, at)
			}
		}
		return nil
	}))
}

func TestASecondAddressThatIsNotRoutedIsolatesNoGateway(t *testing.T) {
	t.Parallel()
	key, m := fernmoor.NewKey(), newMachine(t)
	router, others := routedFleet(t, key, 3, "--seed", "[fd00:1::2]:7470")
	m.uplink(router, 50)
	m.start(0x280, key, "--seed", "[fd00:1::2]:7470")
	append(others, m).awaitJoins()
	m.sh("ip addr add fd00:99::2/128 dev wan50 nodad; ip -6 route replace default via fd00:50::1 metric 50 src fd00:99::2")
	time.Sleep(10 * time.Second) // for its neighbors to be missed
	knownbug.Sometimes(t, "s-unrouted-source-isolates-a-gateway", stillWrong(20*time.Second, func() error {
		if m.warns("isolated") {
			return errors.New("it is isolated, though its first address works")
		}
		return nil
	}))
}
