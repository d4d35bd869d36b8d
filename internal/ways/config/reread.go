package config

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/spf13/pflag"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/textfile"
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

	text content[string]
	rows content[[]gatewayRow]
	keys content[[]fernmoor.Key]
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

func valuesOf(flag *pflag.Flag) []string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return slices.Clone(list.GetSlice())
	}
	return []string{flag.Value.String()}
}

// Reread returns the settings that the same flags and environment would give now. Their gateways have no inventory or faults, and the keys of the start.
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
