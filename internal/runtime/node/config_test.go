package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestBadSettingsNameTheCause(t *testing.T) {
	for want, spoil := range map[string]func(*node.Config){
		"there is no key":                 func(c *node.Config) { c.Keys = nil },
		"all zeros":                       func(c *node.Config) { c.Keys = []wire.Key{{}} },
		"no space at either end":          func(c *node.Config) { c.Network = "grid " },
		"round 1ns":                       func(c *node.Config) { c.Round = time.Nanosecond },
		"1 kbit/s, is not":                func(c *node.Config) { c.LinkKbit = 1 },
		"budget 1 is":                     func(c *node.Config) { c.Budget = 1 },
		`"7470" is not HOST:PORT`:         func(c *node.Config) { c.Listen = "7470" },
		"not a number up to 65535":        func(c *node.Config) { c.Listen = "127.0.0.1:70000" },
		`"0.0.0.0:1" names no machine`:    func(c *node.Config) { c.Advertise = "0.0.0.0:1" },
		`"224.0.0.1:1" is multicast`:      func(c *node.Config) { c.Advertise = "224.0.0.1:1" },
		"has port 0":                      func(c *node.Config) { c.Advertise = "127.0.0.1:0" },
		"is link-local":                   func(c *node.Config) { c.Listen, c.Advertise = "[::1]:0", "[fe80::1]:1" },
		"another IP version":              func(c *node.Config) { c.Seeds = []string{"[::1]:1"} },
		`seed "::1" is not HOST:PORT`:     func(c *node.Config) { c.Seeds = []string{"::1"} },
		"neither an IP address nor a DNS": func(c *node.Config) { c.Seeds = []string{"127.0.0.256:1"} },
		"there are 65 seeds":              func(c *node.Config) { c.Seeds = slices.Repeat([]string{"127.0.0.1:1"}, 65) },
		"the most is 256":                 func(c *node.Config) { c.Profile.Name = strings.Repeat("x", 300) },
	} {
		config := node.Config{Listen: "127.0.0.1:0", Keys: []wire.Key{nodetest.Key(t)}}
		spoil(&config)
		if _, err := node.Start(config); !errors.Is(err, invalid.Err) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestSecondNodeOnAFolderIsRefusedAndFailedStartsHoldNothing(t *testing.T) {
	config := node.Config{Listen: "127.0.0.1:0", Keys: []wire.Key{nodetest.Key(t)}, DataDir: t.TempDir()}
	first := nodetest.Start(t, config)
	if _, err := node.Start(config); !errors.Is(err, store.ErrLocked) {
		t.Errorf("on the same folder: %v", err)
	}
	config.Listen, config.DataDir = first.Address().String(), t.TempDir()
	if _, err := node.Start(config); err == nil || !strings.Contains(err.Error(), "cannot open the gateway's port") {
		t.Errorf("on the same port: %v", err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	nodetest.Start(t, config)
}
