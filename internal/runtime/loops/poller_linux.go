package loops

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/base/rawio"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// poller tells one goroutine which of many sockets have datagrams waiting.
// Only that goroutine may call Ready, Nap and Wait.
//
// It is an epoll set. Go's scheduler watches that only through a bell, which is set for one ring at a time, so a datagram
// for a poller that is busy wakes nobody. Waiting in an ordinary system call would keep Go's monitor thread polling.
type poller struct {
	fd, timer int
	bell      *os.File
	raw       syscall.RawConn
	streak    rawio.Streak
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
	if err == nil {
		err = p.hangBell()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// hangBell makes a second epoll set, which holds the first.
func (p *poller) hangBell() error {
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if p.bell = os.NewFile(uintptr(bell), "epoll"); err == nil {
		p.raw, err = p.bell.SyscallConn()
	}
	return err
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
	p.streak.Note(true)
	return p.tokens(p.take(uintptr(p.fd)))
}

// Nap is like Ready, but first sleeps for a moment, and keeps its thread meanwhile.
// That is one system call. A Wait takes about eight, and wakes two more threads.
func (p *poller) Nap(lasts time.Duration) []int {
	pause := unix.NsecToTimespec(int64(lasts))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0) // A signal only ends it early.
	return p.Ready()
}

// Wait is like Ready, but returns none only once the deadline has passed.
func (p *poller) Wait() []int {
	count, set := 0, false
	_ = p.raw.Read(func(bell uintptr) bool { // It fails only once the poller is closed.
		if set {
			p.take(bell)
		}
		if count = p.take(uintptr(p.fd)); count == 0 {
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
			_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, bell, unix.EPOLL_CTL_MOD, uintptr(p.fd), uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		set = count == 0
		p.streak.Note(!set)
		return !set
	})
	return p.tokens(count)
}

// take fills the events from an epoll set, without waiting, and returns how many there are.
func (p *poller) take(set uintptr) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&p.events)), pollerBatch, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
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
func (p *poller) Close() error {
	return errors.Join(p.bell.Close(), unix.Close(p.timer), unix.Close(p.fd))
}
