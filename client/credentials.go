package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"

	"fernmoor.example/fernmoor/internal/base/chains"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

// token is the agents' API token. One from a file follows that file.
type token struct {
	file    string
	current atomic.Pointer[string]
}

func newToken(config Config) (*token, error) {
	t := &token{file: config.TokenFile}
	t.current.Store(&config.Token)
	return t, t.reload()
}

func (t *token) String() string { return *t.current.Load() }

func (t *token) reload() error {
	if t.file == "" {
		return nil
	}
	text, err := textfile.ReadSecret(t.file)
	if err != nil {
		return fmt.Errorf("token file: %w", err)
	}
	t.current.Store(new(strings.TrimSpace(text)))
	return nil
}

// trusting returns a copy of the TLS settings, with the certificates that the CA file holds now.
func trusting(config Config) (*tls.Config, error) {
	settings := cmp.Or(config.TLS.Clone(), &tls.Config{})
	if config.CAFile == "" {
		return settings, nil
	}
	var err error
	settings.RootCAs, err = textfile.ReadCertificates(config.CAFile)
	return settings, err
}

// dialTLS reads the CA file for each connection, so that a client outlives a renewal.
func dialTLS(config Config) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		settings, err := trusting(config)
		if err != nil {
			return nil, barredError{err}
		}
		// A certificate names a link-local address without its zone, which is this machine's own.
		if at, err := netip.ParseAddrPort(address); err == nil && settings.ServerName == "" {
			settings.ServerName = at.Addr().WithZone("").String()
		}
		conn, err := (&tls.Dialer{NetDialer: dialer, Config: settings}).DialContext(ctx, network, address)
		return conn, chains.ExplainTLS(err)
	}
}
