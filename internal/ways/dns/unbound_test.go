package dns

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/miekg/dns"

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

func TestTheRecipeForUnbound(t *testing.T) {
	if _, err := exec.LookPath("unbound"); err != nil {
		t.Skip("unbound is not on PATH")
	}
	manual, err := os.ReadFile("../../../docs/dns.md")
	if err != nil {
		t.Fatal(err)
	}
	recipe := string(regexp.MustCompile("(?s)```unbound\n(.*?)```").FindSubmatch(manual)[1])
	recipe = strings.Replace(recipe, "@7453", fmt.Sprint("@", listen(t, testFleet()).Port()), 1)
	stream, packets, err := listenOnBoth(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	address := stream.Addr().(*net.TCPAddr).AddrPort()
	_, _ = stream.Close(), packets.Close()
	config := filepath.Join(t.TempDir(), "unbound.conf")
	unbound := exec.CommandContext(t.Context(), "unbound", "-d", "-c", config)
	unbound.Stderr = t.Output()
	if err = os.WriteFile(config, fmt.Appendf(nil, unboundOnLoopback+"%s", address.Port(), recipe), 0o600); err == nil {
		err = unbound.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unbound.Wait() })
	nodetest.Eventually(t, "unbound answers", func() bool {
		_, err := dns.Exchange(question("", dns.TypeSOA), address.String())
		return err == nil
	})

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
