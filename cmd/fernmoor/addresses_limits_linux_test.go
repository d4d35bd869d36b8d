package main

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// foundAt looks gateways up from every agent for a while, and returns the first answer that has an address with a prefix.
func (fleet machines) foundAt(period time.Duration, prefix string, sought machines) error {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(time.Second) {
		for _, m := range fleet {
			for _, other := range sought {
				if found := m.find(other.id); strings.HasPrefix(found, prefix) {
					return fmt.Errorf("%v finds %v at %s", m.id, other.id, found)
				}
			}
		}
	}
	return nil
}

// mustMark demands a mark on a gateway in each kind of answer that gives it at an address with a prefix. It returns how many did.
func (m *machine) mustMark(mark string, id fernmoor.ID, prefix string) (given int) {
	m.t.Helper()
	feeder := fmt.Sprintf("/v1/gateways?from=%v&to=%v", id-1, id+1)
	for _, path := range []string{"/v1/gateways/" + id.String(), feeder, feeder + "&include=profile", feeder + "&stream=true"} {
		answer := m.get(path)
		if !regexp.MustCompile(fmt.Sprintf(`"gateways?":\[?(.*)\{"id":"%v","address":"%s`, id, prefix)).MatchString(answer) {
			continue
		}
		given++
		if !regexp.MustCompile(fmt.Sprintf(`"%s":\[[^]]*"%v"`, mark, id)).MatchString(answer) {
			m.t.Errorf("%s does not say %s: %s", path, mark, answer)
		}
	}
	return given
}

func TestALoneGatewayBehindNATWarnsOfItsAddress(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	key, hidden := fernmoor.NewKey(), newMachine(t)
	router, fleet := routedFleet(t, key, 3, firstAsSeed...)
	hidden.uplink(router, 99)
	router.sh(`ip addr add 10.200.0.1/32 dev lo; nft 'table ip n {
		chain i { type nat hook prerouting priority -100; }
		chain f { type filter hook forward priority 0; ct original ip daddr 10.99.0.2 drop; }
		chain o { type nat hook postrouting priority 100; ip saddr 10.99.0.2 snat to 10.200.0.1; }
	}'`)
	hidden.start(0x9900, key, firstAsSeed...)
	machines{hidden}.awaitWarning("translated_address")
	for _, m := range fleet {
		if m.warns("translated_address") {
			t.Errorf("%v warns, though it has its own address", m.id)
		}
	}
	fleet.awaitAt(30*time.Second, hidden.id, "10.200.0.1:7470")
	for _, m := range fleet {
		if given := m.mustMark("translated", hidden.id, "10.200."); given != 4 {
			t.Errorf("%v gives it in %d kinds of answer", m.id, given)
		}
	}
	knownbug.Always(t, "r084-lone-gateway-behind-nat", fleet.foundAt(10*time.Second, "10.200.", machines{hidden}))
	must(t, fleet[0].watchLacks("translated", hidden.id))
}

// watchLacks returns a watch's first word that a gateway is up, if that lacks a mark.
func (m *machine) watchLacks(mark string, id fernmoor.ID) error {
	response, err := m.client.Do(m.agent.request(m.t, fmt.Sprintf("GET /v1/watch?prefix=%v/64", id), ""))
	must(m.t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() && !strings.Contains(lines.Text(), `"up"`) {
		continue
	}
	must(m.t, lines.Err())
	if strings.Contains(lines.Text(), mark) {
		return nil
	}
	return fmt.Errorf("a watch says only %s", lines.Text())
}

func TestAGatewayWithOnlyASplitLANIsNotFoundThereByOtherSites(t *testing.T) {
	t.Parallel()
	fleet, inner := flatSites(t, "10.9.0", 10, 20, 30)
	for site, m := range inner {
		m.sh("ip route add default via 10.0.0.%d", 10*(site+1))
	}
	fleet.awaitJoins()
	var shown error
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		for _, m := range inner[1:] {
			if fleet[0].mustMark("relayed", m.id, "10.0.0.") > 0 {
				shown = fmt.Errorf("%v is given at its site's address", m.id)
			}
		}
	}
	must(t, fleet[0].watchLacks("relayed", inner[1].id))
	knownbug.Always(t, "r083-address-that-works-only-at-its-site", shown)
}
