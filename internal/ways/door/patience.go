package door

import (
	"errors"
	"os"
	"time"
)

const (
	// stallTimeout ends a connection whose client takes in nothing, once it has had time to read all that it was sent.
	stallTimeout = 10 * time.Second
	// LeastBytesPerSecond is the slowest that a client may read or send: half of the narrowest supported link.
	LeastBytesPerSecond = 4000
	// longestReading is the time to read what a client's kernel may hold back before it asks for more.
	longestReading = 2 * time.Minute
	// pieceBytes are written at a time, so that a long answer is judged by its progress.
	pieceBytes = 32 << 10
)

// patient is a guest whose writes fail only if it reads more slowly than LeastBytesPerSecond.
// Its reading cannot be seen: its kernel takes in a great deal at once, and then nothing until much of that
// has been read. So each byte that is written earns it the time to read that byte.
type patient struct {
	*Guest

	// hoards reports whether waiting for this client keeps much from others. It then gets only stallTimeout.
	hoards func() bool
	// waits, if set, is called before a write that may have to.
	waits func()

	// readBy is when the slowest client will have read all that was written.
	readBy time.Time
	// excused: the kernel has been told not to close the connection for stalling.
	excused bool
}

func (p *patient) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = p.writePiece(data[written:min(written+pieceBytes, len(data))])
		written += count
	}
	return written, err
}

// writePiece sets a deadline only if it must wait, since every deadline wakes the process when it passes.
func (p *patient) writePiece(piece []byte) (int, error) {
	p.earn(len(piece))
	written := p.TryWrite(piece)
	if written < len(piece) && p.waits != nil {
		p.waits()
	}
	for written < len(piece) {
		_ = p.SetWriteDeadline(time.Now().Add(stallTimeout)) // If it fails, so does the write.
		count, err := p.Guest.Write(piece[written:])
		written += count
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || time.Since(p.readBy) > 0 || p.hoards()) {
			return written, err
		}
	}
	return written, nil
}

// earn gives the client time for so many more bytes.
func (p *patient) earn(bytes int) {
	now := time.Now()
	behind := max(p.readBy.Sub(now), 0)
	reading := min(behind+time.Duration(bytes)*time.Second/LeastBytesPerSecond, longestReading)
	p.readBy = now.Add(reading)

	// The kernel would take a slow reader for one that has vanished, so it does not judge until the reader has caught up.
	if excused := reading >= stallTimeout || p.excused && behind > 0; excused != p.excused {
		p.excused = excused
		excuseStalls(p.Conn.Conn, excused)
	}
}
