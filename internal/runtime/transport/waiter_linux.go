package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/base/rawio"
)

// The tokens of what a Waiter watches.
const (
	socketToken = iota
	timerToken
	tokens
)

// Waiter lets one goroutine sleep until a socket has datagrams or a deadline passes.
//
// It is an epoll set of the socket and a kernel timer, which Go's scheduler sees as one file. A Go timer would
// also wake the runtime's monitor thread, and a socket that Go watches wakes the process again for each send.
type Waiter struct {
	set   *os.File
	raw   syscall.RawConn
	timer *os.File
	// timerFD is the timer's, until Close.
	timerFD uintptr
	// setFD and socketFD are for Heed.
	setFD, socketFD int

	// These belong to the goroutine that waits.
	poll     func(fd uintptr) bool
	streak   rawio.Streak
	readable bool
}

// NewWaiter returns a Waiter with no deadline. It must be closed before the socket.
func NewWaiter(s *Socket) (*Waiter, error) {
	// Go leaves the timer alone because it is blocking, and watches the set because that is not.
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	w := &Waiter{timer: os.NewFile(uintptr(timer), "timer"), timerFD: uintptr(timer)}
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), w.timer.Close())
	}
	w.setFD, w.socketFD = set, s.Descriptor()
	err = unix.SetNonblock(set, true)
	for token, fd := range [...]int{socketToken: s.Descriptor(), timerToken: timer} {
		err = errors.Join(err, unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(token)}))
	}
	w.set, w.poll = os.NewFile(uintptr(set), "epoll"), w.ready
	if err == nil {
		w.raw, err = w.set.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// Wait returns once datagrams wait, the deadline has passed or the Waiter is closed. It reports whether datagrams wait.
func (w *Waiter) Wait() (readable bool) { return w.raw.Read(w.poll) == nil && w.readable }

func (w *Waiter) ready(set uintptr) bool {
	var events [tokens]unix.EpollEvent
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events)), tokens, 0, 0, 0)
	ready := errno != 0 || count > 0
	w.readable = errno != 0 || count == tokens || events[0].Fd == socketToken
	w.streak.Note(ready)
	return ready
}

// WakeIn replaces the deadline, also for a Wait that is under way. It must not be called beside Close.
func (w *Waiter) WakeIn(pause time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(pause, 1)))} // Zero would stop the timer.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, w.timerFD, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Heed says whether datagrams end a Wait. It must not be called beside Close.
func (w *Waiter) Heed(datagrams bool) {
	event := unix.EpollEvent{Fd: socketToken}
	if datagrams {
		event.Events = unix.EPOLLIN
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(w.setFD), unix.EPOLL_CTL_MOD, uintptr(w.socketFD), uintptr(unsafe.Pointer(&event)), 0, 0)
}

// Close ends any Wait.
func (w *Waiter) Close() error { return errors.Join(w.set.Close(), w.timer.Close()) }
