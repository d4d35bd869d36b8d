package dns

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// unboundOnLoopback keeps unbound from reaching anything but this machine.
const unboundOnLoopback = `server:
  interface: 127.0.0.1@%d
  outgoing-interface: 127.0.0.1
  do-ip6: no
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
`

// dnsmasqOnLoopback does the same for dnsmasq.
const dnsmasqOnLoopback = `port=%d
listen-address=127.0.0.1
bind-interfaces
no-resolv
no-hosts
`

func TestTheRecipeForUnbound(t *testing.T) {
	testRecipe(t, unboundOnLoopback, "unbound", "-d", "-c")
}

func TestTheRecipeForDnsmasq(t *testing.T) {
	testRecipe(t, dnsmasqOnLoopback, "dnsmasq", "--no-daemon", "-C")
}

// startResolver runs a program with the manual's recipe, in front of the agent.
func startResolver(t *testing.T, agent netip.AddrPort, preamble, program string, args ...string) netip.AddrPort {
	manual, err := os.ReadFile("../../../docs/dns.md")
	if err != nil {
		t.Fatal(err)
	}
	recipe := string(regexp.MustCompile("(?s)```" + program + "\n(.*?)```").FindSubmatch(manual)[1])
	recipe = strings.NewReplacer("127.0.0.1", agent.Addr().String(), "7453", fmt.Sprint(agent.Port())).Replace(recipe)
	address := netip.AddrPortFrom(agent.Addr(), agent.Port()+1)
	preamble = strings.ReplaceAll(fmt.Sprintf(preamble, address.Port()), "127.0.0.1", address.Addr().String())
	config := filepath.Join(t.TempDir(), "resolver.conf")
	resolver := exec.CommandContext(t.Context(), program, append(args, config)...)
	resolver.Stderr = t.Output()
	if err = os.WriteFile(config, []byte(preamble+recipe), 0o600); err == nil {
		err = resolver.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = resolver.Wait() })
	return address
}

func testRecipe(t *testing.T, preamble, program string, args ...string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH", program)
	}
	t.Parallel()
	// Nobody else takes a port of this address while the agent is away.
	block, claim, err := layout.ClaimLoopback()
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	slow := slowToFind{testFleet(), new(atomic.Int32)}
	config := Config{Address: net.JoinHostPort(block.Block.Addr().Next().String(), "7453"), Directory: slow}
	agent, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	address := startResolver(t, agent.Address(), preamble, program, args...)
	resolves := func() bool {
		reply, _, err := (&dns.Client{Timeout: time.Second / 2}).Exchange(question("0101000000000001", dns.TypeA), address.String())
		return err == nil && len(reply.Answer) == 1
	}
	nodetest.Eventually(t, program+" answers", resolves)
	checkAnswers(t, address)
	checkSlowAnswer(t, address, slow.lookups, resolves)

	// Each query that fails may lengthen the resolver's back-off.
	const away, askEvery, mostFailuresAfter = 15 * time.Second, time.Second / 4, 20
	_ = agent.Close()
	for back := time.Now().Add(away); time.Now().Before(back); time.Sleep(askEvery) {
		if resolves() {
			t.Error("an answer was cached")
		}
	}
	if agent, err = Listen(config); err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	for failures := 0; !resolves(); time.Sleep(askEvery) {
		if failures++; failures > mostFailuresAfter {
			t.Fatal("the zone stays dead though the agent is back")
		}
	}
}

func checkAnswers(t *testing.T, address netip.AddrPort) {
	for _, c := range []struct {
		name          string
		recordType    uint16
		code, answers int
	}{
		{"", dns.TypeNS, dns.RcodeSuccess, 1},
		{"0101000000000001", dns.TypeA, dns.RcodeSuccess, 1},
		{"010100000000ffff", dns.TypeA, dns.RcodeNameError, 0},
		{"010300000000ffff", dns.TypeA, dns.RcodeServerFailure, 0},
		{"_dnp3._tcp.0101000000000001", dns.TypeSRV, dns.RcodeSuccess, 1},
		{"0102000000000000-16.feeder", dns.TypeA, dns.RcodeSuccess, MaxMembers},
	} {
		if reply := ask(t, address, "tcp", question(c.name, c.recordType)); reply.Rcode != c.code || len(reply.Answer) != c.answers {
			t.Errorf("got\n%s", reply)
		}
	}
}

// slowID takes longer to find than unbound lets a reply take by default.
const slowID, slowLookup = 0x0101000000000003, 2200 * time.Millisecond

type slowToFind struct {
	Directory

	lookups *atomic.Int32
}

func (s slowToFind) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	if id == slowID {
		s.lookups.Add(1)
		time.Sleep(slowLookup)
	}
	return s.Directory.Lookup(ctx, id)
}

// checkSlowAnswer asks amid quick answers, from which a resolver learns to wait less.
func checkSlowAnswer(t *testing.T, address netip.AddrPort, slowLookups *atomic.Int32, askQuickly func() bool) {
	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	others.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			askQuickly()
		}
	})
	time.Sleep(time.Second / 2)
	if reply := ask(t, address, "udp", question(fernmoor.ID(slowID).String(), dns.TypeA)); len(reply.Answer) != 1 {
		t.Errorf("for a slow gateway, got\n%s", reply)
	}
	before := slowLookups.Load()
	ask(t, address, "udp", question("_dnp3._tcp."+fernmoor.ID(slowID).String(), dns.TypeSRV))
	if count := slowLookups.Load() - before; count != 1 {
		t.Errorf("one query for a service took %d lookups", count)
	}
}
