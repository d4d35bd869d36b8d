package config

import (
	"cmp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// required returns the settings that must not be empty.
func (s *Settings) required() []string {
	names := []string{"data", "network", "listen"}
	if s.Credentials == "" {
		return append([]string{"id", "key-file"}, names...)
	}
	return names
}

// identify fills in who the gateway is. The node refuses an id or a network that differs from its certificate's.
func (s *Settings) identify(config *node.Config) (err error) {
	id := s.ID
	if s.Credentials != "" {
		if config.Credentials, err = authority.ReadCredentials(s.Credentials); err != nil {
			return invalid.Errorf("credentials: %w", err)
		}
		if id = cmp.Or(id, config.Credentials.ID.String()); !s.flags.Changed("network") {
			config.Network = config.Credentials.Trust.Network()
		}
	}
	config.ID, err = fernmoor.ParseID(id)
	return err
}
