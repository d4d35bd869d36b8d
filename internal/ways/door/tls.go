package door

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// maxSealedBytes is more than the largest TLS record, or an ordinary handshake.
const maxSealedBytes = 24 << 10

// flightsTake is two of the longest round trips, which a client may need for its request after the answer to its hello.
const flightsTake = 6 * time.Second

var errNoProgress = errors.New("too much TLS with no data in it")

// sealedConn is TLS that reads a bounded amount for each piece of data that it yields.
// The library alone would buffer a handshake message of up to 256 KiB for each connection.
type sealedConn struct {
	*tls.Conn

	raw *rationed
}

func (c sealedConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if count > 0 {
		c.raw.leftBytes = maxSealedBytes
	}
	return count, err
}

type rationed struct {
	net.Conn

	gateway   Gateway
	leftBytes int
	// handshake is nil once that has ended.
	handshake *handshake
}

// handshake takes turns with all others to compute. Each may take hundreds of milliseconds on a small board, needs no token,
// and cannot attend to the gateway meanwhile. Side by side, they would keep it from running for seconds.
type handshake struct {
	server    *Server
	guest     *Guest
	computing bool
}

// newTLSConfig has each handshake take its turn once its hello is whole, and again if the client had to send a second.
// The rest is cheap, and would only make a client wait twice.
func newTLSConfig(certificate func() *tls.Certificate) *tls.Config {
	awaitTurn := func(hello *tls.ClientHelloInfo) error { return hello.Conn.(*rationed).handshake.awaitTurn() }
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, awaitTurn(hello) },
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			err := awaitTurn(hello)
			return certificate(), err
		},
	}
}

// awaitTurn is not the client's time, so it does not count as idle, or against its deadline.
func (h *handshake) awaitTurn() error {
	if h.computing {
		return nil
	}
	h.guest.SetIdle(false)
	select {
	case h.server.handshaking <- struct{}{}:
		h.computing = true
	case <-h.server.ctx.Done():
		return h.server.ctx.Err()
	}
	if h.guest.HungUp() {
		return net.ErrClosed
	}
	h.server.config.Gateway.Attend()
	return h.guest.SetReadDeadline(time.Now().Add(readTimeout))
}

// endTurn comes before each wait for the client.
func (h *handshake) endTurn() {
	if h != nil && h.computing {
		h.computing = false
		h.guest.idleSince.Store(int64(time.Since(opening) + flightsTake))
		<-h.server.handshaking
	}
}

func (r *rationed) Read(into []byte) (int, error) {
	if r.leftBytes == 0 {
		return 0, errNoProgress
	}
	r.handshake.endTurn()
	count, err := r.Conn.Read(into[:min(len(into), r.leftBytes)])
	r.leftBytes -= count
	r.gateway.Attend()
	return count, err
}

func (r *rationed) Write(data []byte) (int, error) {
	r.handshake.endTurn()
	return r.Conn.Write(data)
}

// handshake returns nil if it fails.
func (s *Server) handshake(guest *patient) net.Conn {
	raw := &rationed{guest, s.config.Gateway, maxSealedBytes, &handshake{server: s, guest: guest.Guest}}
	conn := sealedConn{tls.Server(raw, s.tls), raw}
	_ = guest.SetReadDeadline(time.Now().Add(readTimeout)) // If it fails, so does the handshake.
	err := conn.HandshakeContext(s.ctx)
	if raw.handshake.endTurn(); err == nil {
		raw.leftBytes, raw.handshake = maxSealedBytes, nil
		return conn
	}
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(guest, "HTTP/1.0 400 Bad Request\r\n"+dateHeader()+"\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	// This is the caller's fault, with which anyone could fill the log.
	s.config.Log.Debug("TLS handshake failed", "from", guest.RemoteAddr(), "error", err)
	return nil
}
