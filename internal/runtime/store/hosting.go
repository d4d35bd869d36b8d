package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Only a host has this sealed file. Its first line counts the leaves that are gone.
// Each further one has a host of the other site, and a leaf of that one's which has lost this site.
const (
	hostingName   = "hosting"
	hostingHeader = "fernmoor hosting 1 %d\n"
	aloneFormat   = "%016x %016x\n"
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
		var holder, leaf skipplus.ID
		if _, end := fmt.Fscanf(lines, aloneFormat, (*uint64)(&holder), (*uint64)(&leaf)); end != nil {
			break
		}
		if len(saved.Alone) == 0 || saved.Alone[len(saved.Alone)-1].Holder != holder {
			saved.Alone = append(saved.Alone, host.Alone{Holder: holder})
		}
		last := &saved.Alone[len(saved.Alone)-1]
		last.Leaves = append(last.Leaves, leaf)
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
	for _, word := range saved.Alone {
		for _, leaf := range word.Leaves {
			text = fmt.Appendf(text, aloneFormat, uint64(word.Holder), uint64(leaf))
		}
	}
	return seal(string(text))
}
