package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/config"
)

// files has each file's content by its path, and folderMark for a folder.
type files map[string]string

const folderMark = "/"

// image is a machine that is off.
type image struct {
	files   files
	enabled map[string]bool
	// upgraded says that the service's program is this release.
	upgraded bool
}

// running is an agent, as it was started.
type running struct {
	isNew, serves bool
	data          string
}

// machine has real folders, a stand-in for systemd, and a disk that keeps only what was synced for sure.
type machine struct {
	Gateway
	image

	t       *testing.T
	root    string
	running map[string]running
	// before is called ahead of each request to systemd or the disk, and can make it fail.
	before func(request string) error
}

// boot starts the units that are enabled.
func boot(t *testing.T, from image) *machine {
	m := &machine{t: t, root: t.TempDir(), running: map[string]running{}, before: func(string) error { return nil }}
	m.image = image{files{}, maps.Clone(from.enabled), from.upgraded}
	for _, path := range slices.Sorted(maps.Keys(from.files)) {
		if folder := filepath.Dir(path); folder != "." && m.files[folder] != folderMark {
			continue // It went with its folder.
		}
		if m.files[path] = from.files[path]; m.files[path] == folderMark {
			must(t, os.Mkdir(filepath.Join(m.root, path), 0o700))
		} else {
			must(t, os.WriteFile(filepath.Join(m.root, path), []byte(m.files[path]), 0o600))
		}
	}
	settings, err := config.Load(filepath.Join(m.root, "etc", "agent.toml"))
	must(t, err)
	m.Gateway = Gateway{Settings: *settings, Systemctl: m.systemctl, SyncFolder: m.syncFolder}
	for _, unit := range []string{Service, Next} {
		if m.enabled[unit] {
			_ = m.start(unit) // One may refuse to run.
		}
	}
	return m
}

func (m *machine) systemctl(_ context.Context, verb, unit string) error {
	if err := m.before(verb + " " + unit); err != nil {
		return err
	}
	switch verb {
	case "start":
		return m.start(unit)
	case "stop":
		delete(m.running, unit)
	default:
		m.enabled[unit] = verb == "enable"
	}
	return nil
}

// start has the agent's own code choose its part, unless it is the old program, which goes by its environment.
func (m *machine) start(unit string) error {
	if _, runs := m.running[unit]; runs {
		return nil
	}
	agent := running{isNew: unit == Next || m.upgraded, serves: !m.Switched()}
	if agent.isNew {
		s := m.Settings
		s.Beside = unit == Next
		standby, err := Adapt(&s)
		if err != nil {
			return err
		}
		agent.serves, agent.data = !standby, s.DataDir
	}
	for _, other := range m.running {
		if other.serves == agent.serves {
			return errors.New("the API's port is in use")
		}
	}
	m.running[unit] = agent
	return nil
}

func (m *machine) syncFolder(path string) error {
	folder, _ := filepath.Rel(m.root, path)
	if err := m.before("sync " + folder); err != nil {
		return err
	}
	maps.DeleteFunc(m.files, func(path, _ string) bool { return filepath.Dir(path) == folder })
	for path, content := range m.written() {
		if filepath.Dir(path) == folder {
			m.files[path] = content
		}
	}
	return nil
}

// written returns the files as programs see them.
func (m *machine) written() files {
	now := files{}
	must(m.t, filepath.WalkDir(m.root, func(path string, entry os.DirEntry, err error) error {
		name, _ := filepath.Rel(m.root, path)
		if content, _ := os.ReadFile(path); err == nil && !entry.IsDir() {
			now[name] = string(content)
		} else if name != "." {
			now[name] = folderMark
		}
		return err
	}))
	return now
}

// powerCuts returns each image that a cut could leave now. Any name that is not synced may be as it was, as it is, or gone between the two.
func (m *machine) powerCuts() []image {
	now, paths := m.written(), maps.Clone(m.files)
	maps.Copy(paths, now)
	outcomes := []files{{}}
	for path := range paths {
		options := []string{now[path]}
		if m.files[path] != now[path] {
			options = slices.Compact(slices.Sorted(slices.Values([]string{m.files[path], now[path], ""})))
		}
		var grown []files
		for _, outcome := range outcomes {
			for _, content := range options {
				grown = append(grown, maps.Clone(outcome))
				if content != "" {
					grown[len(grown)-1][path] = content
				}
			}
		}
		outcomes = grown
	}
	images := make([]image, len(outcomes))
	for i, outcome := range outcomes {
		images[i] = image{outcome, maps.Clone(m.enabled), m.upgraded}
	}
	return images
}

// state says who serves, who stands by, and what outage record the new agent has.
func (m *machine) state() string {
	var parts []string
	for _, unit := range slices.Sorted(maps.Keys(m.running)) {
		agent := m.running[unit]
		part := map[bool]string{true: "serves", false: "stands by"}[agent.serves]
		if agent.isNew {
			record, _ := os.ReadFile(filepath.Join(agent.data, "outage"))
			parts = append(parts, fmt.Sprintf("new %s %s with %s", strings.TrimSuffix(unit, ".service"), part, record))
		} else {
			parts = append(parts, "old "+part)
		}
	}
	return strings.Join(parts, ", ")
}
