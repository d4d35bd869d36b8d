package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
)

const (
	// maxListeners bounds the memory of their connections.
	maxListeners = 4
	// namePatience is plenty for a name in the hosts file, or a name server that runs.
	namePatience = 500 * time.Millisecond
)

// Listener is one address of the API.
type Listener struct {
	// Address is nil while its name has not been resolved. See [Settings.ResolveName].
	Address *net.TCPAddr
	// scheme is the "http://" or "https://" in front of the address, if any.
	text, scheme, hostPort string
	// TLS and Token say what callers need there.
	TLS, Token bool
}

// SpelledAs reports whether the settings give two in the same words.
func (l Listener) SpelledAs(other Listener) bool { return l.text == other.text }

// Listeners returns where the API is to listen, if it is protected well enough to listen there.
func (s *Settings) Listeners() ([]Listener, error) {
	listeners, err := s.parseListeners()
	if err != nil {
		return nil, err
	}
	return listeners, s.protect([]Gateway{{Listeners: listeners}})
}

func (s *Settings) parseListeners() ([]Listener, error) {
	switch {
	case len(s.API) == 0 || slices.Contains(s.API, ""):
		return nil, invalid.Errorf("api is missing: give --api, %sAPI, or api in the config file", envPrefix)
	case len(s.API) > maxListeners:
		return nil, invalid.Errorf("the API has %d addresses: the most is %d", len(s.API), maxListeners)
	case (s.TLSCert == "") != (s.TLSKey == ""):
		return nil, invalid.Errorf("--tls-cert and --tls-key go together: give both")
	}
	listeners := make([]Listener, len(s.API))
	for i, text := range s.API {
		l := &listeners[i]
		if err := l.parse(text); err != nil {
			return nil, err
		}
		if err := l.resolve(namePatience); err != nil && !errors.As(err, new(*net.DNSError)) {
			return nil, err
		}
	}
	return listeners, nil
}

// protect decides what callers need at each address, by all the addresses of the agent.
// Beside TLS, plain loopback needs no token, so that opening the API changes nothing for the machine's own programs.
func (s *Settings) protect(gateways []Gateway) error {
	var resolved []string
	for _, g := range gateways {
		for _, l := range g.Listeners {
			// An empty host is loopback to dial, but every address to listen on.
			host := "0.0.0.0:0"
			if s.isLocal(l) {
				host = "127.0.0.1:0"
			}
			resolved = append(resolved, l.scheme+host)
		}
	}
	schemes := loopback.Schemes(resolved, s.TLSCert != "")
	anyTLS := slices.Contains(schemes, "https")
	for _, g := range gateways {
		for i := range g.Listeners {
			l := &g.Listeners[i]
			l.TLS, schemes = schemes[0] == "https", schemes[1:]
			l.Token = s.TokenFile+s.CallersFile != "" && (l.TLS || !anyTLS)
			if err := s.checkProtection(*l); err != nil {
				return s.Blame(g, err)
			}
		}
	}
	return nil
}

// ResolveName gives a listener its address, unless it has one.
func (s *Settings) ResolveName(l *Listener) error {
	if l.Address != nil {
		return nil
	}
	resolved := *l
	if err := resolved.resolve(time.Minute); err != nil {
		return err
	}
	if err := s.checkProtection(resolved); err != nil {
		return err
	}
	*l = resolved
	return nil
}

// isLocal takes a name that is not resolved yet for loopback only if nothing else could be served.
func (s *Settings) isLocal(l Listener) bool {
	if l.Address == nil {
		return s.TLSCert == ""
	}
	return l.Address.IP.IsLoopback()
}

func (l *Listener) parse(text string) error {
	l.text, l.hostPort = text, text
	if name, rest, found := strings.Cut(text, "://"); found {
		l.scheme, l.hostPort = strings.ToLower(name)+"://", strings.TrimSuffix(rest, "/")
	}
	if !slices.Contains([]string{"", "http://", "https://"}, l.scheme) {
		return invalid.Errorf("API address %.80q may begin only with http:// or https://", text)
	}
	return nil
}

// resolve stops waiting for a name after a time. The net package has no way to interrupt that for a TCP address.
func (l *Listener) resolve(limit time.Duration) (err error) {
	type outcome struct {
		address *net.TCPAddr
		err     error
	}
	done := make(chan outcome, 1)
	go func(hostPort string) {
		address, err := net.ResolveTCPAddr("tcp", hostPort)
		done <- outcome{address, err}
	}(l.hostPort)
	select {
	case o := <-done:
		l.Address, err = o.address, o.err
	case <-time.After(limit):
		err = &net.DNSError{Err: "no answer yet", Name: l.hostPort, IsTimeout: true}
	}
	switch {
	case errors.As(err, new(*net.DNSError)):
		return fmt.Errorf("API address %.80q: %w", l.text, err)
	case err != nil:
		return invalid.Errorf("API address %.80q is not a usable HOST:PORT: %w", l.text, err)
	}
	return nil
}

func (s *Settings) checkProtection(l Listener) error {
	switch text, local := l.text, s.isLocal(l); {
	case !local && s.TokenFile+s.CallersFile == "":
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
