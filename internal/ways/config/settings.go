// Package config gathers the agent's settings from flags, the environment and
// a TOML file. Each setting is declared once, as a flag. Its other two names
// follow from that: --key-file, FERNMOOR_KEY_FILE and key_file.
package config

import (
	"time"

	"github.com/spf13/pflag"

	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/dns"
)

const (
	defaultDataDir = "/var/lib/fernmoor"
	// pathAnnotation marks the flags that name a file or a folder.
	pathAnnotation = "path"
)

// Settings are the agent's settings as the operator wrote them. Declare describes each.
type Settings struct {
	File, GatewaysFile string

	ID, Network       string
	Listen, Advertise string
	Seeds             []string
	DataDir, KeyFile  string
	Credentials       string
	Round             time.Duration
	Budget            int
	LinkKbit          int
	ExpectGateways    int
	Center            bool
	Picture           []string
	Inventory         string
	InventoryColumn   string
	Leaves            node.Leaves

	Name        string
	Ports, Tags []string

	API             []string
	TokenFile       string
	CallersFile     string
	TLSCert, TLSKey string
	DNS, DNSZone    string
	DNSAllow        []string
	DNSMaxAge       string

	LogLevel, LogFormat string

	AllowFaults bool
	FaultsFile  string

	// Ignored lists the FERNMOOR_ variables that resemble no setting.
	Ignored []string

	flags *pflag.FlagSet
	// inFile has the config file's value for each setting that a flag or a variable overrides.
	inFile map[string]string
	// first is what the start has read. Again says that these settings are of a later reading.
	first *firstReading
	again bool
}

// Declare adds a flag for each setting. Call Resolve once the flags are parsed.
func Declare(flags *pflag.FlagSet) *Settings {
	s := &Settings{flags: flags, inFile: map[string]string{}, first: new(firstReading)}
	flags.SortFlags = false
	path := func(value *string, name, byDefault, usage string) {
		flags.StringVar(value, name, byDefault, usage)
		flags.Lookup(name).Annotations = map[string][]string{pathAnnotation: nil}
	}
	path(&s.File, "config", "", "read settings from this TOML `FILE`")
	path(&s.Credentials, "credentials", "", "`DIR` with this gateway's certificate, from 'fernmoor enroll'")
	flags.StringVar(&s.ID, "id", "", "this gateway's `ID`, up to 16 hex digits (required without --credentials)")
	path(&s.KeyFile, "key-file", "", "`FILE` of fleet keys, from 'fernmoor keygen' (required without --credentials)")
	path(&s.GatewaysFile, "gateways", "", "run all the gateways of this CSV `FILE`, with id,listen and optional api,name, in place of --id")
	flags.StringSliceVar(&s.Seeds, "seed", nil, "`HOST:PORT` of a gateway to join through (repeatable)")
	flags.StringVar(&s.Listen, "listen", node.DefaultListen, "UDP `HOST:PORT` for other gateways")
	flags.StringVar(&s.Advertise, "advertise", "", "the only `HOST:PORT` that other gateways may use (default: the one they see)")
	flags.StringVar(&s.Network, "network", skipplus.DefaultNetwork, "`NAME` of the fleet")
	path(&s.DataDir, "data", defaultDataDir, "`DIR` that keeps peers and the fleet's size across restarts")
	flags.IntVar(&s.ExpectGateways, "expect-gateways", 0, "`COUNT` of the fleet's members, without its leaves; below half, answers are marked partitioned (default: counted)")
	flags.BoolVar(&s.Center, "center", false, "be a control center: keep the whole fleet's picture, with a budget for 20,000 lookups a second")
	flags.StringSliceVar(&s.Picture, "picture", nil, "`ID/BITS` to keep watched from the start, for the outage picture and its metric (repeatable)")
	path(&s.Inventory, "inventory", "", "`FILE` of the gateways that there should be, as for 'fernmoor audit'; only those then count as dark")
	flags.StringVar(&s.InventoryColumn, "inventory-column", "", "`NAME` of the inventory's column of ids (default: found by its name and content)")
	flags.DurationVar(&s.Round, "round", gateway.DefaultRound, "length of a round")
	flags.IntVar(&s.Budget, "budget", gateway.DefaultBudget, "most datagrams sent in a round; for a center or a host, 4096 unless it is set")
	flags.IntVar(&s.LinkKbit, "link-kbit", 0, "`RATE` of the link each way, in kbit/s (default: measured)")

	flags.BoolVar(&s.Leaves.Leaf, "leaf", false, "only call out, to the hosts that --seed names: for NAT, a private APN or a small data plan")
	flags.BoolVar(&s.Leaves.Host, "host", false, "serve leaves; the id must be a host's, such as fffffffe00000000")
	flags.StringVar(&s.Leaves.HostAddress, "host-address", "", "`HOST:PORT` at which leaves reach this host (default: the one that members use)")
	flags.DurationVar(&s.Leaves.Keepalive, "keepalive", 0, "`TIME` between a leaf's keep-alives (default 25s)")
	flags.Float64Var(&s.Leaves.MonthlyMB, "monthly-mb", 0, "`MB` of a leaf's data plan, which caps the calls to it (default: no cap)")

	flags.StringVar(&s.Name, "name", "", "`NAME` to publish")
	flags.StringSliceVar(&s.Ports, "port", nil, "`SERVICE=PORT` to publish, such as dnp3=20000 (repeatable)")
	flags.StringArrayVar(&s.Tags, "tag", nil, "`TAG` to publish (repeatable)")

	flags.StringSliceVar(&s.API, "api", []string{client.DefaultAddress}, "`HOST:PORT` of the HTTP API; off loopback it needs a token and TLS (repeatable)")
	path(&s.TokenFile, "token-file", "", "`FILE` with the token that API callers must send")
	path(&s.CallersFile, "callers", "", "`FILE` of named tokens with roles, from 'fernmoor token'")
	path(&s.TLSCert, "tls-cert", "", "PEM `FILE` with the API's certificate chain")
	path(&s.TLSKey, "tls-key", "", "PEM `FILE` with that certificate's key")
	flags.StringVar(&s.DNS, "dns", "", "answer DNS queries at `HOST:PORT`")
	flags.StringVar(&s.DNSZone, "dns-zone", dns.DefaultZone, "`ZONE` of the DNS names")
	flags.StringVar(&s.DNSMaxAge, "dns-max-age", "0s", "answer DNS without calling a leaf, if it has run within this `TIME`")
	flags.StringSliceVar(&s.DNSAllow, "dns-allow", nil, "`CIDR` of DNS clients besides loopback (repeatable)")

	flags.StringVar(&s.LogLevel, "log-level", "info", "`LEVEL`: debug, info, warn or error")
	flags.StringVar(&s.LogFormat, "log-format", "text", "`FORMAT`: text or json")
	flags.BoolVar(&s.AllowFaults, "allow-faults", false, "serve the fault hooks under /v1/debug, for tests only")
	path(&s.FaultsFile, "faults", "", "JSON `FILE` of link faults to start with (needs --allow-faults)")
	return s
}
