package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"

	"fernmoor.example/fernmoor/directory"
)

// This file sorts failed attempts by what they show of an agent. Any that it does not name, such as a broken
// connection, shows nothing.

type (
	// silenceError says that an agent did not answer before the deadline.
	silenceError struct{ host string }
	// goneError shows that no agent can be reached at an address.
	goneError struct{ error }
	// barredError shows that something runs there, and will not serve this client until a setting changes.
	barredError struct{ error }
	// unfitError is an agent's complaint about a request that others may take. A leaf's own agent can keep no watch.
	unfitError struct{ error }
	// prefixError is a refusal to a token that is only for some ids.
	prefixError struct {
		barredError
		within directory.Range
	}
)

func (e silenceError) Error() string { return "the agent at " + e.host + " did not answer in time" }
func (e goneError) Unwrap() error    { return e.error }
func (e barredError) Unwrap() error  { return e.error }
func (e unfitError) Unwrap() error   { return e.error }
func (e prefixError) Unwrap() error  { return e.barredError }

// Within returns the ids that the token is for.
func (e prefixError) Within() directory.Range { return e.within }

// asUnfit takes the error of a request that needs a watch.
func asUnfit(err error) error {
	if errors.Is(err, directory.ErrInvalid) {
		return unfitError{err}
	}
	return err
}

func isRetry(err error) bool { return errors.As(err, new(*directory.RetryError)) }

// isGone leaves out a dial that timed out or had no route, which a short fade or the client's own pause may have caused. That is mere silence.
func isGone(err error) bool {
	network, failed := errors.AsType[*net.OpError](err)
	return failed && network.Op == "dial" && !network.Timeout() && !isOwnFault(err) && !isAny(err, noRoute) || errors.As(err, new(goneError))
}

var (
	// shortages keep this machine from dialing at all.
	shortages = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EADDRNOTAVAIL, syscall.EPERM}
	noRoute   = []error{syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EHOSTUNREACH, syscall.EHOSTDOWN, syscall.EACCES, syscall.EINVAL}
)

func isAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// isOwnFault reports whether the client could not even try an agent, which may well be running.
func isOwnFault(err error) bool {
	if lookup, failed := errors.AsType[*net.DNSError](err); failed {
		return !lookup.IsNotFound
	}
	return isAny(err, shortages)
}

func isBarred(err error) bool {
	network, failed := errors.AsType[*net.OpError](err)
	return isOwnFault(err) || failed && network.Op == "remote error" || // That is a TLS alert.
		errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError)) ||
		errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, ErrUnauthorized) || errors.Is(err, errGarbled) || errors.As(err, new(barredError))
}

// stranger is the error for a response that is no agent's. A proxy's may say that the agent behind it is gone, or silent.
// Its 503 may be that, or only a limit on the rate.
func (a *agent) stranger(code int, detail string) error {
	err := fmt.Errorf("%s did not answer as an agent does: HTTP %d%s", a.base.Host, code, detail)
	switch code {
	case http.StatusBadGateway:
		return goneError{err}
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return err
	}
	return barredError{err}
}
