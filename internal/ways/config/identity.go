package config

import (
	"cmp"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/store"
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
		id = cmp.Or(id, config.Credentials.ID.String())
		if !s.flags.Changed("network") {
			config.Network = config.Credentials.Trust.Network()
			if err := checkMove(config.DataDir, config.Network, s.KeyFile != ""); err != nil {
				return err
			}
		}
	}
	config.ID, err = fernmoor.ParseID(id)
	return err
}

// folderAnswersIn bounds the wait for a data folder, since a disk that hangs must not keep the agent down.
const folderAnswersIn = time.Second

// checkMove keeps credentials that are added to a key file from taking the gateway to another network unasked.
func checkMove(dir, network string, hasKeyFile bool) error {
	if !hasKeyFile {
		return nil
	}
	found := make(chan string, 1)
	go func() { found <- store.NetworkOf(dir) }()
	select {
	case former := <-found:
		if former != "" && former != network {
			return invalid.Errorf("credentials: they are for the network %q, and this gateway last ran in %q, "+
				"which it would no longer hear. Enroll it from an authority that 'fernmoor authority init --network %[2]s' "+
				"has made. If it is meant to change networks, add --network %[1]s", network, former)
		}
	case <-time.After(folderAnswersIn):
	}
	return nil
}
