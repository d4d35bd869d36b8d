package upgrade

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// Agents are clients of a gateway's two agents.
type Agents struct {
	Old, New *client.Client
	// noted were in the old fleet when the upgrade began.
	noted []fernmoor.ID
	// removedAt are the addresses of new agents that an earlier listing has heard to be removed.
	removedAt []netip.AddrPort
}

// Agents finds the two as they are now, with the token and the certificate that their settings name. Close them after use.
func (g *Gateway) Agents() (agents Agents, err error) {
	standby, err := onStandby(g.Settings)
	if err != nil {
		return agents, err
	}
	if agents.noted, _, err = g.noted(); err != nil {
		return agents, err
	}
	if agents.Old, err = connect(&g.Settings); err != nil {
		return agents, err
	}
	if agents.New, err = connect(&standby); g.Switched() {
		agents.Old, agents.New = agents.New, agents.Old
	}
	return agents, err
}

// Close drops their connections.
func (a Agents) Close() {
	a.Old.Close()
	a.New.Close()
}

func connect(s *config.Settings) (*client.Client, error) {
	listener, err := nearestListener(s)
	if err != nil {
		return nil, err
	}
	address := *listener.Address
	if address.IP == nil || address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	settings := client.Config{Address: "http://" + address.String()}
	if listener.Token {
		settings.TokenFile = s.TokenFile
	}
	if listener.TLS {
		settings.Address = "https://" + address.String()
		if settings.TLS, err = expecting(s.TLSCert); err != nil {
			return nil, err
		}
	}
	return client.New(settings)
}

// expecting accepts just the certificate in the agent's own file, whose names and issuer say nothing of loopback.
func expecting(path string) (*tls.Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("TLS certificate: %w", err)
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error { //nolint:gosec // The check below is stricter.
		for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
			if bytes.Equal(block.Bytes, state.PeerCertificates[0].Raw) {
				return nil
			}
		}
		return errors.New("its certificate is not the one in " + path)
	}}, nil
}
