package node

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// CheckReload checks the Profile, Settings, Seeds and Credentials of a config, and returns what puts them into use.
// A leaf asks its hosts about other credentials, and a member its neighbors, which may take 14 s.
// The rest should be as at the start. Nothing changes before that call, which cannot fail. Only one reload may be under way.
func (n *Node) CheckReload(config Config) (apply func(), _ error) {
	// Only the start looks the names of its own addresses up.
	n.mu.Lock()
	config.Listen, config.Advertise, config.Leaves.HostAddress = n.coreConfig.Address.String(), "", ""
	n.mu.Unlock()
	core, seeds, err := config.parse()
	if err != nil {
		return nil, err
	}
	var next gateway.NewCredentials
	switch old, own := n.keeper.Credentials(), config.Credentials; {
	case (old == nil) != (own == nil):
		return nil, invalid.Errorf("only a restart gives a gateway its first credentials, or takes them away")
	case own != nil && !own.Equal(old):
		if next, err = n.keeper.CheckCredentials(own); err == nil {
			err = cmp.Or(n.tryAtHosts(own), n.tryAtNeighbors(own, old))
		}
		if err != nil {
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

// tryAtNeighbors refuses a certificate of another authority if most neighbors that answer do not trust that yet.
// If none does, the gateway is cut off, and another reload undoes this one.
// Other rows of this process may be taking it in the same reload.
func (n *Node) tryAtNeighbors(own, old *credential.Credentials) error {
	if own.Issuer == "" || own.Root == old.Root {
		return nil
	}
	var neighbors []gateway.Witness
	n.call(func() {
		if !n.keeper.IsOutsideFleet() {
			neighbors = slices.DeleteFunc(n.core.Witnesses(), func(w gateway.Witness) bool { return !w.Neighbor || w.Housemate })
		}
	})
	answers := make(chan *wire.Condition, len(neighbors))
	for _, each := range neighbors {
		n.Inquire(gateway.InquiryRequest{Gateway: each.Pointer, Timeout: recorder.WitnessAnswers}, func(a search.Answer) { answers <- a.Condition })
	}
	var answered, distrusting int
	for range neighbors {
		if c := <-answers; c != nil {
			answered++
			if len(c.Signers) > 0 && !slices.Contains(c.Signers, own.Issuer.Tag()) {
				distrusting++
			}
		}
	}
	if 2*distrusting > answered {
		return invalid.Errorf("%d of this gateway's %d neighbors do not trust their authority: "+
			"give those the new ca.crt and reload them first, or restart it if that is meant", distrusting, len(neighbors))
	}
	return nil
}

// hostsSilentFor outlasts a fade and a round trip.
const hostsSilentFor = 10 * time.Second

// tryAtHosts refuses credentials with which a leaf would lose its hosts. One that hears no host has none to lose.
func (n *Node) tryAtHosts(own *credential.Credentials) error {
	const lookEvery = 20 * time.Millisecond
	var fit leafkey.Fit
	giveUpAt := time.Now().Add(hostsSilentFor)
	for end := giveUpAt; time.Now().Before(end); time.Sleep(lookEvery) {
		fit = leafkey.Fits
		n.call(func() {
			if leaf, isLeaf := n.role.(*gateway.Leaf); isLeaf {
				fit = leaf.TryCredentials(n.now, own)
			}
		})
		if fit >= leafkey.Fits {
			break
		}
		if fit != leafkey.Unanswered && end.Equal(giveUpAt) {
			end = time.Now().Add(leafkey.TrialLasts) // Another host may yet take them.
		}
	}
	switch fit {
	case leafkey.Revoked:
		return keeper.ErrRevoked
	case leafkey.IssuerUntrusted:
		return invalid.Errorf("this leaf's hosts do not trust the certificate's authority: " +
			"give them the new ca.crt and reload them first, or restart it if that is meant")
	case leafkey.HostUntrusted:
		return invalid.Errorf("ca.crt lacks the authority of this leaf's hosts, which it would no longer hear: " +
			"enroll those first, or restart it if that is meant")
	default:
		return nil
	}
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
