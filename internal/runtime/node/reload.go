package node

import (
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// CheckReload checks the Profile, Settings, Seeds and Credentials of a config, and returns what puts them into use.
// The rest should be as at the start. Nothing changes before that call, which cannot fail. Only one reload may be under way.
func (n *Node) CheckReload(config Config) (apply func(), _ error) {
	core, seeds, err := config.parse()
	if err != nil {
		return nil, err
	}
	var next gateway.NewCredentials
	switch old, own := n.keeper.Credentials(), config.Credentials; {
	case (old == nil) != (own == nil):
		return nil, invalid.Errorf("only a restart gives a gateway its first credentials, or takes them away")
	case own != nil && !own.Equal(old):
		if next, err = n.keeper.CheckCredentials(own); err != nil {
			return nil, invalid.Errorf("credentials: %w", err)
		}
	}
	return func() {
		n.call(func() {
			n.setProfile(core)
			n.setCredentials(next)
			if !slices.Equal(config.Seeds, n.seeds.texts) && !n.closing {
				n.replaceSeeds(config.Seeds, seeds)
			}
		})
	}, nil
}

// setProfile leaves a leaf's data plan alone if nothing has changed.
func (n *Node) setProfile(next gateway.Config) {
	c := &n.coreConfig
	if c.Settings != next.Settings || !slices.Equal(c.Profile, next.Profile) {
		c.Profile, c.Settings = next.Profile, next.Settings
		n.role.SetProfile(n.now, c.Profile, c.Settings)
	}
}

func (n *Node) setCredentials(next gateway.NewCredentials) {
	if next.Credentials != nil {
		n.coreConfig.Credentials, next.Entropy = next.Credentials, freshEntropy()
		n.keeper.SetCredentials(next)
	}
}

// Traits returns those that the node tells others of its settings and its certificate.
func (n *Node) Traits() wire.Traits {
	n.mu.Lock()
	defer n.mu.Unlock()
	return gateway.TraitsOf(&n.coreConfig, nil, nil)
}
