package store

import (
	"bytes"
	"strings"

	"fernmoor.example/fernmoor/internal/base/files"
)

// NetworkOf returns the name of the network that a folder's gateway last ran in, or none. It neither locks nor changes the folder.
func NetworkOf(dir string) string {
	folder := Folder{system: files.Machine, dir: dir}
	content, _ := folder.readUpTo(rosterName, maxRosterBytes) // A roster that cannot be read names none.
	network := networkIn(content)
	if _, err := parseRoster(network, content); err != nil {
		return ""
	}
	return network
}

// networkIn returns what a roster file's first line has in the place of the name.
func networkIn(content []byte) string {
	start, _, _ := strings.Cut(rosterHeader, "%s")
	network, _, _ := bytes.Cut(bytes.TrimPrefix(content, []byte(start)), []byte("\n"))
	return string(network)
}
