package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"fernmoor.example/fernmoor"
)

// Limits on connections. There are more of them than MaxRequests, so that a
// caller past that limit is refused at once and is not left waiting to connect.
const (
	maxConnections = 2 * MaxRequests
	maxHeaderBytes = 32 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = fernmoor.MaxTimeout + 30*time.Second
	idleTimeout    = 2 * time.Minute
	closeTimeout   = time.Second
)

// Server serves the API on a listener.
type Server struct {
	server      *http.Server
	failed      chan error
	endRequests context.CancelFunc
}

// Serve starts serving. It speaks TLS if certificate is not nil, and calls that for each handshake.
func Serve(listener net.Listener, handler http.Handler, certificate func() *tls.Certificate, log *slog.Logger) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{failed: make(chan error, 1), endRequests: cancel, server: &http.Server{
		Handler:        handler,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		// These are callers' faults, such as failed handshakes, with which anyone could fill the log.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}}
	listener = netutil.LimitListener(listener, maxConnections)
	if certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{
			MinVersion:     tls.VersionTLS12,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
		})
	}
	go func() {
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.failed <- err
		}
	}()
	return s
}

// Failed yields an error if the server stops by itself.
func (s *Server) Failed() <-chan error { return s.failed }

// Close gives answers a moment to be written, then closes all connections.
func (s *Server) Close() error {
	s.endRequests()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		return s.server.Close()
	}
	return nil
}
