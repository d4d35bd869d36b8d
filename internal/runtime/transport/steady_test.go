package transport

import (
	"net"
	"testing"
	"testing/fstest"
)

func TestAMachineIsSteadyOnlyIfNoIPVersionForgetsWithTheCarrier(t *testing.T) {
	for _, c := range []struct {
		ipv4, ipv6 string
		steady     bool
	}{{"0", "0", true}, {"0", "", true}, {"1", "0", false}, {"0", "1", false}, {"", "", false}} {
		sysctls := fstest.MapFS{}
		for name, value := range map[string]string{"ipv4/conf/all/arp_evict_nocarrier": c.ipv4, "ipv6/conf/all/ndisc_evict_nocarrier": c.ipv6} {
			if value != "" {
				sysctls[name] = &fstest.MapFile{Data: []byte(value + "\n")}
			}
		}
		if got := keepsNextHops(sysctls); got != c.steady {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAMachineNeedsNoARPOnlyIfNoInterfaceThatIsOnDoes(t *testing.T) {
	loopback, modem := net.Interface{Name: "lo", Flags: net.FlagUp | net.FlagLoopback}, net.Interface{Name: "wwan0", Flags: net.FlagUp}
	for name, c := range map[string]struct {
		all  []net.Interface
		none bool
	}{
		"a modem":                 {[]net.Interface{loopback, modem}, true},
		"and a port that is off":  {[]net.Interface{loopback, {Name: "eth0"}, modem}, true},
		"and a port that is on":   {[]net.Interface{loopback, modem, {Name: "eth0", Flags: net.FlagUp}}, false},
		"before any has appeared": {[]net.Interface{loopback}, false},
	} {
		if got := noneUsesARP(c.all, func(name string) bool { return name != modem.Name }); got != c.none {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
