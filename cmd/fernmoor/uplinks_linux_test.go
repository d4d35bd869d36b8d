package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
)

// withBackup adds a gateway with two uplinks, on the subnets 50 and 60.
func withBackup(t *testing.T, listen, seed string) (router, m *machine, others machines) {
	key := fernmoor.NewKey()
	router, others = routedFleet(t, key, 3, "--seed", seed)
	m = newMachine(t)
	m.uplink(router, 50)
	m.uplink(router, 60)
	m.start(0x280, key, "--listen", listen, "--seed", seed)
	append(others, m).awaitJoins()
	return router, m, others
}

func TestAGatewayWhoseUplinkLeadsNowhereUsesItsOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ listen, seed, fault, backup string }{
		"both ways":       {":7470", "10.1.0.2:7470", "ip rule add iif p50 blackhole; ip route add blackhole 10.50.0.2", "10.60.0.2:7470"},
		"outward":         {":7470", "10.1.0.2:7470", "ip rule add iif p50 blackhole", "10.60.0.2:7470"},
		"inward":          {":7470", "10.1.0.2:7470", "ip route add blackhole 10.50.0.2", "10.60.0.2:7470"},
		"with no carrier": {"0.0.0.0:7470", "10.1.0.2:7470", "ip link set p50 down", "10.60.0.2:7470"},
		"on IPv6":         {":7470", "[fd00:1::2]:7470", "ip -6 rule add iif p50 blackhole; ip route add blackhole fd00:50::2", "[fd00:60::2]:7470"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router, m, others := withBackup(t, c.listen, c.seed)
			router.sh("%s", c.fault)
			others.awaitAt(30*time.Second, m.id, c.backup)
			m.agent.awaitLog(t, `"interface":"wan60"`)
		})
	}
}

func TestASecondAddressThatIsNotRoutedIsolatesNoGateway(t *testing.T) {
	t.Parallel()
	key, m := fernmoor.NewKey(), newMachine(t)
	router, others := routedFleet(t, key, 3, "--seed", "[fd00:1::2]:7470")
	m.uplink(router, 50)
	m.start(0x280, key, "--seed", "[fd00:1::2]:7470")
	append(others, m).awaitJoins()
	m.sh("ip addr add fd00:99::2/128 dev wan50 nodad; ip -6 route replace default via fd00:50::1 metric 50 src fd00:99::2")
	m.agent.awaitLog(t, "using the earlier one")
	for _, other := range others {
		within(t, 30*time.Second, "a lookup by the gateway", func() bool { return m.find(other.id) == other.find(other.id) })
	}
	others.awaitAt(30*time.Second, m.id, "[fd00:50::2]:7470")
}

func TestAGatewayThatLosesOneIPVersionUsesTheOther(t *testing.T) {
	t.Parallel()
	key := fernmoor.NewKey()
	router, others := routedFleet(t, key, 5, firstAsSeed...)
	m := newMachine(t)
	m.uplink(router, 50)
	m.start(0x280, key, "--seed", "10.1.0.2:7470", "--seed", "[fd00:1::2]:7470")
	append(others, m).awaitJoins()
	router.sh("sysctl -qw net.ipv4.conf.p50.forwarding=0; ip route add blackhole 10.50.0.2")
	others.awaitAt(30*time.Second, m.id, "[fd00:50::2]:7470")
	for _, other := range others {
		within(t, 30*time.Second, "a lookup by the gateway", func() bool { return m.find(other.id) == other.find(other.id) })
	}
}

// shrinkSocket gives the agent's socket a send buffer of this size. The system's limit on that is the same in all namespaces.
func (m *machine) shrinkSocket(bytes int) {
	process, err := unix.PidfdOpen(m.agent.Process.Pid, 0)
	if err != nil {
		m.t.Skip(err)
	}
	defer func() { must(m.t, unix.Close(process)) }()
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", m.agent.Process.Pid))
	must(m.t, err)
	for number := range 2 * len(files) {
		if fd, err := unix.PidfdGetfd(process, number, 0); err == nil {
			if protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol == unix.IPPROTO_UDP {
				must(m.t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bytes))
			}
			must(m.t, unix.Close(fd))
		}
	}
}

func TestDatagramsInAHungModemDoNotMuteTheBackup(t *testing.T) {
	t.Parallel()
	needs(t, "tc")
	_, m, others := withBackup(t, ":7470", "10.1.0.2:7470")
	m.shrinkSocket(4096)
	m.sh("tc qdisc add dev wan50 root handle 1: tbf rate 8bit burst 1600 mpu 1500 limit 1500000; tc qdisc add dev wan50 parent 1:1 pfifo limit 1000")
	others.awaitAt(30*time.Second, m.id, "10.60.0.2:7470")
	if metrics := m.get("/metrics"); strings.Contains(metrics, "fernmoor_send_errors_total 0\n") {
		t.Error("the socket was never full")
	}
}
