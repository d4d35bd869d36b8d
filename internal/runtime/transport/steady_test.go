package transport

import (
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
