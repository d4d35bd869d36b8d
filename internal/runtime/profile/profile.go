// Package profile encodes what a gateway publishes about itself, which the
// protocol carries as opaque bytes.
//
// An encoded profile is a version byte, then entries of a kind byte, a length
// byte and text. Readers skip kinds that they do not know. An empty profile is no bytes.
package profile

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Profile is a gateway's name, service ports and tags.
type Profile struct {
	Name  string
	Ports map[string]uint16
	Tags  []string
}

const (
	version   = 1
	entryName = 'n'
	entryPort = 'p'
	entryTag  = 't'
)

var serviceName = regexp.MustCompile(`^[a-z0-9]+(-[a-z0-9]+)*$`)

func validPort(service string, port uint16) bool {
	return port != 0 && len(service) <= 15 && serviceName.MatchString(service)
}

func validText(text string) bool {
	return text != "" && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// Encode checks the profile and returns its bytes.
func (p Profile) Encode() ([]byte, error) {
	encoded := []byte{version}
	add := func(kind byte, text string) { encoded = append(append(encoded, kind, byte(len(text))), text...) }
	if p.Name != "" {
		if !validText(p.Name) {
			return nil, invalid.Errorf("name %.40q must be UTF-8 text without control characters", p.Name)
		}
		add(entryName, p.Name)
	}
	for _, service := range slices.Sorted(maps.Keys(p.Ports)) {
		port := p.Ports[service]
		if !validPort(service, port) {
			return nil, invalid.Errorf("port %.40q=%d: want a name of up to 15 lowercase letters, digits and inner hyphens, "+
				"and a number from 1 to 65535", service, port)
		}
		add(entryPort, service+"="+strconv.Itoa(int(port)))
	}
	for _, tag := range p.Tags {
		if !validText(tag) {
			return nil, invalid.Errorf("tag %.40q must be UTF-8 text without control characters, and not empty", tag)
		}
		add(entryTag, tag)
	}
	if len(encoded) > wire.MaxProfileBytes {
		return nil, invalid.Errorf("name, ports and tags take %d bytes: the most is %d", len(encoded), wire.MaxProfileBytes)
	}
	if len(encoded) == 1 {
		return nil, nil
	}
	return encoded, nil
}

// Decode keeps only what Encode would have accepted, so callers can trust the result's shape.
func Decode(encoded []byte) (p Profile) {
	if len(encoded) == 0 || encoded[0] != version {
		return p
	}
	for rest := encoded[1:]; len(rest) >= 2 && len(rest) >= 2+int(rest[1]); {
		end := 2 + int(rest[1])
		if text := string(rest[2:end]); validText(text) {
			p.addEntry(rest[0], text)
		}
		rest = rest[end:]
	}
	return p
}

func (p *Profile) addEntry(kind byte, text string) {
	switch kind {
	case entryName:
		p.Name = text
	case entryTag:
		p.Tags = append(p.Tags, text)
	case entryPort:
		service, number, _ := strings.Cut(text, "=")
		port, err := strconv.ParseUint(number, 10, 16)
		if err != nil || !validPort(service, uint16(port)) {
			return
		}
		if p.Ports == nil {
			p.Ports = map[string]uint16{}
		}
		p.Ports[service] = uint16(port)
	}
}
