package directory

import (
	"maps"
	"slices"
)

// MaxProfileBytes bounds a [Profile]. It takes one byte, plus the text of the
// name, of each tag and of each port as "service=number", plus two bytes for each.
const MaxProfileBytes = 256

// Profile is what a gateway publishes about itself. It comes back with each found answer.
type Profile struct {
	// Name and Tags are any text without control characters.
	Name string `json:"name,omitempty"`
	// Ports maps service names, such as "dnp3", to ports at the gateway's address.
	// A service name is up to 15 lowercase letters, digits and inner hyphens, as in DNS.
	Ports map[string]uint16 `json:"ports,omitempty"`
	Tags  []string          `json:"tags,omitempty"`
}

// HasTags reports whether the profile has every one of the tags. An empty tag asks for nothing.
func (p Profile) HasTags(tags ...string) bool {
	return !slices.ContainsFunc(tags, func(tag string) bool { return tag != "" && !slices.Contains(p.Tags, tag) })
}

// SameProfile reports whether two say the same.
func SameProfile(a, b Profile) bool {
	return a.Name == b.Name && maps.Equal(a.Ports, b.Ports) && slices.Equal(a.Tags, b.Tags)
}
