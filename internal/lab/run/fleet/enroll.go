package fleet

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/authority"
)

// Authority returns the folder of the fleet's authority.
func (m *Machine) Authority() string {
	return cmp.Or(m.settings.Authority, filepath.Join(m.settings.DataDir, "ca"))
}

// credentials returns where each gateway has a folder of them, or nothing.
func (s Settings) credentials() string {
	if !s.Certificates {
		return ""
	}
	return filepath.Join(s.DataDir, "credentials")
}

// enroll gives this machine's gateways their credentials, unless they have them from before it restarted.
func (m *Machine) enroll() error {
	if m.settings.Authority == "" {
		return Enroll(m.scenario, m.Authority(), m.settings.credentials())
	}
	if _, err := os.Stat(m.settings.credentials()); err == nil && m.late() {
		return nil
	}
	return issue(m.Layout.Machines[m.settings.Machine].Gateways(), m.Authority(), m.settings.credentials())
}

// Enroll makes an authority, and a folder of credentials for each gateway of a scenario.
func Enroll(s *scenario.Scenario, authorityDir, credentialsDir string) error {
	if err := authority.Init(authorityDir, skipplus.DefaultNetwork, ""); err != nil {
		return err
	}
	return issue(s.Fleet, authorityDir, credentialsDir)
}

func issue(gateways []scenario.Gateway, authorityDir, credentialsDir string) error {
	issuer, err := authority.Open(authorityDir)
	if err != nil {
		return err
	}
	var orders []authority.Order
	for _, g := range gateways {
		orders = append(orders, authority.Order{ID: g.ID, Dir: filepath.Join(credentialsDir, g.ID.String())})
	}
	return issuer.Enroll(context.Background(), orders...)
}
