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
	computing bool
	// deadline leaves out the time spent waiting for turns.
	deadline time.Time
}

func (h *handshake) awaitTurn() error {
	began := time.Now()
	select {
	case h.server.handshaking <- struct{}{}:
		h.computing, h.deadline = true, h.deadline.Add(time.Since(began))
		return nil
	case <-h.server.ctx.Done():
		return h.server.ctx.Err()
	}
}

// endTurn comes before each wait for the client.
func (h *handshake) endTurn() {
	if h != nil && h.computing {
		h.computing = false
		<-h.server.handshaking
	}
}

func (r *rationed) Read(into []byte) (int, error) {
	if r.leftBytes == 0 {
		return 0, errNoProgress
	}
	if r.handshake != nil {
		r.handshake.endTurn()
		_ = r.SetReadDeadline(r.handshake.deadline) // If it fails, so does the read.
	}
	count, err := r.Conn.Read(into[:min(len(into), r.leftBytes)])
	if r.leftBytes -= count; r.handshake != nil && err == nil {
		err = r.handshake.awaitTurn()
	}
	r.gateway.Attend()
	return count, err
}

func (r *rationed) Write(data []byte) (int, error) {
	r.handshake.endTurn()
	return r.Conn.Write(data)
}

// handshake returns nil if it fails.
func (s *Server) handshake(guest net.Conn) net.Conn {
	raw := &rationed{guest, s.config.Gateway, maxSealedBytes, &handshake{server: s, deadline: time.Now().Add(readTimeout)}}
	conn := sealedConn{tls.Server(raw, s.tls), raw}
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
