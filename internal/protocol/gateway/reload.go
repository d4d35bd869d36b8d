package gateway

import (
	"bytes"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
)

// SetProfile replaces Config.Profile and Config.Settings.
func (g *Gateway) SetProfile(now base.Time, profile []byte, settings uint32) {
	g.setClock(now)
	if !bytes.Equal(profile, g.config.Profile) {
		g.publisher.SetProfile(profile)
	}
	g.config.Profile, g.router.Profile, g.config.Settings = profile, profile, settings
}

// NewCredentials are for the id and network of a gateway that has others.
type NewCredentials struct {
	*credential.Credentials
	// Revocations take too long to sort for a turn. A leaf has none.
	Revocations keyring.Resorted
	// Entropy must be fresh and secret.
	Entropy [32]byte
}

// SetCredentials replaces Config.Credentials. The run goes on, so watchers tell of nothing.
func (g *Gateway) SetCredentials(now base.Time, next NewCredentials) {
	g.setClock(now)
	// Others tie a certificate to a boot. With the old boot they would not ask again, and would shut it out once that is revoked.
	if next.Number != g.config.Credentials.Number {
		g.Renew(now, next.Entropy)
	}
	g.config.Credentials = next.Credentials
	g.identity.guard.SetCredentials(next.Credentials)
	g.identity.keyring.SetCredentials(next.Credentials, next.Revocations)
	if g.leaves != nil && g.leaves.keys != nil {
		g.leaves.keys.SetCredentials(next.Credentials)
	}
}

// ShutOutBy counts the neighbors whose certificates another list of authorities would not cover. The gateway must have credentials.
func (g *Gateway) ShutOutBy(trust *credential.Trust) int { return g.identity.guard.ShutOutBy(trust) }

// SetProfile is as for a member.
func (l *Leaf) SetProfile(now base.Time, profile []byte, settings uint32) {
	l.config.Settings = settings
	l.Leaf.SetProfile(now, profile)
}

// SetCredentials is as for a member.
func (l *Leaf) SetCredentials(now base.Time, next NewCredentials) {
	l.config.Credentials = next.Credentials
	l.Leaf.SetCredentials(now, next.Credentials)
}
