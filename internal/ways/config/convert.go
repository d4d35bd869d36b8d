package config

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/profile"
	"fernmoor.example/fernmoor/internal/ways/dns"
)

// Node returns the gateway's own settings, with its keys read. The node checks the rest when it starts.
func (s *Settings) Node() (config node.Config, err error) {
	config = node.Config{
		Network: s.Network, Listen: s.Listen, Advertise: s.Advertise, Seeds: s.Seeds,
		DataDir: s.DataDir, Round: s.Round, Budget: s.Budget, LinkKbit: s.LinkKbit, ExpectGateways: s.ExpectGateways,
		Profile: profile.Profile{Name: s.Name, Tags: s.Tags}, Leaves: s.Leaves,
	}
	for _, name := range s.required() {
		if flag := s.flags.Lookup(name); flag.Value.String() == "" {
			return config, invalid.Errorf("%s is missing: give --%s, %s%s, or %s in the config file",
				name, name, envPrefix, strings.ToUpper(keyOf(flag)), keyOf(flag))
		}
	}
	// The node would take a zero for the default.
	if err = node.CheckBudget(s.Round, s.Budget); err != nil {
		return config, err
	}
	if err = s.identify(&config); err != nil {
		return config, err
	}
	if config.Profile.Ports, err = parsePorts(s.Ports); err != nil {
		return config, err
	}
	for _, text := range s.Picture {
		ids, err := fernmoor.ParsePrefix(text)
		if err != nil {
			return config, invalid.Errorf("picture: %w", err)
		}
		config.Picture = append(config.Picture, ids)
	}
	config.Settings = s.Digest(s)
	if config.Inventory, err = s.inventory(); err != nil {
		return config, err
	}
	if config.Faults, err = s.faults(); err != nil {
		return config, err
	}
	if s.KeyFile != "" {
		config.Keys, err = readOnce(s, s.KeyFile, &s.first.keys, fernmoor.ReadKeyFile)
	}
	return config, err
}

func parsePorts(entries []string) (map[string]uint16, error) {
	ports := map[string]uint16{}
	for _, entry := range entries {
		service, number, _ := strings.Cut(entry, "=")
		port, err := strconv.ParseUint(number, 10, 16)
		if err != nil {
			return nil, invalid.Errorf("port %.40q is not SERVICE=PORT with a port up to 65535, such as dnp3=20000", entry)
		}
		if _, repeated := ports[service]; repeated {
			return nil, invalid.Errorf("port %.40q: that service already has a port", entry)
		}
		ports[service] = uint16(port)
	}
	return ports, nil
}

func (s *Settings) faults() (node.Faults, error) {
	if s.FaultsFile == "" {
		return node.Faults{}, nil
	}
	if !s.AllowFaults {
		return node.Faults{}, invalid.Errorf("--faults needs --allow-faults")
	}
	var spec node.FaultSpec
	text, err := readOnce(s, s.FaultsFile, &s.first.faults, textfile.Read)
	if err == nil {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(&spec)
	}
	if err != nil {
		return node.Faults{}, invalid.Errorf("faults file %s: %w", s.FaultsFile, err)
	}
	return spec.Faults()
}

// DNSServer returns the DNS server's settings. Its Address is empty if there is to be none.
func (s *Settings) DNSServer() (dns.Config, error) {
	age, err := directory.ParseMaxAge(s.DNSMaxAge)
	config := dns.Config{Address: s.DNS, Zone: s.DNSZone, MaxAge: age}
	if err != nil {
		return config, invalid.Errorf("dns-max-age: %w", err)
	}
	for _, text := range s.DNSAllow {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return config, invalid.Errorf("dns-allow %.60q is not a network such as 10.1.0.0/16", text)
		}
		config.Allow = append(config.Allow, prefix)
	}
	return config, nil
}

// Logger returns a logger that writes to w.
func (s *Settings) Logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(s.LogLevel)) != nil {
		return nil, invalid.Errorf("log level %.40q is not debug, info, warn or error", s.LogLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch s.LogFormat {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, invalid.Errorf("log format %.40q is not text or json", s.LogFormat)
}
