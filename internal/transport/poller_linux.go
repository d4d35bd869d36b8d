package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller tells one goroutine which of many sockets have datagrams waiting.
// Only that goroutine may call Ready and Wait.
//
// It is an epoll set of its own, and Go's scheduler watches only the set. So a
// datagram for a poller that is busy wakes nobody.
type Poller struct {
	set    *os.File
	fd     int
	raw    syscall.RawConn
	events [pollerBatch]unix.EpollEvent
	ready  []int
	// found is a method value, made once so that waiting allocates nothing.
	found func(fd uintptr) bool
}

// NewPoller returns a poller that watches nothing yet.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// The scheduler takes on only files that do not block.
	err = unix.SetNonblock(fd, true)
	p := &Poller{set: os.NewFile(uintptr(fd), "epoll"), fd: fd}
	p.found = func(uintptr) bool { return len(p.Ready()) > 0 }
	if err = errors.Join(err, p.set.SetReadDeadline(time.Time{})); err == nil {
		p.raw, err = p.set.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Watch has the poller report a socket by this token, for as long as datagrams wait in it.
func (p *Poller) Watch(s *Socket, token int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(token)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, s.calls.fd, &event))
}

// Forget undoes Watch, and must come before the socket's Close. The token may still be reported once.
func (p *Poller) Forget(s *Socket) {
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, s.calls.fd, nil) // It fails only if the socket is not watched.
}

// Ready returns the tokens of some sockets that have datagrams. They are valid until the next call.
func (p *Poller) Ready() []int {
	p.ready = p.ready[:0]
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), pollerBatch, 0, 0, 0)
	if errno == 0 {
		for _, event := range p.events[:count] {
			p.ready = append(p.ready, int(event.Fd))
		}
	}
	return p.ready
}

// Wait is like Ready, but returns none only once the deadline has passed.
func (p *Poller) Wait() []int {
	if p.raw.Read(p.found) != nil {
		return nil
	}
	return p.ready
}

// SetDeadline applies also to a Wait that is under way.
func (p *Poller) SetDeadline(at time.Time) {
	_ = p.set.SetReadDeadline(at) // NewPoller has seen it work.
}

// Close releases the poller.
func (p *Poller) Close() error { return p.set.Close() }
