package store

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/host"
)

// Only a host has this sealed file. Its first line counts the leaves that are gone.
// Each further one has the id, run and address of a leaf with a long keep-alive.
const (
	hostingName   = "hosting"
	hostingHeader = "fernmoor hosting 1 %d\n"
	sleeperFormat = "%016x %x %s\n"
)

// LoadHosting returns what an earlier run as a host has saved. A missing file is no error, and a damaged one gives nothing.
func (f *Folder) LoadHosting() (saved host.Saved, err error) {
	stored, err := f.read(hostingName)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	content, _ := unseal(stored)
	lines := strings.NewReader(content)
	_, _ = fmt.Fscanf(lines, hostingHeader, &saved.Gone) // The comparison finds any fault.
	for {
		var s host.Sleeper
		var source string
		if _, end := fmt.Fscanf(lines, sleeperFormat, (*uint64)(&s.ID), &s.Boot, &source); end != nil {
			break
		}
		s.Source, _ = netip.ParseAddrPort(source)
		saved.Sleepers = append(saved.Sleepers, s)
	}
	if err == nil && stored != string(formatHosting(saved)) {
		err = fmt.Errorf("%s is damaged or in an unknown format", filepath.Join(f.dir, hostingName))
	}
	if err != nil {
		return host.Saved{}, err
	}
	return saved, nil
}

// SaveHosting replaces that, atomically and durably.
func (f *Folder) SaveHosting(saved host.Saved) error {
	return f.replace(hostingName, formatHosting(saved))
}

func formatHosting(saved host.Saved) []byte {
	text := fmt.Appendf(nil, hostingHeader, saved.Gone)
	for _, s := range saved.Sleepers {
		text = fmt.Appendf(text, sleeperFormat, uint64(s.ID), s.Boot, s.Source)
	}
	return seal(string(text))
}
