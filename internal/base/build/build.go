// Package build names the running build, for status, logs, metrics and packages.
package build

import (
	"runtime/debug"
	"sync"
	"time"
)

const (
	// release is what this source is, or will be released as. CHANGELOG.md has no later one.
	release = "0.7.0"
	module  = "fernmoor.example/fernmoor"
)

// override is set by the linker when a packager gives a version.
var override string

// Version returns the release, and the commit if the build knows it:
// 0.2.0+20270105.100823.gabc1234. The commit's time, in UTC, makes dpkg sort
// builds in order, and needs neither tags nor history.
var Version = sync.OnceValue(func() string {
	info, known := debug.ReadBuildInfo()
	switch {
	case override != "":
		return override
	case !known || info.Main.Path != module: // The commit of a program that embeds a gateway is not ours.
		return release
	}
	return versionOf(info.Settings)
})

func versionOf(settings []debug.BuildSetting) string {
	values := map[string]string{}
	for _, setting := range settings {
		values[setting.Key] = setting.Value
	}
	committed, err := time.Parse(time.RFC3339, values["vcs.time"])
	revision := values["vcs.revision"]
	if err != nil || len(revision) < 7 {
		return release
	}
	version := release + "+" + committed.UTC().Format("20060102.150405") + ".g" + revision[:7]
	if values["vcs.modified"] == "true" {
		version += ".dirty"
	}
	return version
}
