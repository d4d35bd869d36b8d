package loops

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// poller tells one goroutine which of many sockets have datagrams waiting.
// Only that goroutine may call Ready and Wait.
//
// It is an epoll set that Go's scheduler does not watch. So a datagram for a poller that is busy wakes nobody.
type poller struct {
	fd, timer int
	events    [pollerBatch]unix.EpollEvent
	ready     []int
}

const (
	timerToken = -1
	// pollerBatch is the most sockets that are reported at once.
	pollerBatch = 4096
)

// newPoller returns a poller that watches nothing yet.
func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{fd: fd}
	if p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err == nil {
		err = unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, p.timer, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: timerToken})
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Watch has the poller report a socket by this token, for as long as datagrams wait in it.
func (p *poller) Watch(s *transport.Socket, token int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(token)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, s.Descriptor(), &event))
}

// Forget undoes Watch, and must come before the socket's Close. The token may still be reported once.
func (p *poller) Forget(s *transport.Socket) {
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, s.Descriptor(), nil) // It fails only if the socket is not watched.
}

// Ready returns the tokens of some sockets that have datagrams. They are valid until the next call.
func (p *poller) Ready() []int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), pollerBatch, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return p.tokens(int(count))
}

// Wait is like Ready, but returns none only once the deadline has passed.
func (p *poller) Wait() []int {
	for {
		if count, err := unix.EpollWait(p.fd, p.events[:], -1); err == nil {
			return p.tokens(count)
		}
	}
}

func (p *poller) tokens(count int) []int {
	p.ready = p.ready[:0]
	for _, event := range p.events[:count] {
		if event.Fd != timerToken {
			p.ready = append(p.ready, int(event.Fd))
		}
	}
	return p.ready
}

// SetDeadline applies also to a Wait that is under way.
func (p *poller) SetDeadline(at time.Time) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(at)), 1))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Close releases the poller.
func (p *poller) Close() error { return errors.Join(unix.Close(p.timer), unix.Close(p.fd)) }
