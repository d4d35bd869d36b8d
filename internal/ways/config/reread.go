package config

import (
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"slices"

	"github.com/spf13/pflag"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

var (
	// reloadable are the settings that a running agent can take.
	reloadable = []string{"credentials", "seed", "name", "port", "tag"}
	// particular are those that differ between gateways which are set up alike.
	particular = []string{"config", "gateways", "id", "name", "listen", "advertise", "host-address", "api", "dns", "data", "help"}
)

// firstReading is what a later one takes over from the start.
type firstReading struct {
	flags   map[string][]string
	environ []string

	text, faults content[string]
	rows         content[[]gatewayRow]
	keys         content[[]fernmoor.Key]
	// inventory is how that was read, and firstID is what later checks need of it.
	inventory InventoryFile
	firstID   []fernmoor.ID
	// addresses are the gateways' own, as the settings have them.
	addresses map[string]bool
}

// content is what a file has held.
type content[T any] struct {
	path  string
	value T
}

func (f *firstReading) noteSources(flags *pflag.FlagSet, environ []string) {
	f.flags, f.environ = map[string][]string{}, environ
	flags.Visit(func(flag *pflag.Flag) { f.flags[flag.Name] = valuesOf(flag) })
}

// readOnce reads a file at the start, and later only if the setting names another.
func readOnce[T any](s *Settings, path string, first *content[T], read func(string) (T, error)) (T, error) {
	if s.again && path == first.path {
		return first.value, nil
	}
	value, err := read(path)
	if !s.again {
		*first = content[T]{path, value}
	}
	return value, err
}

// readUnlessPiped reads a file each time, unless it can be read only once.
func readUnlessPiped[T any](s *Settings, path string, first *content[T], read func(string) (T, error)) (T, error) {
	if s.again && !textfile.IsPipe(path) {
		return read(path)
	}
	return readOnce(s, path, first, read)
}

// inventory reads it at the start, and later only if the settings name another file or column.
func (s *Settings) inventory() ([]fernmoor.ID, error) {
	file := s.InventoryFile()
	if s.again && (file == s.first.inventory || textfile.IsPipe(file.Path)) {
		return s.first.firstID, nil
	}
	ids, err := file.Read()
	if !s.again {
		s.first.inventory, s.first.firstID = file, slices.Clone(ids[:min(len(ids), 1)])
	}
	return ids, err
}

func (s *Settings) noteAddresses(gateways []Gateway) {
	if s.again {
		return
	}
	s.first.addresses = map[string]bool{}
	for _, g := range gateways {
		for _, address := range [...]string{g.Node.Listen, g.Node.Advertise, g.Node.Leaves.HostAddress} {
			s.first.addresses[address] = true
		}
	}
}

// Check is [node.Config.Check], but it looks no name up again that the start has. A name server's trouble must not hold up a reload.
func (s *Settings) Check(config node.Config) error {
	for _, address := range [...]*string{&config.Advertise, &config.Leaves.HostAddress} {
		if s.isNameInUse(*address) {
			*address = ""
		}
	}
	if s.isNameInUse(config.Listen) {
		config.Listen = node.DefaultListen
	}
	return config.Check()
}

func (s *Settings) isNameInUse(address string) bool {
	host, _, _ := net.SplitHostPort(address) // The start has taken only sound ones.
	_, err := netip.ParseAddr(host)
	return s.again && s.first.addresses[address] && host != "" && err != nil
}

func valuesOf(flag *pflag.Flag) []string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return slices.Clone(list.GetSlice())
	}
	return []string{flag.Value.String()}
}

// Reread returns the settings that the same flags and environment would give now. Their gateways have the keys and faults of the start, and one id of its inventory.
func (s *Settings) Reread() (*Settings, error) {
	next := Declare(pflag.NewFlagSet("", pflag.ContinueOnError))
	next.first, next.again = s.first, true
	for name, values := range s.first.flags {
		if flag := next.flags.Lookup(name); flag != nil {
			flag.Changed = true
			_ = assign(flag, slices.Clone(values)) // It has had them before.
		}
	}
	return next, next.Resolve(s.first.environ)
}

// NeedRestart names the settings that differ in a later reading, and that no reload takes.
func (s *Settings) NeedRestart(later *Settings) (keys []string) {
	later.flags.VisitAll(func(flag *pflag.Flag) {
		ofFirstRow := flag.Name == "id" && s.GatewaysFile != ""
		if !slices.Contains(reloadable, flag.Name) && !ofFirstRow && !slices.Equal(valuesOf(flag), valuesOf(s.flags.Lookup(flag.Name))) {
			keys = append(keys, keyOf(flag))
		}
	})
	if (s.Credentials == "") != (later.Credentials == "") {
		keys = append(keys, "credentials")
	}
	return keys
}

// Overridden names the settings that have changed in the file by a later reading, where a flag or a variable outranks that.
func (s *Settings) Overridden(later *Settings) (keys []string) {
	later.flags.VisitAll(func(flag *pflag.Flag) {
		if value, overridden := later.inFile[flag.Name]; overridden && value != s.inFile[flag.Name] {
			keys = append(keys, keyOf(flag))
		}
	})
	return keys
}

// Digest sums up the settings of an agent that has started with these, and has reloaded the given ones. It is never zero.
// Defaults are left out, so that a release with further settings has the same. Of a path, only that it is set counts.
func (s *Settings) Digest(reloaded *Settings) uint32 {
	var lines []string
	s.flags.VisitAll(func(flag *pflag.Flag) {
		_, isPath := flag.Annotations[pathAnnotation]
		if slices.Contains(reloadable, flag.Name) && !isPath {
			flag = reloaded.flags.Lookup(flag.Name)
		}
		switch {
		case slices.Contains(particular, flag.Name) || flag.Value.String() == flag.DefValue:
		case isPath:
			lines = append(lines, flag.Name)
		default:
			lines = append(lines, fmt.Sprintf("%s %q", flag.Name, slices.Sorted(slices.Values(valuesOf(flag)))))
		}
	})
	slices.Sort(lines)
	return max(crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", lines)), 1)
}
