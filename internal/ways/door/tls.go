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
}

func (r *rationed) Read(into []byte) (int, error) {
	if r.leftBytes == 0 {
		return 0, errNoProgress
	}
	count, err := r.Conn.Read(into[:min(len(into), r.leftBytes)])
	r.leftBytes -= count
	r.gateway.Attend()
	return count, err
}

// handshake returns nil if it fails.
func (s *Server) handshake(guest net.Conn) net.Conn {
	raw := &rationed{guest, s.config.Gateway, maxSealedBytes}
	conn := sealedConn{tls.Server(raw, s.tls), raw}
	_ = guest.SetDeadline(time.Now().Add(readTimeout)) // If it fails, so does the handshake.
	err := conn.HandshakeContext(s.ctx)
	if err == nil {
		raw.leftBytes = maxSealedBytes
		return conn
	}
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(guest, "HTTP/1.0 400 Bad Request\r\n"+dateHeader()+"\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	// This is the caller's fault, with which anyone could fill the log.
	s.config.Log.Debug("TLS handshake failed", "from", guest.RemoteAddr(), "error", err)
	return nil
}
