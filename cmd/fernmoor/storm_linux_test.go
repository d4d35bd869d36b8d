//go:build !race

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/runtime/profile"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var (
	liveGateways = flag.Int("live-gateways", 100, "how many gateways an agent watches through a storm")
	liveDeaths   = flag.Int("live-deaths", 20, "how many of them lose power at once, side by side")
	centerBudget = flag.String("center-budget", "32", "that agent's budget")
)

// liveFleet is simulated in step with the real clock, and talks to one real agent over a socket. So two cores can be tens of thousands of gateways.
type liveFleet struct {
	*sim.World
	// actions are run between the world's steps.
	actions chan func()
}

var centerAddress = netip.MustParseAddrPort("192.168.0.2:7470")

// startLiveFleet returns once it has joined. Its machine must have all its addresses.
func startLiveFleet(t *testing.T, host *machine) liveFleet {
	var conn *net.UDPConn
	f := liveFleet{sim.NewWorld(sim.Settings{Seed: 1, Workers: runtime.GOMAXPROCS(0)}), make(chan func(), 1<<16)}
	must(t, host.inside(func() (err error) {
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: int(f.Address(0).Port())})
		return err
	}))
	t.Cleanup(func() { must(t, conn.Close()) })
	socket := ipv4.NewPacketConn(conn)
	must(t, errors.Join(socket.SetControlMessage(ipv4.FlagDst, true), conn.SetReadBuffer(4<<20)))
	for i := range *liveGateways {
		n := f.Add(fernmoor.ID((1+i/2000)<<48+i/feederSize<<24+i%feederSize), sim.FieldLink)
		var err error
		n.Config.Profile, err = profile.Profile{Name: fmt.Sprint("Coldwater substation, bay ", i), Ports: map[string]uint16{"dnp3": 20000}}.Encode()
		must(t, err)
		n.OnSend = func(to netip.AddrPort, datagram []byte) {
			if to == centerAddress { // What fails is lost.
				_, _ = socket.WriteTo(datagram, &ipv4.ControlMessage{Src: n.Address().Addr().AsSlice()}, net.UDPAddrFromAddrPort(to))
			}
		}
	}
	must(t, f.Converge(f.Nodes()))
	go f.listen(socket)
	go f.keepTime(t.Context())
	return f
}

func (f liveFleet) listen(socket *ipv4.PacketConn) {
	for buffer := make([]byte, 1<<16); ; {
		size, header, _, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		to, datagram := netip.AddrFrom4([4]byte(header.Dst.To4())), slices.Clone(buffer[:size])
		f.actions <- func() {
			if n := f.At(netip.AddrPortFrom(to, f.Address(0).Port())); n != nil {
				n.Inject(centerAddress, datagram)
			}
		}
	}
}

// keepTime does not make up for what a busy moment has lost.
func (f liveFleet) keepTime(ctx context.Context) {
	const step = 10 * time.Millisecond
	for ticks := time.Tick(step); ctx.Err() == nil; <-ticks {
		for range len(f.actions) {
			(<-f.actions)()
		}
		f.RunFor(step)
	}
}

// do returns the world's time.
func (f liveFleet) do(action func()) time.Duration {
	done := make(chan time.Duration)
	f.actions <- func() { action(); done <- f.Now() }
	return <-done
}

func (m *machine) events(query string) iter.Seq[fernmoor.StoredEvent] {
	return func(yield func(fernmoor.StoredEvent) bool) {
		ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute+time.Duration(*liveGateways)*20*time.Millisecond)
		defer cancel()
		response, err := m.client.Do(m.agent.request(m.t, "GET /v1/events?"+query, "").WithContext(ctx))
		must(m.t, err)
		defer response.Body.Close()
		for lines := json.NewDecoder(response.Body); ; {
			var e fernmoor.StoredEvent
			if err = lines.Decode(&e); errors.Is(err, io.EOF) {
				return
			}
			if must(m.t, err); !yield(e) {
				return
			}
		}
	}
}

// awaitStored follows the history until so many gateways have had an event of a kind. It returns the last cursor, and the longest that any took to be served.
func (m *machine) awaitStored(query string, kind fernmoor.EventKind, count int) (cursor string, delay time.Duration) {
	seen, began := map[fernmoor.ID]bool{}, time.Now()
	for e := range m.events("follow=true" + query) {
		if cursor, delay = e.Cursor, max(delay, time.Since(e.Noted)); e.Kind != kind || seen[e.Gateway.ID] {
			continue
		}
		if seen[e.Gateway.ID] = true; len(seen) == count {
			break
		}
		if len(seen)%(count/4) == 0 {
			m.t.Logf("%d are %s after %v", len(seen), kind, time.Since(began))
		}
	}
	return cursor, delay
}

// awaitOutage waits until the outage list has exactly the dead, and is complete.
// A loss of over a third looks like a split, and the list may then say that instead.
func (m *machine) awaitOutage(fleet liveFleet, dead []fernmoor.ID) {
	for began := fleet.do(func() {}); ; time.Sleep(time.Second) {
		var outage fernmoor.Outage
		must(m.t, json.Unmarshal([]byte(m.get("/v1/watch/outage")), &outage))
		exact := slices.EqualFunc(outage.Dark, dead, func(d fernmoor.Dark, id fernmoor.ID) bool { return d.Gateway.ID == id })
		counted := strings.Contains(m.get("/metrics"), fmt.Sprintf("\nfernmoor_dark_gateways %d\n", len(dead)))
		split := outage.Partitioned && !outage.Since.IsZero() && 3*len(dead) > *liveGateways
		waited := fleet.do(func() {}) - began
		state := fmt.Sprintf("after %v by the fleet's clock, %d of %d are listed (complete: %t, partitioned: %t, watched: %t)",
			waited, len(outage.Dark), len(dead), outage.Complete, outage.Partitioned, !outage.Since.IsZero())
		if exact && (outage.Complete && counted || split) {
			m.t.Log(state)
			m.agent.checkPeakMemory(m.t)
			return
		}
		if waited > 2*time.Minute {
			m.t.Fatal(state)
		}
	}
}

// The flags make this a benchmark.
func TestAStormThatAnAgentSeesIsStoredAndReplayed(t *testing.T) {
	t.Parallel()
	host, center := newMachine(t), newMachine(t)
	center.cable("wan", host, "wan")
	host.sh("ip addr add 192.168.0.1/24 dev wan; ip route add local 10.0.0.0/8 dev lo")
	center.sh("ip addr add %v/24 dev wan; ip route add default via 192.168.0.1", centerAddress.Addr())
	fleet := startLiveFleet(t, host)
	center.start(1, sim.FleetKey, "--seed", fleet.Address(0).String(), "--picture", "0/0", "--budget", *centerBudget)
	calm, _ := center.awaitStored("", "up", *liveGateways+1)
	center.awaitOutage(fleet, nil)

	var dead []fernmoor.ID
	struck := time.Now()
	struckAt := fleet.do(func() {
		for _, n := range fleet.Nodes()[(*liveGateways-*liveDeaths)/2:][:*liveDeaths] {
			n.PowerCut()
			dead = append(dead, n.ID())
		}
	})
	_, delay := center.awaitStored("&after="+calm, "down", *liveDeaths)
	t.Logf("a consumer had all after %v, or %v by the fleet's clock, and each within %v of the agent", time.Since(struck), fleet.do(func() {})-struckAt, delay)
	asked := time.Now()
	history := slices.Collect(center.events(""))
	t.Logf("replaying %d events took %v", len(history), time.Since(asked))
	if dark := forwardtest.Dark(history); !slices.Equal(dark, dead) {
		t.Errorf("it adds up to %d dark, which are not the dead", len(dark))
	}
	center.agent.checkPeakMemory(t)
	center.awaitOutage(fleet, dead)
}
