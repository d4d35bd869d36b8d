package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
)

// maxListeners bounds the memory of their connections.
const maxListeners = 4

// Listener is one address of the API.
type Listener struct {
	Address *net.TCPAddr
	// TLS and Token say what callers need there.
	TLS, Token bool
}

// Listeners returns where the API is to listen, if it is protected well enough to listen there.
// Beside TLS, plain loopback needs no token, so that opening the API changes nothing for the gateway's own programs.
func (s *Settings) Listeners() ([]Listener, error) {
	switch {
	case len(s.API) == 0 || slices.Contains(s.API, ""):
		return nil, invalid.Errorf("api is missing: give --api, %sAPI, or api in the config file", envPrefix)
	case len(s.API) > maxListeners:
		return nil, invalid.Errorf("the API has %d addresses: the most is %d", len(s.API), maxListeners)
	case (s.TLSCert == "") != (s.TLSKey == ""):
		return nil, invalid.Errorf("--tls-cert and --tls-key go together: give both")
	}
	listeners, resolved := make([]Listener, len(s.API)), make([]string, len(s.API))
	for i, text := range s.API {
		scheme, err := resolveListener(text, &listeners[i])
		if err != nil {
			return nil, err
		}
		// An empty host is loopback to dial, but every address to listen on.
		resolved[i] = scheme + "0.0.0.0:0"
		if listeners[i].Address.IP.IsLoopback() {
			resolved[i] = scheme + listeners[i].Address.String()
		}
	}
	schemes := loopback.Schemes(resolved, s.TLSCert != "")
	for i := range listeners {
		l := &listeners[i]
		l.TLS = schemes[i] == "https"
		l.Token = s.TokenFile != "" && (l.TLS || !slices.Contains(schemes, "https"))
		if err := s.checkProtection(s.API[i], *l); err != nil {
			return nil, err
		}
	}
	return listeners, nil
}

// resolveListener sets the address, and returns the "http://" or "https://" in front of it, if any.
func resolveListener(text string, l *Listener) (scheme string, err error) {
	hostPort := text
	if name, rest, found := strings.Cut(text, "://"); found {
		scheme, hostPort = strings.ToLower(name)+"://", strings.TrimSuffix(rest, "/")
	}
	if !slices.Contains([]string{"", "http://", "https://"}, scheme) {
		return "", invalid.Errorf("API address %.80q may begin only with http:// or https://", text)
	}
	switch l.Address, err = net.ResolveTCPAddr("tcp", hostPort); {
	case errors.As(err, new(*net.DNSError)):
		return "", fmt.Errorf("API address %.80q: %w", text, err)
	case err != nil:
		return "", invalid.Errorf("API address %.80q is not a usable HOST:PORT: %w", text, err)
	}
	return scheme, nil
}

func (s *Settings) checkProtection(text string, l Listener) error {
	switch local := l.Address.IP.IsLoopback(); {
	case !local && s.TokenFile == "":
		return invalid.Errorf("API address %s is not loopback, so it needs a token and TLS: give --token-file, --tls-cert and --tls-key", text)
	case !local && !l.TLS:
		return invalid.Errorf("API address %s is not loopback, so its token must not travel in the clear: leave out http://", text)
	case !local && s.TLSCert == "":
		return invalid.Errorf("API address %s is not loopback, so its token must not travel in the clear: give --tls-cert and --tls-key", text)
	case l.TLS && s.TLSCert == "":
		return invalid.Errorf("API address %s is https: give --tls-cert and --tls-key", text)
	}
	return nil
}
