package node_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/seat"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func lookup(n *node.Node, request search.LookupRequest) <-chan search.Answer {
	answers := make(chan search.Answer, 1)
	n.Lookup(request, func(a search.Answer) { answers <- a })
	return answers
}

func warns(n *node.Node, code base.WarningCode) bool {
	return slices.ContainsFunc(n.Status().Warnings, func(w base.Warning) bool { return w.Code == code })
}

func everyone(netip.AddrPort) bool { return true }

// silentAddress is one that the test owns, and at which nothing answers.
func silentAddress(t *testing.T) string {
	socket, err := transport.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket.Address().String()
}

// TestOnRealSockets runs its cases all at once, since they mostly wait for the protocol's timers.
func TestOnRealSockets(t *testing.T) {
	var cases sync.WaitGroup
	for name, test := range map[string]func(*testing.T){
		"IPv6":                     testIPv6,
		"IPv4 and IPv6 at once":    testBothIPVersions,
		"torn peers file":          testTornPeersFile,
		"foreign datagrams":        testForeignDatagrams,
		"unreachable address":      testUnreachableAdvertisedAddress,
		"unwritable data folder":   testUnwritableDataFolder,
		"blocked from the start":   testBlockedFromTheStart,
		"goodbye over a slow link": testGoodbyeCrossesASlowLink,
		"readdress":                testReaddress,
		"pause":                    testPause,
		"kill":                     testKillEndsRequests,
	} {
		cases.Go(func() { t.Run(name, test) })
	}
	cases.Wait()
}

func testBothIPVersions(t *testing.T) {
	nodetest.NeedIPv6(t)
	fleet := []*node.Node{nodetest.Start(t, node.Config{ID: 1, Listen: ":0"})}
	_, port, _ := net.SplitHostPort(fleet[0].Address().String())
	for i, host := range []string{"127.0.0.1", "::1", "::1"} {
		fleet = append(fleet, nodetest.Start(t, node.Config{ID: skipplus.ID(2 + i), Listen: ":0", Seeds: []string{net.JoinHostPort(host, port)}}))
	}
	nodetest.AwaitStable(t, fleet)
}

func testIPv6(t *testing.T) {
	nodetest.NeedIPv6(t)
	fleet := nodetest.Fleet(t, 40, node.Config{Listen: "[::1]:0"})
	nodetest.AwaitFound(t, fleet[0], fleet[39])
	for _, n := range fleet {
		if p := n.Counters().Peaks; p.DatagramsPerRound == 0 || p.DatagramsPerRound > 32 || p.BytesPerRound > 10000 || p.DatagramBytes > 1200 {
			t.Errorf("peaks %+v", p)
		}
	}
}

func testTornPeersFile(t *testing.T) {
	fleet, dir := nodetest.Fleet(t, 6, node.Config{}), t.TempDir()
	n := nodetest.Start(t, node.Config{ID: 0x35, DataDir: dir, Seeds: nodetest.Seeds(fleet[0])})
	nodetest.Eventually(t, "the peers are saved unasked", func() bool { return n.Counters().Saves > 0 && n.Status().Stable })
	must(t, errors.Join(n.Save(), n.Kill()))
	path := filepath.Join(dir, "peers")
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, content[:len(content)/2+10], 0o600))

	// With a new address and no seed, only the file can lead it back.
	nodetest.AwaitFound(t, fleet[5], nodetest.Start(t, node.Config{ID: 0x35, DataDir: dir}))
}

func testForeignDatagrams(t *testing.T) {
	fleet := nodetest.Fleet(t, 2, node.Config{})
	seeds := nodetest.Seeds(fleet[0])
	strangers := []*node.Node{
		nodetest.Start(t, node.Config{ID: 1, Seeds: seeds, Network: "another"}),
		nodetest.Start(t, node.Config{ID: 2, Seeds: seeds, Keys: []wire.Key{{2}}}),
	}
	conn, err := net.Dial("udp", seeds[0])
	must(t, err)
	defer conn.Close()
	for _, size := range []int{3, 5000} {
		_, err = conn.Write(make([]byte, size))
		must(t, err)
	}
	nodetest.Eventually(t, "each kind is counted", func() bool {
		c := fleet[0].Status().Counters
		return min(c.Foreign, c.WrongKey, c.Truncated, c.Oversized) > 0 && warns(fleet[0], base.WarnWrongKey)
	})
	if s := fleet[0].Status(); len(s.Neighbors) != 1 || strangers[0].Status().Joined || strangers[1].Status().Joined {
		t.Errorf("a stranger got in: %+v", s)
	}
	must(t, strangers[1].SetKeys([]wire.Key{nodetest.Key(t)}))
	nodetest.AwaitFound(t, fleet[1], strangers[1])
}

func testUnreachableAdvertisedAddress(t *testing.T) {
	fleet := nodetest.Fleet(t, 3, node.Config{})
	n := nodetest.Start(t, node.Config{ID: 0x15, Seeds: nodetest.Seeds(fleet[0]), Advertise: silentAddress(t)})
	nodetest.Eventually(t, "it names the cause", func() bool { return warns(n, base.WarnUnreachableAddress) })
	select {
	case <-n.Ready():
		t.Error("its join was acknowledged")
	default:
	}
}

// A file in the folder's way stops even root from writing.
func testUnwritableDataFolder(t *testing.T) {
	seed, obstacle := nodetest.Start(t, node.Config{ID: 1}), filepath.Join(t.TempDir(), "obstacle")
	must(t, os.WriteFile(obstacle, nil, 0o600))
	n := nodetest.Start(t, node.Config{ID: 2, DataDir: filepath.Join(obstacle, "data"), Seeds: nodetest.Seeds(seed)})
	if nodetest.AwaitFound(t, seed, n); !warns(n, node.WarnCannotSave) {
		t.Error("it does not warn")
	}
	must(t, os.Remove(obstacle))
	nodetest.Eventually(t, "it saves", func() bool { return n.Save() == nil && !warns(n, node.WarnCannotSave) })

	nodetest.AwaitFound(t, n, nodetest.Start(t, node.Config{ID: 3, Seeds: nodetest.Seeds(seed)}))
	// A save may make the folder again between the two steps.
	nodetest.Eventually(t, "the file is back in the way", func() bool { return errors.Join(os.RemoveAll(obstacle), os.WriteFile(obstacle, nil, 0o600)) == nil })
	must(t, n.Close())
}

func TestAGatewayBoundToALostAddressSaysSo(t *testing.T) {
	// Sending fails here because the peer is of another IP version, and in the field because the address is gone.
	n := nodetest.Start(t, node.Config{ID: 1})
	n.Introduce([]wire.Pointer{{ID: 2, Address: netip.MustParseAddrPort("[::1]:9")}})
	nodetest.Eventually(t, "a send fails", func() bool { return n.Counters().SendErrors > 0 })
	if warns(n, node.WarnAddressGone) {
		t.Error("it warns while it has its address")
	}
	t.Cleanup(func() { *node.IsLocal = transport.IsLocal })
	if *node.IsLocal = func(netip.Addr) bool { return false }; !warns(n, node.WarnAddressGone) {
		t.Error("it does not warn")
	}
}

// absentSeat never calls its occupant, like one that waits behind clients for good.
type absentSeat struct{}

func (absentSeat) Watch(*transport.Socket) error { return nil }
func (absentSeat) Behind() bool                  { return false }
func (absentSeat) Foreseen() base.Time           { return 0 }
func (absentSeat) Forget(*transport.Socket)      {}
func (absentSeat) Set(seat.Alarm, base.Time)     {}
func (absentSeat) Leave()                        {}

func takeAbsentSeat(seat.Occupant) (seat.Seat, error) { return absentSeat{}, nil }

func TestClientsThatStarveTheSeatDoItsWork(t *testing.T) {
	seed := nodetest.Start(t, node.Config{ID: 1})
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(seed), TakeSeat: takeAbsentSeat})
	nodetest.Eventually(t, "it joins", func() bool {
		for range 100 {
			n.Attend()
		}
		return n.Status().Joined
	})
}

func TestAStarvedNodeIsBusyOnlyWithACrowd(t *testing.T) {
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: []string{silentAddress(t)}, Budget: 1024, TakeSeat: takeAbsentSeat})
	request := search.LookupRequest{ID: 1, Timeout: 300 * time.Millisecond}
	lookup(n, request)
	if time.Sleep(2 * request.Timeout); n.Busy() {
		t.Error("one request made it busy")
	}
	for request.ID = range 40 {
		lookup(n, request)
	}
	nodetest.Eventually(t, "it is busy", n.Busy)
	nodetest.Eventually(t, "that passes", func() bool {
		for range 100 {
			n.Attend()
		}
		return !n.Busy()
	})
}

func testBlockedFromTheStart(t *testing.T) {
	seed := nodetest.Start(t, node.Config{ID: 1})
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(seed), Faults: node.Faults{Blocks: transport.Blocks{To: everyone}}})
	nodetest.Eventually(t, "it has tried twice", func() bool { return n.Status().Counters.SentDatagrams >= 2 })
	if received := seed.Status().Counters.ReceivedDatagrams; received != 0 {
		t.Errorf("%d datagrams got through", received)
	}
	n.SetFaults(node.Faults{})
	nodetest.AwaitFound(t, seed, n)
}

func testGoodbyeCrossesASlowLink(t *testing.T) {
	fleet := nodetest.Fleet(t, 3, node.Config{Faults: node.Faults{Link: link.Profile{DelayMs: 20}}})
	leaver := fleet[1].Status().ID
	var seen []node.Kind
	stop := fleet[0].Observe(func(o node.Observation) {
		if o.ID == leaver {
			seen = append(seen, o.Kind)
		}
	})
	must(t, fleet[1].Close())
	nodetest.Eventually(t, "it is dropped", func() bool { return len(fleet[0].Status().Neighbors) == 1 })
	stop()
	if !slices.Equal(seen, []node.Kind{node.NeighborAdded, node.NeighborRemoved}) {
		t.Errorf("its neighbor saw %v", seen)
	}
}

func testReaddress(t *testing.T) {
	fleet := nodetest.Fleet(t, 3, node.Config{})
	old := fleet[1].Address()
	must(t, fleet[1].Readdress(netip.MustParseAddrPort("127.0.0.1:0")))
	if fleet[1].Address() == old {
		t.Fatal("it did not move")
	}
	nodetest.AwaitFound(t, fleet[0], fleet[1])
}

func testPause(t *testing.T) {
	fleet := nodetest.Fleet(t, 2, node.Config{})
	fleet[1].Pause()
	before := fleet[1].Status().Counters
	request := search.LookupRequest{ID: 0x20, Timeout: gateway.DefaultRound}
	if theirs, own := <-lookup(fleet[0], request), <-lookup(fleet[1], request); theirs.Outcome != search.Retry || own.Outcome != search.Retry {
		t.Errorf("got %+v and %+v", theirs, own)
	}
	if after := fleet[1].Status().Counters; after != before {
		t.Errorf("it worked while paused: %+v", after)
	}
	fleet[1].Resume()
	nodetest.AwaitFound(t, fleet[0], fleet[1])
}

func testKillEndsRequests(t *testing.T) {
	fleet := nodetest.Fleet(t, 2, node.Config{})
	fleet[1].Pause()
	request := search.LookupRequest{ID: 0x20, Timeout: gateway.MaxTimeout}
	pending := lookup(fleet[0], request)
	must(t, errors.Join(fleet[0].Kill(), fleet[1].Kill(), fleet[0].Close()))
	for _, answer := range []search.Answer{<-pending, <-lookup(fleet[0], request)} {
		if answer.Reason != search.ReasonStopping {
			t.Errorf("got %+v", answer)
		}
	}
}
