//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// The first slots of the hosts, of the leaves on each kind of network, and of the NAT's two outer addresses.
const (
	hostSlots  = 128 << 8
	natSlots   = 160 << 8
	apnSlots   = 176 << 8
	outerSlots = 200 << 8
)

// A NAT forgets a mapping after usualBinding, or on a poor carrier after shortBinding.
const usualBinding, shortBinding = 30 * time.Second, 12 * time.Second

// carrierRules make the kernel the carrier. It translates a leaf's datagram once that has crossed the router, and
// an answer before, so that the router sees each leaf's own address and gives it its own link.
// What is sent to a private address goes to the discard port, since a dropped send would give its sender an error.
const carrierRules = `
define hosts = 10.0.128.0/24
define nat = 10.0.160.0/20
define apn = 10.0.176.0/20
define field = 10.0.160.0/19
define outer = 10.0.200.0/24
table ip carrier {
	set used { type ipv4_addr; size 65535; flags dynamic; }
	chain sent {
		type filter hook output priority raw;
		ip daddr $nat udp dport set 9
		ip daddr != $outer notrack
	}
	chain counted {
		type filter hook postrouting priority 200;
		udp dport 9 accept
		ip saddr $field update @used { ip saddr counter }
		ip daddr $field update @used { ip daddr counter }
	}
	chain carried {
		type filter hook prerouting priority raw;
		ip saddr $apn ip daddr != $hosts drop
		ip daddr $apn ip saddr != $hosts drop
		ip saddr != $nat notrack
	}
	chain translated { type nat hook input priority 100; }
}
`

func runTool(input, name string, args ...string) ([]byte, error) {
	cmd := exec.Command(name, args...)
	var complaint strings.Builder
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", name, err, &complaint)
	}
	return output, nil
}

func openCarrier() error {
	if _, err := runTool(carrierRules, "nft", "-f", "-"); err != nil {
		return err
	}
	return errors.Join(translateTo(outerSlots+1), forgetAfter(usualBinding))
}

// translateTo gives new mappings the address of a slot, and random ports.
func translateTo(slot int) error {
	const rules = `flush chain ip carrier translated
add rule ip carrier translated ip saddr 10.0.160.0/20 snat to %s fully-random
`
	_, err := runTool(fmt.Sprintf(rules, slotIP(slot)), "nft", "-f", "-")
	return err
}

// forgetAfter sets the time for which a silent mapping lasts. The setting is the namespace's own.
func forgetAfter(silence time.Duration) error {
	const setting = "/proc/sys/net/netfilter/nf_conntrack_udp_timeout"
	seconds := []byte(strconv.Itoa(int(silence.Seconds())))
	return errors.Join(os.WriteFile(setting, seconds, 0), os.WriteFile(setting+"_stream", seconds, 0))
}

func forgetMappings() error {
	_, err := runTool("", "conntrack", "--flush")
	return err
}

// bytesUsed returns the kernel's count for each address in the field: both ways, with IP headers, lost or not.
func bytesUsed() (map[string]int, error) {
	output, err := runTool("", "nft", "--json", "list", "set", "ip", "carrier", "used")
	if err != nil {
		return nil, err
	}
	type element struct {
		Val     string
		Counter struct{ Bytes int }
	}
	var listing struct {
		Nftables []struct {
			Set struct{ Elem []struct{ Elem element } }
		}
	}
	used := map[string]int{}
	err = json.Unmarshal(output, &listing)
	for _, object := range listing.Nftables {
		for _, e := range object.Set.Elem {
			used[e.Elem.Val] = e.Elem.Counter.Bytes
		}
	}
	return used, err
}
