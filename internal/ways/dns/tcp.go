package dns

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	lengthBytes = 2
	// readAhead holds a few queries.
	readAhead   = 512
	idleTimeout = 10 * time.Second
	// stallTimeout ends a connection whose client takes in nothing, as its replies hold slots.
	stallTimeout = 2 * time.Second
)

// stream is a TCP connection. Its queries run at the same time, and each is answered
// as soon as it can be, whatever their order (RFC 7766, section 6.2.1.1).
type stream struct {
	guest   *door.Guest
	replies sync.WaitGroup

	mu   sync.Mutex
	owed int
}

func (s *Server) serveTCP(guest *door.Guest) {
	s.handler.held.Add(connectionBytes)
	defer s.handler.held.Add(-connectionBytes)
	c := &stream{guest: guest}
	defer c.replies.Wait()
	from := asker{
		remote: guest.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), local: guest.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(),
		overTCP: true, send: c.send,
	}
	for reader, text := bufio.NewReaderSize(guest, readAhead), make([]byte, MaxUDPBytes); ; runtime.Gosched() {
		_ = guest.SetReadDeadline(time.Now().Add(idleTimeout)) // If it fails, so does the read.
		size, err := readQuery(reader, text)
		if err != nil {
			return
		}
		c.owe()
		if !s.handler.serve(text[:size], from) {
			c.replies.Done()
			return
		}
	}
}

// readQuery drops what does not fit into text, which leaves a query that is refused as malformed.
func readQuery(reader *bufio.Reader, text []byte) (size int, err error) {
	if _, err = io.ReadFull(reader, text[:lengthBytes]); err != nil {
		return 0, err
	}
	length := int(binary.BigEndian.Uint16(text))
	if size, err = io.ReadFull(reader, text[:min(length, len(text))]); err == nil {
		_, err = reader.Discard(length - size)
	}
	return size, err
}

func (c *stream) owe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed++
	c.replies.Add(1)
	c.guest.SetIdle(false)
}

func (c *stream) send(reply []byte) {
	defer c.replies.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.guest.SetWriteDeadline(time.Now().Add(stallTimeout)) // If it fails, so does the write.
	framed := net.Buffers{binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply}
	// The kernel takes megabytes for a client that does not read, before a write would wait.
	if c.guest.Unread() > stallTimeout {
		c.guest.Reset()
	} else if _, err := framed.WriteTo(c.guest.Conn.Conn); err != nil {
		c.guest.Reset()
	}
	c.owed--
	c.guest.SetIdle(c.owed == 0)
}
